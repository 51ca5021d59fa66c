# Where the copied bytes go

All figures are simulated unless stated: `overlay` with `--copy-cpu 30 --fetch-cpu 27 --cold-start 2s --burst-jitter-s 1000`, and mean wall seconds under `crash`.
The tuning runs had a scheduling interval of 15 ms instead of 4 ms, which changed the mean by 1 s. One night on 400 workers varies by 10 s with any change, so smaller differences there are noise.

## Problem

On 400 real workers, the [protection model](protection-model.md) copied 438 GB for 79 GB of partitions, and the report could not say why. On 484 it copied 601 GB, and still lost
four stages in the bursts. Reports now have `copied_bytes_by_cause`.

| GB on 400 workers | Before (3 nights) | After (3 others) | Least, computed |
| --- | --- | --- | --- |
| Stripes, which a run without faults sends too | 62 | 62 | 56 |
| First parity | 13 | 12 | 11 |
| Shards against bursts | 117 | 120 | 75 |
| Whole copies and pieces | 76 | 15 | 12 |
| Repairs of stages in use after single losses | 29 | 32 | 25 |
| The same after bursts | 42 | 30 | 45 |
| Stages that only a rebuild would read, and discarded files | 38 | 9 | 0 |
| All | 376 | 280 | 224 |

After a leader change, the next repair of a shard counts as its first send, so about 25 GB of the first three rows belong to the repairs after bursts.

The last column protects the four stages that are in use for long (30 GB) and 4 GB of small ones. A burst takes a random half, and one lost file of a shuffle costs a rebuild of half of its input.
So all 20 rows must keep 20 shards, which takes 59 each for a probability of 95%. Attrition replaces 0.22% of the stored bytes per second. A burst costs half a decoding and 1.5 times the stage in shards.

**With free background traffic, the night would take 381 s instead of 424 s** on 400 workers, 350 s instead of 380 s on 100, and 183 s instead of 337 s for the data-bound pipeline.
So a background GB costs about twice its CPU time, and even the least traffic gains only about 20 s.

## What was wrong

| Cause | Change | Gain by itself |
| --- | --- | --- |
| **A stage with a narrow and a shuffle reader could get no grid.** Stage 5 has had both since its first reader became local. It is in use for longest, and had three whole copies. The simulator's profile was from 0.4.0, where both were shuffles. | Any shuffle reader allows a grid. The profile is from the current plan. | With the next four rows: 408 to 389 s on 100 workers (5 nights), 437 to 426 s on 400 (3) |
| Repairs were priced over a stage's exposure, which is weighted by the probability of a rebuild. Behind a protected consumer that is 25 times too short. | They are priced over the time for which they run. | No such repairs at all: 382 to 375 s and 81 to 72 GB on 100 workers (10 nights) |
| The prior was one burst per forecast job, and the early forecast is a quarter of the truth. Measured: 33 to 57 bursts per hour, and 44 parity shards for a stage that was read for 25 s. | Bursts are assumed to take as many workers as single losses do, and at most one comes per job. A new cluster without losses expects a fifth of a burst per job. | 18 GB of the source's parity |
| A code for narrow readers was charged for stalls of relays, which they do not read. One stage got ten copies instead. | No such charge | 26 GB fewer copies, 12 GB more shards, no time |
| A side consumer was expected to run when the main chain reaches its depth, so its input seemed to be in use until the job's end. | The wait is the consumer's chain of incomplete inputs, or the job's rest if it is deferred. | Not isolated |
| A running stage got its parity in one batch at its end, so a burst took half of its results. | Batches at Young's interval for their requests | 388 to 384 s on 100 workers (10 nights); nothing on 400 (6) |
| A run ended every 3 s, and takes a request per shard. | Young's interval, about 6 s there | A third fewer files; 422 against 423 s |
| After a burst, each worker decoded two files at a time, of the newest stage first. The fleet was idle for 12 s, and for 17 s on real machines. | Up to 12 that tasks wait for, first | That wait falls to about 5 s in the examined night; within noise over 4 |
| A row has the same relays in all stages, so their codes fail in the same burst. The model took those failures for independent. In one night, 30 lost files of two stages caused 73 s of rebuilds. | Given the failure of a code, each weaker code of an input fails too. | Worst of 16 nights on 100 workers: 525 to 460 s; mean 415 to 411 s; the same bytes (a) |
| Narrow readers learned of a decoded file's holder after 5 ms per reader, or 2.4 s on 484 workers. | At once | By reading; not isolated |

