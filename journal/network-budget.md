# The network as a budget

0.1.0 priced a copy by its CPU time alone, needed `--copy-cpu` on an overlay network, and had no term for throughput or backlog.
[Fewer bytes](fewer-bytes.md) compares the designs that would need less traffic, and [transport priorities](transport-priorities.md)
has the order in which holders serve it.

## Measuring the network

A worker's own threads show 2 to 5 CPU-seconds per GB. On the test fleet the tunnels run outside the process. A worker that has its
machine to itself now adds the machine's other CPU time. On 100 machines that gave 32 s per GB during the first shuffle, while
connections opened, and 19 to 22 s from then on. The earlier estimate by hand was 15 to 20 s.

## Changes to the policy

- A level of a rebuild costs the time of a divided task, not that of the slowest task. Deep chains became cheaper, so the stages
  that end them get 6 to 8 copies instead of 9 or 10, and are further apart.
- Copies beyond the second count only if they arrive, behind the backlog, before the stage has been read. A repair waits behind
  the backlog too.
- The job's duration is the forecast that users see. The second estimator, which hashed the plan in every evaluation, is gone.
- A burst was 20% of the fleet within 1.5% of the job, and was assumed to take at least half. It is now 15% within 5 minutes, and
  takes the observed share.
- The prior of one burst per job fades while the fleet loses no workers. HashChain without faults copies 25 GB, and takes 1.013
  times as long as under `lineage`.

## Parameters

HashChain on 100 simulated machines, `crash`, seeds 1 to 8. The figures are the overhead and the mean of the copied bytes.

| `exposureFactor` | `repairGainFactor` | Mean | Worst | Copied |
| --- | --- | --- | --- | --- |
| 2 | 0.5 | 1.161 | 1.194 | 164 GB |
| **3** | **0.2** | 1.141 | 1.158 | 159 GB |
| 3 | 1 | 1.149 | 1.178 | 175 GB |
| 4 | 1 | 1.154 | 1.183 | 180 GB |

An earlier sweep still had the [needless pieces](elastic-tasks.md#mistakes). Its worst overhead was 1.245 with (3, 0.2) and 1.261 with
(3, 4). An exposure factor of 1 was worse, and so was pricing a copy at twice its CPU time; that factor is gone.
`maxCopyCount`, `maxDiskFraction`, `bypassWeight`, `minGainFraction` and `totalLossFraction` keep the values of
[the first policy](protection-policy.md), and were not swept again.

## Pacing: removed

I held back a stage's tasks while the queued second copies exceeded one task's output per slot. A copy that lags protects nothing, so
this seemed free. It was worse, because repairs alone kept the queue above the limit, and slots idled while workers went on dying.
The nightly pipeline on 100 simulated machines, worst overhead of 4 seeds:

| Trace | With pacing | Without |
| --- | --- | --- |
| `peak` | 4.14 | 3.37 |
| `crash` | 4.65 | 3.99 |

## Bursts of other sizes and lengths

HashChain on 100 simulated machines, on `steady` nights (seeds 6001 to 6003) with one silent burst at 4,500 s, on random workers that
return after 90 to 240 s. Cells are the worst overhead of three nights, under `adaptive` and `copies-3`. Every bill was under 0.31.

| Share of the fleet | Within 1 s | Within 60 s | Within 300 s |
| --- | --- | --- | --- |
| 20% | 1.085, 1.113 | 1.083, 1.115 | 1.078, 1.114 |
| 50% | 1.133, 1.140 | 1.130, 1.141 | 1.130, 1.151 |
| 80% | 1.204, 1.222 | 1.203, 1.222 | 1.205, 1.216 |

## Real runs and the simulator

HashChain on 100 machines. A first run had division and the measured copy cost, but the old formulas and the needless pieces: 24 stages
under `crash` (seed 7302, one burst) took 423 s, and copied 154 GB. With the new policy (d622b21), all 45 stages copied 157 to 162 GB;
docs/reference/scale.md has those runs. They miss the target of 1.36 times the ideal time by 5% and 6%. Beyond the failure-free 550 s, seed 7301
spent about 75 s on copies and single losses, and 85 s in the two bursts, each of which rebuilt three or four levels with half a fleet.

HashChain on 800 simulated machines (`--data-scale 8 --store-bandwidth 96`) takes 696 s without faults, 966 s under `peak`, and 1,145 s and
1,097 s under `crash`, against targets of 622 s without faults and 786 s under `crash`. I therefore did not start 800 real machines.

## Links at full size

The default scenario at d622b21, seed 5001. Cells are wall seconds and copied TB. Without faults the job takes 9,758 s at 10 Gbit/s,
10,400 s at 2.5 and 11,575 s at 1.

| Gbit/s | Trace | `adaptive` | `copies-2` | `copies-3` |
| --- | --- | --- | --- | --- |
| 10 | `calm` | 10,082, 341 | 9,935, 191 | not run |
| 10 | `steady` | 10,415, 473 | 10,347, 224 | not run |
| 10 | `peak` | 10,947, 530 | 11,085, 279 | 11,041, 509 |
| 10 | `crash` | 11,619, 783 | 12,192, 300 | 11,741, 554 |
| 2.5 | `steady` | 11,887, 486 | 11,646, 225 | 11,739, 432 |
| 2.5 | `peak` | 12,295, 527 | 12,587, 265 | 12,212, 498 |
| 2.5 | `crash` | 13,165, 719 | 13,507, 302 | 13,245, 540 |
| 1 | `steady` | 15,833, 531 | 15,499, 231 | 15,698, 438 |
| 1 | `peak` | 16,692, 552 | 16,450, 248 | 16,766, 468 |
| 1 | `crash` | 18,746, 711 | 19,216, 298 | 20,115, 564 |

`adaptive` is within 2.2% of the best of these. At 1 Gbit/s even `steady` takes 34% longer than no faults, whatever the copy count, which I
have not explained. The goal of 300 TB under `crash` is far off: on this network a copy costs only 2.5 CPU-seconds per GB, so the policy
buys many. `copies-2` copies 300 TB.

HashChain's own profile (`--data-scale 2200`, an ideal time of 4,640 s) takes 4,997 s without faults, and 6,226 s with 505 TB of copies
under one `crash` night.

## The nightly pipeline on real machines

With the changes of [fewer bytes](fewer-bytes.md), `peak` took 315 s on 100 machines, where the simulator predicts 246 s from
[the failure-free run's report](reports/nightly-100-none.json). The policy still gave one copy to stages 4 and 7, of 22 and 32 GB. Stages 3 to
8 had 2,495 of the 2,590 rebuilds, and stage 8 took 121 s. The job's 329 GB of records were stored as 178 GB. `crash` was not run.
