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

## Before this round's last changes (dd175781)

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
