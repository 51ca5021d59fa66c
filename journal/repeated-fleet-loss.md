# Checkpoints when the whole fleet is lost repeatedly

## Problem

After calm nights, a job that kept losing all workers rebuilt the same stages each time, and never saved one. `checkpoint-all` finished, and `adaptive` did not.

The suspected cause was a pending checkpoint of the lost frontier stage, which kept others from starting. `RepeatedFleetLossTest` showed a second one: with
large stages no checkpoint was ever chosen. The model assumes that one burst in ten takes all copies, and never learns otherwise. The estimator also measures a burst
after the replacements have arrived, so a total loss looks like half of the fleet.

## Options

Simulated wall seconds for 16 stages of 60 s on 4 workers, all lost after each uptime. A dash is a job that had not ended after 12,000 s.

| Uptime, stage size | Before | Eager after two rebuilds | Also beside a checkpoint that awaits a rebuild | `checkpoint-only` with both | `checkpoint-all` |
| --- | --- | --- | --- | --- | --- |
| 100 s, 1 GB | – | – | 1,664 | 1,493 | 1,273 |
| 150 s, 1 GB | 2,388 | 1,428 | 1,428 | 1,108 | 1,108 |
| 250 s, 1 GB | 1,347 | 1,347 | 1,347 | 1,024 | 1,027 |
| 100 s, 20 GB | – | – | – | 2,654 | 1,554 |
| 150 s, 20 GB | – | – | – | 2,814 | 1,901 |
| 250 s, 20 GB | – | 3,153 | 3,153 | 2,216 | 1,517 |
| 250 s, 60 GB | – | – | – | 3,427 | 2,418 |

- **Built: the job's own rebuilds are the evidence.** Once a stage has been rebuilt twice, the job saves each stage whose upload costs less than the work that it protects,
  for as long again as it has run. The rule does not depend on how the work was lost, and one burst cannot trigger it.
- The second column also let a checkpoint start beside one without any holder. That was too narrow: the frontier stage's first rebuilt partitions were uploaded in every
  life of the fleet, and its last ones never.
- Not built: a learned rate of total losses in Young's formula. By arithmetic, its interval of 76 s for 20 GB exceeds one stage, and two do not fit in an uptime of 100 s.

## Later

With large stages, `adaptive` still never finished where `checkpoint-only` did, because its copies lengthened a stage beyond the uptime. In [the common model](protection-model.md), observed total
losses replace the bursts, so copies give way to checkpoints. The estimator now measures a burst's share against the fewest survivors.
