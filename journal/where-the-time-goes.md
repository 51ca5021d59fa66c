# Where the main job's time goes

## Method

The [weighted pipeline](../docs/reference/scale.md#the-weighted-pipeline) ran on **484 one-core workers with 87 GB of input, not on 800 with 30 TB**: 822 machines were refused, the limit was 500,
and the store and the coordinators took 16. The figures are measured and time-scaled (S = 26), one run each. Processors differ by up to a factor of 2, and all traffic passes tunnels on the worker's own core.

    benchmarks/fleet/fleet_phases.py results/NAME.json --network-thread TUNNEL_THREAD_PREFIX

A phase is a stage that ran on half of the machines and took 2% of the job's time. *Half*, *90%* and *Last* are the seconds after its start at which that share of its machines had finished it.
The other numbers are percentages of all machines' time until the 90%, from each kernel's counters. Stages overlap, so they include other stages' work; stage 59 only fills idle slots, and 14 is queued behind 13.

| Column | The core |
| --- | --- |
| tasks | Runs a task's thread |
| sending | Runs the worker's network, file and parity threads, or the tunnel |
| JVM | Compiles, collects garbage or starts |
| other CPU | Runs anything else. In the first runs, the sampler took 1.5 to 2% of the time; it now runs a third as often. |
| disk, steal | Waits for the disk; waits for its host |
| input, store | Is idle, while an attempt waits for its input from peers or the store; for an upload or a merge |
| no task, absent | Is idle without an attempt; has no worker, after a revocation |

The last column counts why the last tenth of the machines were last, by their last attempt. *Fault*: its task lost an attempt or its input. *Input*, *queued*, *merge or upload*: that phase was its longest.
*Slower machine*: a fixed computation took 1.25 times the median. *Shared core*: the task got under 60% of its core. *More work*: none of these.

## The limit

| Term | No faults | `crash` | How it is counted |
| --- | --- | --- | --- |
| Tasks | 226 s | 226 s | The task threads' CPU time without faults ÷ 484 cores. About 90% is the job's weight, which no engine can remove. |
| Input | 7 s | 7 s | 19 GB at the store's cap of 1.5 GB/s take 13 s, and every later stage needs all of it. Parsing and start-up can overlap about 6 s. |
| Shuffle | 4 s | 4 s | 95 GB cross the network once, at 20 CPU-seconds per GB. |
| Absent machines | | 29 s | The time without a worker in earlier `crash` nights of 350 to 415 s |
| **Limit** | **237 s** | **266 s** | No lost work, copy, compilation, steal or barrier |

The *ideal time* of the manual is the slots' busy time without faults, 267 s. It includes the traffic, compilation and steal that share a busy slot's core.

## The first run (dd175781)

| Night | Wall time | ÷ limit | ÷ ideal | Bill | Copied | An attempt's fetch: median, slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| No faults | 316 s | 1.33 | 1.18 | | 59 GB | 0.07 s, 9.8 s |
| `crash`, seed 30001: 1,058 revocations, bursts at 146 and 248 s | **570 s** | **2.14** | 2.14 | **0.463** | 601 GB | 0.10 s, 21 s |

Both had the same output. Under `crash`:

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 13.2 | 14.2 | 16.2 | 15 | 16 | 17 | 5 | 0 | 3 | 41 | 0 | 2 | 1 | queued 44, fault 4, shared core 1; the last: queued |
| 4 | 16 | 27.0 | 27.4 | 28.8 | 54 | 15 | 8 | 5 | 0 | 6 | 7 | 0 | 3 | 2 | shared core 28, input 11, slower machine 4; the last: shared core |
| 5 | 45 | 22.1 | 23.2 | 24.6 | 58 | 16 | 5 | 5 | 0 | 7 | 3 | 0 | 5 | 2 | fault 50; the last: fault |
| 7 | 70 | 19.0 | 19.7 | 21.5 | 68 | 12 | 3 | 4 | 0 | 5 | 2 | 0 | 4 | 1 | more work 25, fault 11, shared core 4; the last: input |
| 8 | 91 | 39.6 | 41.4 | 42.6 | 66 | 13 | 3 | 4 | 0 | 6 | 2 | 0 | 4 | 2 | fault 31, shared core 14, slower machine 4; the last: slower machine |
| 12 | 134 | 175.5 | 177.5 | 180.4 | 29 | 23 | 8 | 7 | 0 | 8 | 6 | 0 | 7 | 12 | fault 25, shared core 12, input 9; the last: merge or upload |
| 13 | 314 | 21.1 | 26.7 | 34.3 | 66 | 15 | 5 | 5 | 0 | 7 | 1 | 0 | 1 | 1 | queued 28, merge or upload 13, fault 5; the last: merge or upload |
| 14 | 314 | 2.5 | 10.9 | 16.2 | 57 | 18 | 7 | 5 | 0 | 8 | 2 | 1 | 1 | 1 | queued 49; the last: queued |
| 16 | 332 | 24.6 | 25.7 | 30.9 | 66 | 14 | 4 | 4 | 0 | 7 | 1 | 0 | 3 | 1 | input 25, fault 11, shared core 8; the last: input |
| 82 | 349 | 9.6 | 10.1 | 11.6 | 57 | 14 | 6 | 4 | 0 | 6 | 3 | 0 | 9 | 1 | shared core 21, queued 11, fault 10; the last: fault |
| 20 | 373 | 15.9 | 16.8 | 18.6 | 66 | 13 | 3 | 4 | 0 | 6 | 2 | 0 | 5 | 1 | input 22, fault 20, shared core 3; the last: more work |
| 59 | 373 | 191.5 | 191.6 | 192.6 | 53 | 11 | 4 | 5 | 0 | 5 | 2 | 0 | 19 | 1 | more work 15, fault 12, queued 11; the last: shared core |
| 26 | 391 | 30.1 | 30.7 | 33.8 | 76 | 9 | 3 | 4 | 0 | 5 | 1 | 0 | 2 | 1 | input 23, merge or upload 16, shared core 8; the last: merge or upload |
| 38 | 432 | 16.0 | 16.3 | 20.5 | 69 | 11 | 4 | 5 | 0 | 5 | 2 | 0 | 3 | 1 | input 17, more work 14, fault 9; the last: shared core |
| 39 | 452 | 15.4 | 16.5 | 19.6 | 68 | 10 | 3 | 5 | 0 | 5 | 1 | 0 | 6 | 1 | input 30, shared core 9, merge or upload 8; the last: merge or upload |
| 46 | 475 | 18.1 | 18.8 | 24.7 | 62 | 12 | 5 | 5 | 0 | 6 | 5 | 0 | 3 | 1 | fault 33, merge or upload 7, input 4; the last: fault |
| 47 | 500 | 14.9 | 15.8 | 21.7 | 69 | 10 | 3 | 5 | 0 | 5 | 2 | 0 | 5 | 1 | input 19, shared core 14, merge or upload 13; the last: merge or upload |
| 55 | 524 | 16.6 | 18.1 | 21.9 | 61 | 12 | 4 | 5 | 0 | 5 | 4 | 0 | 6 | 1 | fault 29, input 15, merge or upload 3; the last: fault |
| 58 | 550 | 17.7 | 19.1 | 20.2 | 59 | 8 | 4 | 4 | 0 | 4 | 1 | 7 | 12 | 0 | merge or upload 17, fault 13; the last: fault |
| Job | 0 |  |  | 570.4 | 45 | 16 | 6 | 5 | 0 | 6 | 5 | 1 | 13 | 5 |  |

Without faults:

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 12.6 | 13.7 | 14.6 | 13 | 16 | 17 | 7 | 0 | 4 | 40 | 0 | 4 | 0 | queued 50; the last: queued |
| 4 | 15 | 20.4 | 20.7 | 21.5 | 69 | 10 | 6 | 4 | 0 | 5 | 2 | 0 | 3 | 0 | shared core 37, input 4, slower machine 3; the last: queued |
| 5 | 36 | 15.6 | 15.7 | 15.9 | 82 | 7 | 3 | 2 | 0 | 3 | 1 | 0 | 2 | 0 | more work 24, shared core 23, slower machine 2; the last: slower machine |
| 7 | 52 | 15.5 | 15.7 | 16.0 | 83 | 7 | 1 | 2 | 0 | 3 | 1 | 0 | 2 | 0 | more work 43, slower machine 4, shared core 2; the last: more work |
| 8 | 68 | 31.7 | 32.0 | 32.3 | 84 | 6 | 2 | 2 | 0 | 3 | 1 | 0 | 1 | 0 | shared core 32, more work 11, queued 5; the last: slower machine |
| 12 | 100 | 45.5 | 45.7 | 46.1 | 59 | 15 | 3 | 6 | 0 | 8 | 7 | 0 | 1 | 0 | more work 28, shared core 9, queued 8; the last: queued |
| 13 | 146 | 33.3 | 33.7 | 34.0 | 78 | 8 | 2 | 5 | 0 | 6 | 0 | 0 | 1 | 0 | more work 42, input 5, slower machine 2; the last: more work |
| 14 | 146 | 0.8 | 1.4 | 10.3 | 41 | 14 | 22 | 6 | 0 | 7 | 1 | 0 | 8 | 0 | queued 45, shared core 3, slower machine 2; the last: queued |
| 16 | 158 | 22.3 | 22.6 | 22.9 | 79 | 8 | 1 | 5 | 0 | 6 | 1 | 0 | 1 | 0 | more work 45, slower machine 3, shared core 1; the last: slower machine |
| 20 | 185 | 12.6 | 12.7 | 12.9 | 85 | 5 | 1 | 2 | 0 | 2 | 2 | 0 | 2 | 0 | more work 43, queued 4, slower machine 2; the last: more work |
| 59 | 185 | 124.8 | 124.9 | 125.2 | 81 | 5 | 2 | 3 | 0 | 3 | 2 | 0 | 5 | 0 | more work 18, queued 17, input 14; the last: more work |
| 26 | 197 | 25.5 | 25.6 | 25.7 | 89 | 4 | 1 | 2 | 0 | 2 | 1 | 0 | 1 | 0 | more work 41, slower machine 5, queued 4; the last: more work |
| 38 | 225 | 13.1 | 13.2 | 13.4 | 84 | 5 | 2 | 3 | 0 | 3 | 2 | 0 | 2 | 0 | more work 30, queued 13, slower machine 3; the last: queued |
| 39 | 239 | 12.3 | 12.4 | 12.8 | 87 | 4 | 1 | 2 | 0 | 2 | 1 | 0 | 2 | 0 | more work 26, queued 8, input 5; the last: merge or upload |
| 46 | 253 | 13.7 | 13.8 | 14.1 | 82 | 6 | 2 | 3 | 0 | 3 | 2 | 0 | 2 | 0 | more work 29, input 8, shared core 7; the last: queued |
| 47 | 267 | 12.6 | 12.7 | 12.9 | 85 | 5 | 1 | 3 | 0 | 3 | 1 | 0 | 2 | 0 | more work 34, input 11, slower machine 2; the last: more work |
| 55 | 281 | 13.4 | 13.4 | 13.9 | 81 | 7 | 1 | 3 | 0 | 4 | 2 | 0 | 2 | 0 | more work 28, input 12, queued 9; the last: more work |
| 58 | 296 | 18.3 | 19.3 | 19.4 | 57 | 5 | 1 | 3 | 0 | 3 | 1 | 14 | 15 | 0 | merge or upload 31; the last: merge or upload |
| Job | 0 |  |  | 316.0 | 71 | 8 | 3 | 4 | 0 | 4 | 4 | 1 | 4 | 0 |  |

A fault of the first sampler counted some threads twice, in 0.3% of the samples; those got the previous sample's threads. It also probed each machine's speed only once.

- **This night is a hard case that 400 workers had not shown (415 s).** Both bursts fell into stage 12, which took 180 s instead of 46 s. The first slowed it enough to meet the second.
  Stages 5 to 8 were partly rebuilt although 601 GB were copied.
- **Without faults the machines are busy,** and a stage's long tail is 0.2 to 0.8 s. What remains is the input's cap, and 19% of sending, compilation, steal and other CPU time.
- **Under `crash` they have more to do:** sending takes 90 s instead of 24 s, and compilation 33 s instead of 10 s, since each machine starts 3.2 JVMs.
- **The long tail grows to 1 to 8 s per stage,** and idle machines without a task cost 74 s. When a relay is replaced, all holders push to its successor at once, 300 MB in 6 to 10 s.
  That worker then answers small requests after seconds, and its own task gets a tenth of its core. Three quarters of the slow requests outside the bursts involve such a worker.
- **The disks are no cause:** under 0.1% of the time.

## After striping stage 5 and spreading the repairs (d23f8390)

The same night on 484 other machines took **475 s: 1.79 times the limit,** for a bill of 0.388 against the earlier baseline. It copied 385 GB, rebuilt 10 partitions instead of 2,805, and gave the same output.
The median fetch took 0.12 s, and the slowest 1% 5.3 s. The changes were tuned on this night, and stage 12 now ends before the second burst. [Busy workers](busy-workers.md) and [copied bytes](copied-bytes.md) have each change.

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 13.1 | 14.1 | 16.4 | 16 | 15 | 16 | 4 | 0 | 4 | 41 | 0 | 2 | 1 | queued 41, fault 6, shared core 2; the last: queued |
| 22 | 16 | 1.6 | 12.8 | 14.4 | 63 | 10 | 8 | 4 | 0 | 5 | 3 | 0 | 5 | 2 | fault 24, queued 3, merge or upload 2; the last: fault |
| 4 | 17 | 23.2 | 23.8 | 30.1 | 60 | 14 | 7 | 4 | 0 | 6 | 2 | 0 | 5 | 2 | fault 30, shared core 13, input 3; the last: fault |
| 5 | 47 | 21.8 | 22.1 | 23.6 | 59 | 15 | 5 | 4 | 0 | 7 | 3 | 0 | 5 | 2 | fault 17, queued 17, shared core 11; the last: shared core |
| 7 | 70 | 18.8 | 19.1 | 20.0 | 66 | 13 | 3 | 3 | 0 | 7 | 2 | 0 | 6 | 1 | more work 12, input 10, shared core 10; the last: shared core |
| 8 | 90 | 38.8 | 40.0 | 42.4 | 68 | 13 | 3 | 3 | 0 | 7 | 1 | 0 | 3 | 2 | fault 29, shared core 19, slower machine 1; the last: shared core |
| 12 | 133 | 72.8 | 74.9 | 87.8 | 39 | 18 | 8 | 6 | 0 | 9 | 1 | 0 | 4 | 15 | fault 46, input 2, shared core 1; the last: fault |
| 13 | 220 | 63.9 | 64.5 | 66.0 | 48 | 14 | 6 | 5 | 0 | 7 | 1 | 0 | 2 | 17 | more work 18, fault 15, shared core 11; the last: more work |
| 14 | 220 | 1.8 | 9.6 | 15.1 | 58 | 15 | 7 | 4 | 0 | 8 | 1 | 1 | 5 | 1 | queued 45, fault 4; the last: fault |
| 16 | 237 | 41.9 | 47.9 | 50.8 | 42 | 14 | 6 | 6 | 0 | 8 | 0 | 0 | 1 | 22 | fault 27, shared core 8, more work 3; the last: fault |
| 82 | 286 | 9.0 | 10.1 | 12.3 | 25 | 27 | 13 | 6 | 0 | 10 | 7 | 0 | 10 | 2 | fault 28, shared core 13, input 4; the last: fault |
| 17 | 288 | 6.1 | 7.8 | 12.5 | 27 | 28 | 13 | 6 | 0 | 11 | 7 | 0 | 7 | 2 | input 26, queued 7, shared core 4; the last: slower machine |
| 20 | 301 | 17.0 | 20.7 | 26.2 | 53 | 12 | 3 | 4 | 0 | 7 | 4 | 0 | 16 | 1 | input 41, fault 7, shared core 1; the last: input |
| 59 | 301 | 168.9 | 169.1 | 170.6 | 59 | 10 | 3 | 4 | 0 | 6 | 4 | 1 | 13 | 1 | fault 34, more work 7, slower machine 3; the last: fault |
| 26 | 327 | 30.5 | 31.1 | 32.3 | 73 | 9 | 2 | 3 | 0 | 6 | 2 | 0 | 3 | 1 | merge or upload 28, input 12, fault 4; the last: merge or upload |
| 38 | 366 | 15.2 | 15.5 | 16.3 | 70 | 10 | 3 | 3 | 0 | 5 | 3 | 0 | 5 | 1 | more work 29, fault 8, shared core 5; the last: shared core |
| 39 | 382 | 14.3 | 14.8 | 16.6 | 72 | 8 | 3 | 3 | 0 | 5 | 1 | 0 | 6 | 1 | fault 18, input 9, merge or upload 8; the last: slower machine |
| 46 | 401 | 16.5 | 17.2 | 17.9 | 65 | 11 | 4 | 4 | 0 | 6 | 6 | 0 | 3 | 1 | fault 25, shared core 9, merge or upload 7; the last: queued |
| 77 | 414 | 4.3 | 5.3 | 15.6 | 46 | 15 | 6 | 4 | 0 | 7 | 12 | 1 | 7 | 1 | merge or upload 21, queued 10, fault 6; the last: fault |
| 47 | 419 | 14.5 | 14.8 | 15.1 | 71 | 9 | 3 | 4 | 0 | 6 | 2 | 0 | 4 | 1 | input 19, more work 13, shared core 10; the last: more work |
| 55 | 437 | 15.4 | 15.7 | 16.2 | 68 | 10 | 3 | 4 | 0 | 6 | 4 | 0 | 4 | 1 | fault 35, more work 10, merge or upload 2; the last: fault |
| 58 | 455 | 17.8 | 19.0 | 20.0 | 58 | 8 | 3 | 4 | 0 | 5 | 1 | 7 | 13 | 0 | merge or upload 23, fault 8; the last: fault |
| Job | 0 |  |  | 475.3 | 49 | 13 | 5 | 4 | 0 | 7 | 4 | 1 | 11 | 6 |  |

## With all changes, on 400 workers and an unused seed (9c1b603f)

Tasks take 220 s on these machines, so the limits are 231 s and 260 s.

| Night | Wall time | ÷ limit | ÷ ideal | Bill | Copied | An attempt's fetch: median, slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| No faults | 314 s | 1.36 | 1.25 | | 56 GB | 0.12 s, 9.2 s |
| `crash`, seed 30401: 705 revocations | 436 s | 1.68 | **1.73** | **0.360** | 296 GB | 0.12 s, 6.2 s |

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 13.2 | 14.4 | 17.2 | 13 | 13 | 17 | 4 | 0 | 4 | 43 | 0 | 4 | 1 | queued 39, fault 1; the last: queued |
| 4 | 17 | 22.1 | 22.4 | 22.9 | 62 | 8 | 5 | 3 | 0 | 4 | 13 | 0 | 3 | 1 | more work 16, shared core 14, queued 11; the last: queued |
| 5 | 40 | 18.3 | 18.5 | 20.0 | 67 | 11 | 3 | 3 | 0 | 6 | 3 | 0 | 6 | 1 | shared core 15, queued 9, more work 7; the last: fault |
| 7 | 60 | 17.7 | 18.1 | 19.4 | 70 | 12 | 2 | 3 | 0 | 6 | 1 | 1 | 4 | 1 | more work 21, fault 10, queued 5; the last: fault |
| 8 | 80 | 36.2 | 36.5 | 40.2 | 72 | 11 | 3 | 3 | 0 | 6 | 1 | 0 | 3 | 1 | shared core 16, fault 15, input 7; the last: shared core |
| 12 | 120 | 37.3 | 37.8 | 38.6 | 69 | 11 | 3 | 3 | 0 | 6 | 5 | 0 | 2 | 1 | more work 18, fault 9, shared core 6; the last: more work |
| 13 | 159 | 60.6 | 68.2 | 74.5 | 38 | 17 | 6 | 5 | 0 | 8 | 5 | 0 | 4 | 16 | fault 20, queued 12, merge or upload 9; the last: fault |
| 14 | 159 | 20.7 | 58.1 | 58.7 | 34 | 18 | 7 | 6 | 0 | 8 | 5 | 0 | 4 | 18 | input 39, fault 2; the last: input |
| 16 | 219 | 18.4 | 20.7 | 22.9 | 70 | 11 | 5 | 3 | 0 | 6 | 1 | 0 | 2 | 1 | more work 19, shared core 16, fault 3; the last: slower machine |
| 20 | 247 | 14.7 | 15.0 | 16.2 | 70 | 10 | 3 | 4 | 0 | 6 | 2 | 0 | 4 | 2 | fault 30, shared core 4, more work 3; the last: fault |
| 59 | 247 | 180.3 | 180.4 | 182.3 | 55 | 10 | 4 | 4 | 0 | 6 | 3 | 1 | 9 | 7 | input 14, fault 10, more work 7; the last: fault |
| 26 | 263 | 28.7 | 29.1 | 30.6 | 77 | 8 | 2 | 3 | 0 | 5 | 1 | 0 | 3 | 1 | merge or upload 24, fault 7, input 3; the last: merge or upload |
| 38 | 313 | 24.7 | 25.0 | 25.7 | 46 | 12 | 9 | 5 | 0 | 6 | 1 | 0 | 2 | 18 | shared core 20, more work 9, input 3; the last: shared core |
| 39 | 338 | 15.5 | 17.0 | 19.9 | 64 | 10 | 4 | 3 | 0 | 6 | 2 | 0 | 8 | 2 | fault 38, merge or upload 1, shared core 1; the last: fault |
| 46 | 362 | 16.0 | 16.5 | 17.3 | 67 | 10 | 4 | 4 | 0 | 6 | 3 | 0 | 4 | 1 | input 19, fault 13, shared core 5; the last: shared core |
| 47 | 379 | 13.7 | 13.9 | 15.3 | 73 | 8 | 3 | 3 | 0 | 6 | 1 | 0 | 5 | 1 | more work 17, input 13, queued 5; the last: more work |
| 55 | 397 | 14.9 | 15.1 | 15.5 | 69 | 9 | 3 | 3 | 0 | 6 | 4 | 0 | 5 | 1 | more work 20, shared core 10, queued 4; the last: more work |
| 58 | 415 | 17.7 | 20.0 | 20.4 | 43 | 9 | 3 | 4 | 0 | 6 | 2 | 15 | 18 | 0 | fault 14, merge or upload 13; the last: fault |
| Job | 0 |  |  | 435.9 | 53 | 12 | 5 | 4 | 0 | 6 | 5 | 1 | 8 | 6 |  |

**This is no better than the 1.22 and 1.71 of [an earlier build](many-machines.md#3-does-the-single-protection-model-hold-on-400-workers), although a third fewer bytes were copied.** The simulator had predicted 400 s.
Seeds and machines differ, and each figure is one run. In the run without faults, two machines each had about 480 slow requests of 6 s, and two others were quarantined as slow, so a regression is neither shown nor excluded.
The slow requests were later traced to [an older fault](source-tails.md).

## What stands in the way

The last `crash` night is 176 s above its limit, and the target of 1.5 times the ideal needs 58 s of them.

| Cause | Seconds above the limit | What is known |
| --- | --- | --- |
| Sending | 48 | A received packet costs 0.5 ms of a core here, half of it in the tunnel and the host. 296 GB were copied; the computed minimum is 224 GB. |
| Steal and other CPU time | 44 | It is 19 s without faults, and follows the packets. |
| Idle without a task | 35 | Long tails of 0.4 to 6 s in most stages, and chains of small stages |
| Compilation and collection | 22 | Each machine starts 2.8 JVMs, and JDK 25 [caches no machine code](cold-workers.md). Time scaling makes this 26 times too large. |
| Waiting for input or the store | 19 | The stage after the input alone waits 3 s. |
| Repeated and cold tasks | 12 | 232 s of task threads instead of 220 s |

The rows are rounded shares of the table above, so they add up to 180 s. None is a single fault any more: about half is the price of packets on one-core machines with tunnels.
Differences between runs exceed the remaining single gains, so [two builds must alternate](many-machines.md#9-has-the-protection-and-scheduling-work-since-dd175781-made-the-bad-night-faster-or-slower) on the same machines.
[The bill](bill-under-crash.md) has what was tried against these causes.

## The 144 GB under `peak`, on 100 workers (35a798fa)

The night took 246 s, and the target is 220 s. Measured and time-scaled, one run.

| Period | Seconds | What happened |
| --- | --- | --- |
| Stages 3 to 8 | 84 | Sending takes 27% to 46% of the cores, and tasks 20% to 37%. The first stage's [tail](source-tails.md) is 3 s. That of stage 8 is 7 s, of which one range of one task computed for 4.9 s. |
| Stage 12 | 98 | The burst at 102 s took half of the fleet. Stages 5, 7 and 8 had one or two copies, so 2,385 partitions of stages 3 to 12 were rebuilt; the inputs were complete at 163 s. The stage's own work is 24 s. |
| Stages 13 to 17 | 21 | Sending takes up to 43%. |
| The other stages, mostly one after another | 44 | Their tails are 0.1 to 1.2 s each. The last 10 s are the upload. |

Over the job, tasks had 22% of the machines' time, and sending and steal 45%. It copied 267 GB, of which 143 GB were first copies and 73 GB their repairs after single losses; they did not spare the rebuild.
All tails together are 25 s, so **no change to tails alone reaches the target.** It needs fewer copied bytes, or protection that survives the burst.
[Part sizes](part-sizes.md#tried-for-the-tails-under-crash-without-a-gain) lists what was tried for the weighted pipeline's tails.

## The release on 100 workers (55e10fb9)

The slowest of three `crash` nights took 378 s, and the target is 353 s. Measured and time-scaled.

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 14.0 | 15.2 | 16.1 | 14 | 13 | 17 | 2 | 0 | 5 | 47 | 1 | 1 | 1 | queued 11; the last: queued |
| 4 | 16 | 20.9 | 21.1 | 21.8 | 67 | 13 | 7 | 2 | 0 | 6 | 2 | 0 | 2 | 2 | fault 4, shared core 4, queued 3; the last: queued |
| 5 | 38 | 17.5 | 17.6 | 18.3 | 73 | 11 | 3 | 2 | 0 | 6 | 1 | 0 | 3 | 1 | queued 5, shared core 4, more work 1; the last: shared core |
| 7 | 56 | 16.6 | 16.8 | 17.0 | 76 | 11 | 2 | 2 | 0 | 5 | 0 | 0 | 2 | 1 | more work 8, slower machine 1, fault 1; the last: queued |
| 8 | 73 | 35.3 | 35.5 | 36.1 | 75 | 10 | 3 | 2 | 0 | 5 | 1 | 0 | 2 | 2 | shared core 4, input 4, more work 2; the last: shared core |
| 12 | 109 | 65.8 | 66.1 | 66.4 | 50 | 14 | 7 | 3 | 0 | 6 | 1 | 0 | 1 | 19 | fault 5, shared core 3, more work 2; the last: fault |
| 13 | 176 | 34.2 | 34.4 | 34.9 | 75 | 11 | 4 | 2 | 0 | 5 | 1 | 0 | 1 | 1 | more work 7, input 2, shared core 2; the last: shared core |
| 16 | 186 | 21.5 | 23.5 | 25.5 | 78 | 10 | 3 | 2 | 0 | 5 | 0 | 0 | 0 | 2 | more work 5, queued 3, shared core 2; the last: more work |
| 82 | 211 | 5.5 | 10.0 | 10.7 | 57 | 21 | 6 | 2 | 0 | 9 | 2 | 0 | 3 | 1 | merge or upload 6, queued 5; the last: merge or upload |
| 20 | 216 | 14.3 | 14.4 | 14.6 | 76 | 11 | 3 | 2 | 0 | 5 | 1 | 0 | 1 | 1 | more work 6, shared core 2, queued 2; the last: more work |
| 59 | 216 | 156.8 | 157.4 | 157.6 | 66 | 9 | 4 | 2 | 0 | 5 | 1 | 0 | 4 | 8 | more work 7, shared core 3, fault 1; the last: more work |
| 26 | 230 | 28.0 | 28.2 | 28.8 | 81 | 8 | 2 | 2 | 0 | 4 | 0 | 0 | 1 | 1 | merge or upload 6, queued 2, shared core 1; the last: queued |
| 38 | 261 | 13.8 | 13.9 | 14.2 | 76 | 9 | 3 | 2 | 0 | 5 | 1 | 0 | 3 | 1 | more work 5, queued 3, shared core 2; the last: queued |
| 39 | 276 | 13.7 | 14.5 | 15.4 | 74 | 8 | 2 | 2 | 0 | 5 | 1 | 0 | 6 | 2 | fault 11; the last: fault |
| 46 | 293 | 29.2 | 29.6 | 29.7 | 47 | 10 | 3 | 4 | 0 | 5 | 0 | 0 | 2 | 28 | more work 5, input 5, shared core 1; the last: shared core |
| 47 | 322 | 18.2 | 18.5 | 18.9 | 59 | 9 | 9 | 2 | 0 | 4 | 1 | 0 | 2 | 13 | shared core 5, more work 4, input 1; the last: shared core |
| 55 | 342 | 13.7 | 14.0 | 14.2 | 75 | 8 | 4 | 2 | 0 | 4 | 1 | 0 | 4 | 1 | fault 9, more work 1, shared core 1; the last: shared core |
| 58 | 357 | 17.9 | 19.8 | 20.0 | 59 | 9 | 7 | 2 | 0 | 4 | 2 | 11 | 6 | 1 | merge or upload 7, fault 4; the last: fault |
| 86 | 363 | 8.7 | 9.9 | 10.0 | 76 | 9 | 5 | 2 | 0 | 4 | 1 | 2 | 1 | 1 | queued 3, shared core 3; the last: queued |
| Job | 0 |  |  | 377.8 | 62 | 11 | 5 | 2 | 0 | 5 | 3 | 1 | 3 | 7 |  |

The machines are without a task for 3% of the time, or 11 s, and most stages end within a second of their 90%. **So removing every tail would not reach the target.**
Absent machines cost 26 s, which no engine can remove. Sending, steal and other CPU time take 68 s, and compilation 19 s; [less protection](bill-under-crash.md#what-stands-in-the-way) would save only about 5 s of those.

## Release 0.6.0 on 400 workers (5d4e84c7)

Measured and time-scaled, with 100 million pairs and default timeouts. Each night ran once, and the first on other machines.

| Night | Wall time | Limit | ÷ limit | ÷ ideal time | Bill | Copied | A worker received |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `crash`, before the work on speed (c0b59a52) | 448 s | 268 s, that of 0.5.0 | 1.67 | | about 0.38 | 326 GB | 1.35 GB in 69,700 packets |
| No faults | 281 s | 226 s | 1.24 | 1.18 | | 56 GB | 0.46 GB in 18,300 packets; 24,600 with 0.5.0 |
| `crash`, seed 70219 | 389 s | 254 s | 1.53 | 1.63 | **0.360** | 293 GB | 1.22 GB in 49,700 packets |

The limit has 215 s of task threads, 7 s of input, 4 s of shuffle, and under `crash` 28 s of absent machines.
**Much of the 59 s is faster machines:** the speed probe took 16% less time than on the first fleet, and the task threads without faults 5% less than for 0.5.0. The builds did not alternate.
What is certain is a fifth fewer packets per byte. The ratio to the limit has fallen from 1.68 for 0.5.0, and the bill from 0.384; an earlier build had also reached 0.360, with `--peer-timeout=10s`.

Before the work on speed, the longest stages:

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 13.6 | 15.0 | 16.2 | 15 | 12 | 17 | 6 | 0 | 3 | 38 | 1 | 6 | 1 | queued 41; the last: queued |
| 8 | 79 | 38.8 | 39.8 | 40.6 | 72 | 8 | 3 | 6 | 0 | 5 | 1 | 0 | 3 | 1 | fault 41; the last: fault |
| 12 | 119 | 83.8 | 86.9 | 88.5 | 38 | 12 | 6 | 8 | 0 | 5 | 6 | 0 | 9 | 14 | fault 22, input 12, shared core 5; the last: fault |
| 13 | 208 | 69.7 | 70.9 | 72.1 | 53 | 9 | 5 | 8 | 0 | 6 | 1 | 0 | 1 | 16 | fault 31, more work 6, shared core 4; the last: fault |
| 26 | 305 | 30.5 | 31.0 | 32.1 | 77 | 5 | 2 | 6 | 0 | 5 | 1 | 0 | 3 | 1 | fault 19, shared core 14, merge or upload 6; the last: merge or upload |
| 58 | 428 | 17.5 | 19.2 | 19.6 | 60 | 5 | 3 | 5 | 0 | 4 | 1 | 9 | 13 | 0 | merge or upload 22, fault 6; the last: fault |
| Job | 0 |  |  | 448.1 | 57 | 9 | 5 | 7 | 0 | 5 | 4 | 1 | 7 | 6 |  |

After it:

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 12.6 | 14.0 | 15.0 | 12 | 10 | 16 | 6 | 0 | 3 | 45 | 1 | 6 | 1 | queued 38, fault 2; the last: queued |
| 4 | 15 | 19.0 | 19.3 | 20.2 | 71 | 8 | 6 | 5 | 0 | 4 | 2 | 0 | 3 | 1 | more work 21, queued 9, shared core 8; the last: shared core |
| 5 | 35 | 18.2 | 18.6 | 20.0 | 66 | 10 | 4 | 6 | 0 | 5 | 2 | 0 | 5 | 1 | fault 18, shared core 10, more work 5; the last: fault |
| 7 | 55 | 16.2 | 16.5 | 17.3 | 75 | 7 | 2 | 5 | 0 | 4 | 1 | 0 | 3 | 1 | fault 17, more work 14, queued 5; the last: fault |
| 8 | 73 | 33.1 | 33.4 | 33.9 | 77 | 7 | 2 | 5 | 0 | 4 | 1 | 0 | 2 | 1 | fault 15, shared core 14, queued 5; the last: slower machine |
| 12 | 107 | 70.6 | 71.5 | 72.9 | 48 | 11 | 6 | 8 | 0 | 5 | 3 | 0 | 1 | 16 | fault 36, shared core 4, more work 1; the last: fault |
| 13 | 179 | 20.8 | 33.1 | 33.7 | 75 | 7 | 3 | 6 | 0 | 5 | 1 | 0 | 2 | 1 | more work 23, input 7, shared core 5; the last: more work |
| 14 | 179 | 1.5 | 7.7 | 11.2 | 66 | 9 | 6 | 6 | 0 | 5 | 2 | 1 | 5 | 1 | queued 40, fault 1; the last: fault |
| 16 | 192 | 19.9 | 20.2 | 22.5 | 77 | 7 | 2 | 6 | 0 | 5 | 1 | 0 | 2 | 1 | more work 23, shared core 6, queued 5; the last: shared core |
| 82 | 213 | 3.2 | 4.4 | 8.0 | 47 | 15 | 8 | 8 | 0 | 7 | 3 | 0 | 10 | 2 | fault 19, shared core 14, input 2; the last: slower machine |
| 20 | 219 | 13.9 | 14.0 | 14.4 | 74 | 7 | 3 | 6 | 0 | 5 | 2 | 0 | 2 | 2 | more work 22, queued 7, input 7; the last: queued |
| 59 | 219 | 162.8 | 162.9 | 164.1 | 61 | 7 | 4 | 6 | 0 | 4 | 2 | 1 | 7 | 8 | fault 28, more work 7, queued 5; the last: fault |
| 26 | 233 | 28.1 | 38.3 | 39.5 | 60 | 7 | 2 | 7 | 0 | 4 | 1 | 0 | 4 | 13 | fault 40, merge or upload 1; the last: fault |
| 38 | 277 | 21.2 | 22.0 | 24.0 | 51 | 8 | 9 | 7 | 0 | 5 | 1 | 0 | 4 | 16 | fault 32, shared core 3, input 2; the last: more work |
| 39 | 301 | 14.1 | 14.3 | 15.1 | 71 | 6 | 4 | 6 | 0 | 4 | 1 | 0 | 6 | 2 | more work 15, merge or upload 11, queued 7; the last: slower machine |
| 46 | 318 | 14.6 | 16.4 | 17.0 | 67 | 8 | 5 | 6 | 0 | 4 | 6 | 0 | 3 | 1 | fault 40, merge or upload 1; the last: fault |
| 77 | 331 | 3.6 | 5.2 | 13.7 | 44 | 12 | 7 | 7 | 0 | 5 | 14 | 1 | 9 | 1 | merge or upload 20, input 9, queued 5; the last: merge or upload |
| 47 | 336 | 13.4 | 13.5 | 13.9 | 74 | 5 | 3 | 6 | 0 | 4 | 1 | 0 | 5 | 1 | more work 16, queued 10, shared core 7; the last: more work |
| 55 | 351 | 13.7 | 13.9 | 14.5 | 73 | 5 | 3 | 6 | 0 | 4 | 3 | 0 | 5 | 1 | more work 22, queued 7, input 6; the last: more work |
| 58 | 367 | 17.4 | 19.4 | 20.2 | 55 | 5 | 3 | 5 | 0 | 4 | 1 | 11 | 16 | 0 | merge or upload 17, fault 11; the last: fault |
| Job | 0 |  |  | 388.7 | 59 | 8 | 5 | 6 | 0 | 5 | 4 | 1 | 6 | 7 |  |

The slowest of three nights on 48 × 8 (1856fa87), its longest stages:

| Stage | Start | Half | 90% | Last | tasks | sending | JVM | other CPU | disk | steal | input | store | no task | absent | The last tenth |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 0 | 13.5 | 13.9 | 14.5 | 8 | 3 | 3 | 4 | 0 | 3 | 72 | 1 | 3 | 3 | queued 6; the last: queued |
| 8 | 62 | 32.5 | 34.6 | 34.9 | 79 | 4 | 1 | 2 | 0 | 2 | 1 | 1 | 7 | 3 | more work 4, input 2; the last: more work |
| 12 | 96 | 31.7 | 31.9 | 32.0 | 82 | 4 | 2 | 2 | 0 | 2 | 4 | 1 | 2 | 2 | more work 6; the last: more work |
| 13 | 128 | 58.3 | 59.8 | 67.2 | 63 | 5 | 2 | 3 | 0 | 2 | 1 | 1 | 1 | 21 | more work 2, queued 2, fault 1; the last: merge or upload |
| 26 | 202 | 23.9 | 24.0 | 24.0 | 92 | 2 | 1 | 1 | 0 | 1 | 1 | 0 | 1 | 1 | merge or upload 6; the last: merge or upload |
| 58 | 290 | 19.4 | 32.9 | 33.1 | 32 | 1 | 0 | 1 | 0 | 1 | 3 | 32 | 28 | 1 | fault 5, merge or upload 1; the last: fault |
| Job | 0 |  |  | 323.2 | 71 | 3 | 1 | 2 | 0 | 2 | 5 | 4 | 6 | 5 |  |

### Each change by itself

| Change | Gain | Kind |
| --- | --- | --- |
| [Receive windows, larger requests, fewer heartbeats](packets.md) | 21% fewer packets per byte under `crash`; 5 to 11 s | Counted; computed |
| [No repair of codes that only a rebuild reads](useful-protection.md) | 2 s, and 5% of the copies | Simulated |
| [Staggered first reads](input-phase.md) | The first stage ends at 15.0 s instead of 16.2 s | Measured; the baseline gains too |
| [Deferral after a change of leader](bugs/new-leader-releases-deferred-stages.md) | About 14 s on the nights that had that bug | Simulated |
| [Undivided short tasks](short-tasks.md) | At most 4 s | Bounded by traces |

### What stands in the way of a third on one-core machines

The bill is the price of about 0.28 times the overhead of 1.29. A third needs 27 billed seconds less per worker. Beyond the run without faults, `crash` adds these:

| Seconds | Cause | Why it stays |
| --- | --- | --- |
| 48 | Sending, steal and other CPU time: 73 s instead of 25 s | 31,000 further packets at 0.3 to 0.4 ms, and 0.76 GB. 145 GB are shards against bursts, and every design that sent less lost as much in rebuilds. |
| 14 | Repeated and cold tasks | 687 revocations |
| 11 | Starts, compilation and collection | Time scaling makes this 26 times too large, and [ten variants](cold-workers.md) gained 1% at most. |
| About 8 | Idle machines | Tails after single losses, which mostly end on new JVMs |

Eight-core workers copy as much per core, but spend 8% of their time on sending, steal, other CPU time and JVMs, against 24% here, and their bill is under a third.
Untried: starting narrow readers before their barrier (about 6 s, in the baseline too), and an order of decodings after a burst that does not postpone protection (up to 10 s per burst).

At full size, 30 simulated nights with the seeds 72001 to 72030 have a p95 of 2.68 h and 0.295, and copy 144 TB (1856fa87). Release 0.5.0 had 2.68 h, 0.296 and 166 TB.
