# The baseline

The tag `baseline` is commit b01cbae, the first with the whole system and its manual. Later versions are measured against it.

## What held there

Measured on the code of that commit with `bin/spotline demo --input LARGE`, seed 1, one run each, on 32 cores that also ran other
work (load average 33 to 105). The times are therefore upper bounds. Every run matched the expected digests, and the output files
of all ten runs were byte-identical, names included.

| Workers × cores | Trace, time scale, store cap | Policy | Wall | Revocations | Checkpoints saved | Partitions restored | Rebuilt |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 24 × 1 | none | `lineage` | 28.4 s | | | | |
| 8 × 1 | none | `lineage` | 31.1 s | | | | |
| 1 × 6 | none | `lineage` | 37.2 s | | | | |
| 8 × 1, 1 MiB memory and fetch budgets (37 GB spilled) | none | `lineage` | 56.9 s | | | | |
| 16 × 1 | `steady`, 150, 115 MB/s | `adaptive` | 37.6 s | 7 | 1 | 0 | 46 |
| 16 × 1 | `peak`, 150, 115 MB/s | `adaptive` | 26.6 s | 1 | 14 | 0 | 0 |
| 16 × 1 | `crash`, 150, 115 MB/s | `adaptive` | 37.3 s | 13 | 7 | 0 | 332 |
| 16 × 1 | `steady`, 200, 460 MB/s | `checkpoint-only` | 56.1 s | 12 | 19 | 151 | 592 |
| 16 × 1 | `peak`, 200, 460 MB/s | `checkpoint-only` | 59.3 s | 14 | 24 | 317 | 813 |
| 16 × 1 | `crash`, 200, 460 MB/s | `checkpoint-only` | 93.7 s | 35 | 18 | 279 | 3,537 |

The adaptive `peak` run ended before its burst, and the adaptive `crash` run before its second one. Peer copies covered the losses
of the adaptive runs, so only the `checkpoint-only` runs read a checkpoint. Their cap is three times the scaled one.

## Beside Spark

Tuned Spark 4.3 took 119.1 s for the same input on 24 one-core workers, in one run on the same machine at a load average of up to
23. [docs/reference/performance.md](../docs/reference/performance.md) has the alternating runs on a quiet machine.

## Later gain

Alternating on a quiet machine, 24 × 1, seed 11, after one warm-up each: the baseline took 27.9, 29.1 and 29.0 s, and c10eb77 took 23.4,
23.4 and 23.3 s. [docs/reference/performance.md](../docs/reference/performance.md) has the current comparison.
