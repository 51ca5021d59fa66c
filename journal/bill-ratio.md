# The bill ratio without a failure-free run

## Problem

The ratio's denominator is the bill of a run without failures, which a user does not have. At `9a20082` a chain under `crash` on 100
machines reported 0.273 for a true 0.336, so a missed limit read as met. The estimate gave each stage the tail of an undivided task,
0.7 times its mean, although division had removed most of that tail. It also omitted the coordinators.

## Options

Every option starts from the slot time of accepted work, less the CPU time of copies. That part was within 1% of the failure-free
run's in 16 of 20 completed simulated nights, and at most 5.5% too high. They differ in the idle time that they add.

Simulated errors of the ratio, with `peak` seed 1 and `crash` seeds 1 and 2. HashChain and the nightly pipeline have 100 workers on the
`overlay` network; one `crash` night of the latter reached its time limit and is omitted.

| Idle time | HashChain | The same, undivided | Nightly pipeline | Full size on 40 workers |
| --- | --- | --- | --- | --- |
| A tail of 0.7 tasks per stage (`9a20082`) | -8% to -13% | +2% to +3% | -4%, -17% | -4% to -6% |
| All that was measured | -3% to -4% | +2% to +5% | -26%, -32% | -0.3% |
| **The accepted work's part of it**, against rebuilds, discarded attempts and waits for lost inputs | -2% to -3% | +6% to +10% | -3%, -6% | -0.3% |
| The same, with missing workers taking a part | -1% to -2% | +7% to +12% | -2%, -5% | -0.3% |

- The last row is slightly better here, but wrong after an outage of the whole fleet, in which no slot idles.
- Undivided stages idle *less* under faults, because second attempts and missing workers take the place of idle slots. So the modeled
  tail stays, as a lower bound, for stages whose plan allows no division. With fetches and barriers counted separately, it is 0.6 tasks.
- The estimate reads nothing about splits, heads or pieces. A divisible stage counts as undivided only if it lasted as long as its mean task.
- Stages without a revocation cannot calibrate the others: under `crash` on 100 machines there are 164 revocations in 45 stages.
- Eight tasks divided among 32 workers still gave -6%. Most of the excess was tails in which attempts fetched, so those are left out.

## Results

The last rule and the 0.6 were fitted to the nights above and those of `BillRatioTest`, which are now between -3.9% and +2.8%. These
runs came afterwards, one each:

| Job | Workers | Error of the ratio | |
| --- | --- | --- | --- |
| HashChain | 100 | -0.5%, -2.0% | simulated, `peak` seed 11 and `crash` seed 12 |
| The same, undivided | 100 | +0.9%, +2.6% | the same |
| Nightly pipeline | 100 | -2.9%, -4.2% | the same |
| Nightly pipeline, `datacenter` | 24 | -1.5%, -0.7% | the same |
| Full size | 40 | -0.3%, -0.1% | the same |
| HashChain, `rows=60000`, 20 stages | 5 | +1.4% | time-scaled |
| 16 shuffles whose `map` sleeps 2.5 ms for each of 24,000 rows | 12 | -3.6%: 0.292 for 0.303. At `9a20082`, -10%: 0.275 for 0.307. | time-scaled |

The real pairs are `spotline run --policy lineage` and `spotline run --trace FILE --time-scale 100`, with `spotline trace crash --seed 7411
--burst-jitter-s 1000`, on one 32-core machine at a load average of 65 to 80. No pair has run on separate machines.

## Stripes

The estimate took all copied bytes for overhead. But a `lineage` run also sends data stripes where they save requests, and reported 1.033
for itself instead of 1.004. Such stripes now count in `relayed_bytes` and are left out.

- Leaving out all data shards that workers report gave -7.3% in the third row below. Those include the shards that are sent again after a loss,
  and in the simulator the parity too. Each file now counts once.
- Checkpoint uploads were not subtracted at all. They now count as half a copy.

Simulated errors of the ratio under `adaptive`, one run each: 12 stages of 25 s on 100 one-core workers, `overlay` network.

| Tasks, and bytes per stage | `lineage` stripes | `crash` seed 1, before | After | No faults, after |
| --- | --- | --- | --- | --- |
| 400, 0.4 GB | yes | -2.9% | -3.0% | -0.1% |
| 400, 4 GB | no | -3.0% | -1.8% | +2.1% |
| 1,600, 4 GB | yes | -1.2% | -3.8% | +0.1% |
| 1,600, 16 GB | no | -6.7% | -8.6% | +9.3% |

The scheduler changed between the two `crash` columns; on the later one, the last row was -11% without the uploads. That row misses the limit
of 5%. Without faults, the estimate ignores the requests that its stripes save. Under `crash`, its fetches take 90 s instead of 13 s, and
the estimate attributes most of that to the accepted work.