(a) With `--copy-cpu 48 --fetch-cpu 44 --request-cpu 3ms --connection-cpu 20ms --burst-jitter-s 2500`, of which the workers report half, as on real machines.

**The forecast** took a stage behind a narrow input for a quarter of one behind a shuffle. That holds for the engine's part of the time, but not for the job's functions. The time beyond 40 ns per shuffled byte
now counts in full. On 100 workers, the forecast after a tenth, a fifth, a third and half of the job is 0.43, 0.73, 0.96 and 1.35 of the wall time; it was 0.35, 0.65, 0.86 and 1.25.
**That is no fix.** The source's functions are light and say nothing of the later ones, and after a burst the forecast extrapolates its delay. The policy now depends on it less.

Two light samples caused the low start: the source, and a narrow stage with a tenth of the data. Each counted as much as a stage of 20 s. A stage with under a third of the largest one's data now counts in proportion,
as a sample and in the forecast. A source counts only as far as its functions are as expensive as the later ones.

| Forecast ÷ wall time after each tenth (`calm`, 2 nights) | Before | After |
| --- | --- | --- |
| Weighted, 100 workers | 0.41, 0.67, 0.93, 1.07, 1.32, 1.00, 1.12, 1.07, 1.02 | 0.72, 0.93, 1.18, 1.32, 1.26, 0.99, 1.11, 1.02, 0.98 |
| Weighted, 40 × 8 at the full night's size per worker | 0.44 to 1.41 | 0.77 to 1.30 |
| Data-bound | 0.84 to 1.32 | 0.85 to 1.21 |
| HashChain, whose stages differ in size but not in time | 0.86, 0.93, 0.96, 0.97 | 0.86, 0.93, 0.87, 0.97 |

The first tenth was 0.55 with either weight of the samples alone. Without the proportion in the forecast, its middle rose to 1.48. Discounting every source made the fleet controller's bill 1% to 2% higher under `shortage`,
because the low start had offset the slow stages of a small fleet. The upload of a large output is still not forecast, which keeps the plain pipeline at full size at 0.45 for a third of its time.

`PiecePolicy` and `StoreCopyPolicy` now take their hazards, prices and budget from the job's `CostModel`, `LossModel` and `StoreBudget`.

## Result

The rows marked * also include the changes to [tails](tails.md). Only seeds 41 to 44 were not used for tuning. A bill is relative to the current engine's run without faults.

| Job, workers | Nights | Before: mean, worst, copied | After | Bill after |
| --- | --- | --- | --- | --- |
| Weighted, 484, **measured**, seed 30001, before the two intervals * | 1 | 570 s, 601 GB | 475 s, 385 GB | 0.388 |
| Weighted, 100 | 5 | 408, 441 s, 88 GB | 385, 390 s, 71 GB | 0.33, at the limit |
| Weighted, 400, seeds 41 to 43 * | 3 | 442, 445 s, 354 GB | 400, 406 s, 280 GB | 0.334 |
| Weighted, 800, seeds 41 to 43 * | 3 | not rerun | 420, 426 s, 534 GB | 0.340 |
| Weighted, 48 × 8 | 3 | 378, 384 s, 298 GB | 378, 380 s, 257 GB | |
| Weighted, full size, seeds 41 to 44 * | 4 | not rerun | 2.68, 2.70 h, 167 TB | 0.295 |
| HashChain, 100 | 5 | 765, 790 s, 185 GB | 750, 768 s, 184 GB | |
| Data-bound, 100, `peak` * | 4 | 336, 369 s, 287 GB | 316, 349 s, 270 GB | |
| The same, **measured**, another seed * | 1 | 340 s, 408 GB | 246 s, 267 GB | |

