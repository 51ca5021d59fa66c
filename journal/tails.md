# Tails

## Problem

On 400 machines, release 0.4.0 left the fleet idle for 19 s in the middle of the weighted pipeline without faults, and for 63 s under `crash`.
These are the last attempts of each long tail in that night's exported trace (measured, time-scaled).

| Stage | Tail | The last attempt | Cause |
| --- | --- | --- | --- |
| 7 | 7.7 s | A whole task on a new JVM computed for 12.5 s, and was never split. Warm tasks of 9 s were not split either. | Ordinals, new JVM |
| 16 | 7.3 s | Tasks on two new JVMs were first split after 8 s, into parts that each fetched the whole input. | Ordinals, new JVM |
| 55 | 6.5 s | A range had been queued for 0.1 s, and was moved to a worker that had just registered. It fetched the broadcast for 5.3 s, and was split after 2.7 s more. | New JVM, ordinals |
| 17 | 5.1 s | A new JVM fetched for 2.2 s and sorted for 3.7 s before its first report, in a stage of 1.1 s per task. It then served extracts to 24 workers. | New JVM |
| 26 | 4.9 s | A range on a new JVM waited 3.6 s for the broadcast and the jar, and was split after 2.9 s more. | New JVM, ordinals |
| 46 | 4.6 s | Three ranges were moved to new JVMs, as in stage 55. | New JVM, ordinals |
| 8 | 4.1 s | The stage of the first burst. New JVMs fetched for up to 8.5 s. | New JVM |
| 12 | 2.7 s | New JVMs fetched for 24 s. The head that waited for 30 s delayed nothing: it had no slot, and its range ran elsewhere to store pieces. | New JVM |
| 38 | 2.6 s | A retry of 3.4 s was not split, because a part had to take three times a fetch of the whole input. | Ordinals |
| 32, 33, 39, 47 | 1.4 to 2.0 s each | Tasks or ranges of 0.2 s took 1 to 3 s on a new JVM. | New JVM |

So there are two causes. The first guesses, heads and barriers, were wrong: a head gathers in 0.1 to 0.5 s, and all barriers together took under 1 s.

## Ordinals

A stage over stored records was divided by ordinal. Its worker first counted the records in a second pass, which gave up after 0.5 s on a new JVM and
was retried at four times the age. Each range then fetched the whole input and decoded it up to its start, so a part had to take about 3 s.

| Option | Simulated on 400 workers without faults, until the last stage | Verdict |
| --- | --- | --- |
| Ordinals with a count (0.4.0) | 329 s | |
| Extrapolate the count from the bytes read so far | 331 s | Built and removed. More splits then read more whole inputs: one holder served twelve copies of a partition while it ran that task. |
| Fetch a range of blocks from the holder | not built | It also helps a lost range, but the holder would have to translate raw offsets, since copies can differ in their blocks. |
| **Byte offsets as positions, and extracts of whole blocks** | 302 s | The size is in the block headers, and nothing is decoded twice. |

A record occupies as many positions as it has bytes. The gate reports that width, so a task of four large records is still cut into single records.
Skipped blocks are decompressed, because later positions depend on their lengths. Jobs of plan version 4 keep ordinals, at which their runs end. Sources, pipes,
unions and sorted inputs keep them too.

## New JVMs

Under `crash`, 400 workers get a replacement every 0.6 s. It is the only idle worker for most of a stage, so it attracts exactly the work that is late.

**A new JVM gets work like any other worker, and an idle older worker races it** (`ColdStartRule`). Keeping it idle would only postpone its warm-up, and a race
needs no estimate of how slow it is. Simulated on 400 workers at the loss rate of `crash` without its bursts (`steady`, S = 39, `--cold-start 3s`), in seconds until the last stage:

| Step | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| 0.4.0's rules | 379 | 381 | |
| Offsets | 380 | 371 | |
| A backup of each attempt that has not reported after 0.2 s | 357 | 361 | |
| A queued range does not move to a new JVM | 356 | 362 | |
| No rule that keeps late workers idle (deleted) | 361 | 354 | |
| Later, with broadcast groups and the other work of this release | 358 | 362 | |
| The backup takes over a range that reports too, and is the one to be split (reverted) | 352 | 357 | 348 |
| The same build with ordinals, no backups and no groups | 390 | 385 | 381 |

One night varies by about 5 s. Offsets alone gain little under faults, because a new JVM then ends the stage instead. The rule against moves shows no gain here, and stays because of
six such moves in the measured tails. Tried without a gain beyond the noise:

| Option | Seeds 1 and 2, against the same build without it |
| --- | --- |
| No range under 3 s for a new JVM | 360 and 365, against 358 and 362 |
| One part per split of a new JVM | 359 and 360, against 361 and 356 |
| At most 8 parts per split | 360 and 345, against 361 and 356. A long task would need many rounds. |
| Judging a task's time by its age instead of its forecast; leasing ranges 200 ms ahead instead of 50 | Tails within 2 s, on 100 workers |
| Parts of 1.5 times their setup instead of 3 | 359 and 362, against 356 and 362 |

## Other shapes and jobs