## The measured delay

On 100 one-core machines under `crash`, the report gave 0.304 for a true 0.326 (measured). Slot time was 64 s per slot above the failure-free 520 s, and the
copies' CPU time explained 33 s of it. Three other nights, on 100 and 300 machines, had 1.5 to 2.2 times the copies' CPU time as their excess. Steal time
was 36 s per machine against 19 s at the failure-free rate, and no thread's CPU time includes it.

| Option | Why not |
| --- | --- |
| The user CPU time of task threads as the baseline | It omits the delays that a failure-free run has too, and all of a `pipe` command or a sleep. |
| The best observed rate per record | Stages differ in their work per record, and the best stage under `crash` was still 3% slower than a failure-free one. |
| Run-queue time from `/proc` | It omits steal time, and the interrupts that are charged to the task's thread. |
| **Slot time less user CPU time, divided between protection and the job's own traffic by bytes** | Chosen. |

The division by bytes is an assumption. A task that waits for a command or the collector would have that wait attributed to protection, so the result is bounded by
the copies' CPU time, times a factor from 1 to 2.5 that grows with the part of its time that a task computes.

Errors of the ratio, one run each:

| Run | Before | After | |
| --- | --- | --- | --- |
| The four rows of the table above, `crash` seed 1 | -3.0%, -1.8%, -3.8%, -8.6% | -2.6%, -3.2%, -3.1%, -2.3% | simulated |
| Its second and last rows without faults | +2.1%, +9.3% | +1.5%, +9.4% | simulated |
| The seven nights of `BillRatioTest` on 32 workers | -3.9% to +2.8% | -4.6% to +3.1% | simulated |
| HashChain, `rows=280000`, 20 stages | | -4.0%: 0.291 for 0.303 | time-scaled |
| The same with `rows=2400000` and `rounds=4000`, each cluster confined to 8 cores | | **-5.0%**: 0.375 for 0.394 | time-scaled |

The real pairs ran `lineage` without faults beside `adaptive-grid` under `crash` (seed 7411, S = 70), on 8 workers each, at a load average of 20 to 35 on 32 cores.
In the last one, slot time rose from 683 s to 852 s, and the estimate reduced that to 678 s. Its error is in the idle time: fetches and uploads took 10 s per slot
instead of 2.5 s. Dividing that time by bytes too would fix both pairs, but by calculation gives about +8% for the night on 300 machines, so it was not done.

## What remains

- The error is mostly negative: faults lengthen fetches and tails more than in proportion, and replacements compile their code again.
- Protection that does not count as copied bytes stays in the estimate, and lowers the ratio.
- A divisible stage that one key dominates has no modeled tail. Concurrent jobs were not compared with their own failure-free runs.

## Accuracy

The estimate is the slot time of the accepted work, of its verification and of concurrent jobs, plus that work's part of the measured idle time, less the time that
protection took. Any job's rebuilds and discarded attempts, pauses beyond the worker timeout, waits for a recovery, stalls and time without a leader are not part of it. The job pays the same share of it as of the fleet.

Workers measure the time in which a running task's thread did not compute (`task_running_seconds` less `task_user_cpu_seconds`). Protection's part
of it is its part of the job's traffic, where stripes that an unprotected run would send too (`relayed_bytes`) are no protection. The result is at most
2.5 times the measured CPU time of the copies, and at most that time for tasks that mostly wait, as for a `pipe` command.

In 11 simulated nights, the final ratio was between 4.6% below and 3.1% above the ratio to a failure-free run ([method](bill-ratio.md)).
In two nights with stripes on 100 machines, it was 2.5% and 3.2% too high (measured). In two time-scaled nights on one machine, it was 4.0% and 5.0% too low. Without faults, it was 9% too high for a simulated chain whose workers each write 6 MB/s.

Against measured failure-free runs of jobs of 15 to 60 s, on 1 to 4 workers on one machine, the error was between −5% and +12% (one run each, unless stated):

| Fault | Error |
| --- | --- |
| None (7 runs) | −1% to +7% |
| A store outage of 45 s; 30 s below `--min-workers`; 30 s without a leader | +5%; +3%; 0% |
| A pause of a worker; the loss of the leader and a worker; rebuilds after 2 of 3 workers are replaced | +5%; +5%; +3% |
| Losses that are not replaced: 3 of 4 workers; 2 of 3, with fewer records than slots | +8% and +12% (2 runs); +4% |
| A replacement: with verification; behind another job; before the revocation | +1%; −4%; +4% |
| The fleet doubles | −5% |

The ratio is too high after unreplaced losses if a divisible stage reads files with fewer records than the fleet had slots.