Without faults, the simulated weighted pipeline takes 300, 311 and 320 s on 100, 400 and 800 workers. The measured weighted night rebuilt almost nothing, and lost 69 s in tails and 42 s in fetches.

## Designs that lost

| Design | Result |
| --- | --- |
| Fixed plans, chosen with knowledge of the trace, on 100 workers (10 nights) | The best took 377 s and 66 GB, against 375 s and 72 GB for the model without repairs of retained stages. Without parity for stage 8: 393 to 396 s. **The optimum is flat.** |
| Half and a quarter of the weight of bursts (a) | 406 and 412 s against 415 s, with worst nights of 467, 490 and 525 s and 5% and 9% fewer bytes. Within noise, so the weight stays. |
| Lazy repair of parity | Computed. Starting with more shards costs e^(λt) where repairs cost 1 + λt. It saves only the decodings, a quarter of a repair. The model already lowers the target near a stage's end. |
| Counting the producer's copy, by a code across files | Computed. A quarter of the stripes lose both holders, but the parity itself survives with 1/2, and the margin dominates: 33 instead of 40 shards, and a further hop to combine the files. |
| 100 columns | Computed. 2.2 instead of 3 times the stage, but a decoding takes 100 requests, and a shard has 25 kB. |
| The store as a holder of parity | Computed. A quarter of the parity, or 2.5 s, for an object per file. A checkpoint restores half of a 9 GB stage in 36 s, which is slower than its rebuild. |
| No second hop | Computed. It saves 6 s of bytes, and each of 726 new JVMs would open 800 connections. Measured for stage 5: 10.6 s of fetches instead of 1 s. |
| No parity on JVMs younger than 20 s | 380 against 382 s on 100 workers. The floods moved to the workers that had just turned 20 s. |
| Parity while the fleet is idle in a tail | Not built. At most 5 s, and only if it avoids every worker that the tail depends on. |

## What keeps the data-bound pipeline above 220 s

At 30 s per copied GB, it takes 147 s without faults. Absent workers and new JVMs add 14 s, and one copy of the stages in use 33 s; without that copy, a loss every 2 to 6 s reopens the rebuilds. The burst then
rebuilds 30% to 65% of four stages, which is 40 s of work. That makes 234 s before any wait; the real machines are faster. A notice of 0.5 s drains 10 MB of a worker's 700 MB.

| Plan (6 nights, the code's 2) | Wall time | Copied |
| --- | --- | --- |
| The model's | 317 s | 270 GB |
| Two copies of the five largest stages | 321 s | 293 GB |
| A checkpoint of stage 5 at its completion | 301 s | 254 GB |
| Also one of stage 3 | 291 s | 252 GB |
| 22 parity shards per 10 stripes of stage 5; its repairs took 80 GB | 402 s | 401 GB |

The checkpoints pay because this trace has one burst in 300 s. Without history the model expects one in 600 to 800 s, and I did not fit its prior to the trace.

## Open

- A burst in a stage whose input has only the first parity rebuilds half of that input, however little of the stage remains: about 12 s.
- The parity is restored within 20 s of a burst, also for stages that are obsolete 30 s later (25 GB). Waiting would assume that bursts do not follow each other.
- A completed direct shuffle cannot get a code any more.
- The measured price, 20 to 28 s per GB beside the requests, is half of the 45 s that a received GB added on 484 machines. Connections have no price. A higher price [gains 1 to 2 s](bill-under-crash.md).
- [Useful protection](useful-protection.md) accounts for a measured night, and has the designs that were tried next.