Simulated wall seconds with `--network overlay --cold-start 3s`, one night per figure. *Before* is the same build with ordinals, no backups and no [broadcast groups](broadcast-groups.md).

| Job | Fleet | Night | Before | After | Tails before | Tails after |
| --- | --- | --- | --- | --- | --- | --- |
| Weighted | 100 × 1 | none | 292 | 290 | 6 | 4 |
| Weighted | 100 × 1 | `crash`, seeds 1 and 2 | 392, 403 | 400, 372 | 22, 24 | 16, 16 |
| Weighted | 800 × 1 | none | 387 | 329 | 59 | 20 |
| Weighted | 800 × 1 | `steady`, S = 39 | 481 | 392 | 107 | 45 |
| Weighted | 48 × 8 | none | 296 | 291 | 11 | 7 |
| Weighted | 48 × 8 | `crash` | 529, 506 | 489, 481 | 59, 29 | 29, 28 |
| Unweighted, 144 GB | 100 × 1 | none | 140 | 139 | 8 | 8 |
| Unweighted, 144 GB | 100 × 1 | `peak` | 319, 329 | 303, 313 | 31, 31 | 18, 25 |
| HashChain | 100 × 1 | `crash` | 737, 718 | 718, 700 | 36, 32 | 24, 18 |

The moment of a burst moves one night by 30 s, which probably explains the one loss.

On the [emulated fleet](weighted-nightly.md) of 100 workers under `crash` (measured, time-scaled, one run each at a load average of 50 to 190), the tails of stages 7, 8, 12, 16, 17,
38, 39, 46 and 55 fell from 23.4 to 9.2 s, with the same output. That build had offsets, backups and groups, and also this release's other changes.

Measured on 2 workers of 8 slots, with one task over stored records whose function sleeps for 64 s in all, old and new side by side:

| Records | Ordinals | Offsets |
| --- | --- | --- |
| 16 of 4 s | 5.7, 6.5, 5.7, 5.5 s | 6.7, 6.4, 6.1, 6.7 s |
| 200,000, of which 1,000 adjacent ones take all the time | 17.3, 19.9, 8.2, 9.5 s | 7.2, 7.7, 7.6, 8.5 s |
| 160, two of them 50,000 times as large as the others | 6.3 s | 6.5 s |
| 16 of 1.2 MB | 10.3 s | 10.6 s |

So a task of few records loses about 0.6 s, probably to its extracts and to the bound on their readers.

## On 400 machines

Measured and time-scaled, one run each, with offsets, backups and groups but without the takeover, and with this release's other changes (3b3989e0). Tails in seconds:

| Stage | 7 | 8 | 12 | 16 | 17 | 26 | 38 | 46 | 55 | The job, with its two ends |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.4.0, `crash` | 7.7 | 4.1 | 2.7 | 7.3 | 5.1 | 4.9 | 2.6 | 4.6 | 6.5 | 85 |
| Now | 2.9 | 1.5 | 2.4 | under 0.9 | 2.5 | 0 | 0.8 | 1.7 | 0.7 | 32 |

Without faults, the job's tails fell from 40 to 19 s, most of that in the last stage. Its fetches stayed at 29 s: one slow holder delayed all readers of stage 4 by 7 s, and three delayed those of stage 12.

## Not built

- **Consumers that start on finished runs.** A narrow consumer could, but its results may be accepted only once its input's digests are replicated. It would hide
  the tails of four stages of this job, about 1 s each. [Prefetching](prefetch.md) across the barrier had gained 2% before.
- **Runs for stages with narrow readers.** Their whole copies follow from having one bucket, not from heads: stage 13 has heads and is striped.
- **Steps for combiners at fixed offsets.** Five stages would lose their heads, but their combiners would flush more often.

## Open

- An attempt on a worker that was busy with traffic was split again and again, up to 918 times in a simulated HashChain night. [busy-workers.md](busy-workers.md) has the fix.
- **The takeover (4baccb11) is reverted.** It gained about 5 s on 400 simulated workers, which is one night's noise. In simulated HashChain nights, without `--cold-start`, it raised the tasks with over
  300 attempts from 1, 1 and 2 to 6, 4 and 6. Tails grew by 7 to 33 s and fetches shrank by 13 to 19 s, for wall times of 768, 777 and 746 s against 738, 777 and 745 s. No real machine has run it.
- A short stage with much data, such as 17, is still divided on early estimates, and its heads then wait 1 to 2 s for pieces.
- A range that is still fetching can lose its slot to a queued task of a less urgent stage, and then waits for that whole task.
- Under faults, a tail and a few short stages can release a [deferred stage](store-scheduling.md) early. A bound of 4% of the job's time instead of 1% gained 7 s on average in six simulated nights.
- A lost range has no extract, so its first attempt fetches the task's whole input.
- With `--cold-start 3s`, a job's own bill ratio was up to 7% too low for indivisible stages (simulated), because it takes the tails of new JVMs for those of a run without faults.
  Counting a replacement's first fetch as absence, and its first tasks' excess over the mean as lost, removed only 1.2 of 7.4 points.
