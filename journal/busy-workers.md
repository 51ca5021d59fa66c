# Workers that are busy with traffic

Simulated figures use `--network overlay --copy-cpu 30 --fetch-cpu 27 --cold-start 3s --burst-jitter-s 1000` and seeds from 1, and are mean wall seconds. A night of the
data-bound pipeline varies by 25 s, one of the weighted pipeline by 10 s under `crash` and by 3 s under `steady`. Compare only figures in one table.

## Problem

After the [changes to tails](tails.md), the data-bound pipeline took 340 s instead of 282 s on 100 machines. On 484 machines under `crash` (dd175781, seed 30001),
the weighted pipeline had 77 s of tails, against 16 s without faults. In its late stages, extracts of some 100 KB took 3 to 8 s to arrive.

The first guesses were lost packets and a storm of forwarded requests. The machines' counters showed something else: the worker that held the extracts was *receiving*
40 to 80 MB/s for 6 to 10 s, and its task had 10% to 20% of the core. About ten workers were in that state at any moment. Outside the bursts, one of them was the holder
or the reader in 81% of the requests that took 0.5 s or more.

## Refills

A lost relay's cell went to the worker of its column with the fewest cells of that stage. In every stage that is the youngest worker. It thus got about 24 cells
and 300 MB at once, from hundreds of holders, through one server thread, while it was still compiling. A push has no admission at its receiver.

| Option | Verdict |
| --- | --- |
| The receiver admits a few pushes at a time | Not built. It needs a round trip per request, and the hundreds of handshakes remain. |
| The leader bounds the bytes in flight per relay | Not built. A refill would take 20 s instead of 8 s, which leaves more shards missing at a burst, and split orders encode a file several times. |
| A lower priority for task threads | Not built. Commands inherit it, and other programs on the machine would then displace them. |
| **Each cell goes to the worker with the shortest refill backlog** | The same bytes reach about 20 workers, so the repair is faster too. |

| Weighted, 400 workers, 3 seeds | Before | After | Tails before | Tails after |
| --- | --- | --- | --- | --- |
| `steady` | 358, 356, 357 | 348, 341, 343 | 46 | 32 |
| `crash` | 423, 432, 435 | 403, 421, 427 | 48 | 39 |

## Splits

A slowed attempt reported a long remaining time, and the leader took that for work. So a task of 0.5 s seemed worth moving, its parts were nearly empty, and their extracts slowed
the worker further. Some parts landed on other busy workers, which looked idle, and were split again. One simulated task had 1,089 attempts.

| Data-bound pipeline, `peak`, 4 seeds | Wall | Fetch | Most attempts of a task, mean |
| --- | --- | --- | --- |
| dd175781 | 349 | 61 | 838 |
| Without the backups of new JVMs | 363 | 61 | 1,098 |
| Without any split | 316 | 44 | 10 |
| Splits by work, first version | 316 | 38 | 25 |

**An attempt now measures its speed on a clock that stops in the kernel's run queue** (`/proc/thread-self/schedstat`). Its forecast is that work divided by its share of a CPU so far. Only the work decides
whether a task is worth dividing, and how small a part may be.

| Alternative | Why not |
| --- | --- |
| The thread's CPU time | A function that sleeps, or waits for a command or a service, would never be divided. |
| A backoff after nearly empty parts | Zooming in on a few expensive records gives nearly empty parts too. |
| A second estimate from the last interval (the first version) | One short stall gave a forecast of 16 s, and the next report came 4 s later. The tails of 400 workers grew from 41 to 50 s. |

The run queue shows neither a hypervisor's steal nor interpreted code, so a new JVM still overstates its work.

### Did the data-bound pipeline regress?

Probably, by less than the measured 58 s. Each commit ran its own simulator, without `--cold-start`:

| Build | Six seeds | Mean |
| --- | --- | --- |
| 82e39c56 | 276, 338, 294, 306, 347, 283 | 307 |
| dd175781 | 331, 307, 347, 292, 353, 310 | 323 |
| The same with ordinals instead of offsets | 316, 326, 349, 290, 353, 328 | 327 |
| dd175781 with splits by work | 297, 314, 308, 283, 308, 328 | 306 |

Each mean has a standard error of about 10 s. Neither offsets nor backups explain the difference. Needless splits cost as much as it, but existed in both commits; the
[protection model](protection-model.md) changed between them too.

Real processes could not decide it. With 16 emulated workers, 4 million pairs, links of 50 MB/s and S = 200, at a load average of 100 to 170, one seed took 44 s at 82e39c56, 49 s at dd175781 and 50 s
with the new rule, with 17, 28 and 14 splits. Another took 38 s and 46 s on the first two. The outputs were equal.

In the simulator, scheduling alone does not reach 220 s. The night without faults takes 147 s, rebuilds after the burst and the waits for them about 85 s, and the CPU time of copies most of the rest.

## The end of a stage

| Weighted, 484 workers, `steady`, with spread refills | Seeds | Wall | Tails | Verdict |
| --- | --- | --- | --- | --- |
| None of these | 6 | 359.4 | 35.4 | |
| **A duplicate of an attempt that mostly waits for a CPU** | 6 | 355.9 | 31.6 | Kept. On a later build, 349.4 against 351.2 s. |
| Also, new JVMs aim to end 2 s early and get no late range | 6 | 354.9 | 30.6 | Within the noise |
| Also, parts of at least √(remaining time × 20 ms) | 6 | 354.0 | 29.4 | Within the noise |

That duplicate cost the data-bound pipeline 5 to 8 s, so only a task that is worth dividing gets one.

## A stage without a grid

Without faults, stage 12 waited 10.6 s for its first inputs on 484 machines, with every core saturated by 1,000 packets per second. Its input, stage 5, has one narrow and one shuffle reader,
and the policy striped a stage only if its readers were all of one kind. So each worker opened and accepted 483 connections. Under `crash` that stage had three whole copies, and both bursts lost it.
The simulator's profile was older than the narrow reader, and hid this. With a grid, the simulated fetches of the job fall from 16.9 to 9.4 s without faults.

## On machines

Measured and time-scaled, one run each, with the other changes of this release, so none is a gain by itself.

| Run | Wall | Fetch | Tails | Of which fetching |
| --- | --- | --- | --- | --- |
| Weighted, 484 workers, `crash`, dd175781 | 570 s | 72 | 77 | 37 |
| The same night at d23f8390 | 475 s | 42 | 69 | 18 |
| 144 GB, 100 workers, `peak`, c4d7de55 | 340 s | 67 | 64 | 28 |
| Another seed at 35a798fa | 246 s | 42 | 25 | |

## Late attempts

In the night of 475 s, one slow machine held stage 12 for 14 s and stage 20 for 9 s, and one stalled fetch held stage 4 for 6 s. The attempts on that machine were always about to end. They were split
every few seconds or more often, which counted as relief and would have cancelled a duplicate. The timeout of a straggler was 18 s or more.

**Once at most an eighth of the slots have had work for as long as a repetition takes, an attempt gets a duplicate** (`TailRule`). The duplicate is split, and the original continues beside its parts.
The reverted [takeover](tails.md#open) cancelled the original instead, which can lose a long record that is nearly done.

| Evidence | Result |
| --- | --- |
| The traces of both nights on 484 machines, if each such period had ended after 2 s | 20 and 25 s less (computed); nothing without faults |
| Simulated `steady` on 484 workers, 3 seeds, without and with the rule | 351.7 and 349.5 s |
| The same with `--speed-ratio 5` | 374.8 and 375.7 s |
| The same with 6 slow workers and 3 with broken links | 356.0 and 356.1 s |

So the simulator shows no gain. It quarantines its slow machines at once, and has few tails above 3 s. The rule rests on the measured traces, and one [run on 400 machines](where-the-time-goes.md) with it still had tails of up to 6 s.

## Not built

These figures are from the 484 machines without faults, 316 s in all.

| Idea | Bound of its gain |
| --- | --- |
| Parse input while it arrives | The first stage takes 14.7 s, and its bytes need 12.5 s at the cap. Nothing else can run before it ends. |
| Start consumers on finished runs, or [prefetch](prefetch.md) them | A stage's first fetch takes 0.1 to 1.3 s, and keeps the only core busy. All barriers together take 1 s. |
| Finish one fetch of a worker before the next | Nothing on one core, for the same reason. On 8 cores, up to 60% of 11 s (computed), but a worker's requests would no longer share packets. |
| Fill tails with whole tasks of side stages | Only stage 13 is free for that, and lasts for three waves. They would hide about 5 s more than now, and its input of 10 GB would need about 4 s of repairs (computed). |
| The same with tasks that are suspended for urgent ones | About 12 s (computed). A suspended task keeps its memory, and any lock of job code that the urgent one may need. |
