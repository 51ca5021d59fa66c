# Copies, repair and checkpoints

All figures are simulated: the full-size night in the `split` profile, as overhead over the failure-free run, unless stated
otherwise. Tuning used seeds 1 to 32, with constructed statistics equal to five earlier nights of the same profile. Variants were
built by overriding constants or a few lines of the scheduler, and were not committed. A night that exceeded the time allowed for
its simulation is left out, which flatters the slower variants; `n` says how many remain.

## Problem

The design's coarse model has three copies with repair at 1.14x on `crash`. The real scheduler, with 600 GB disks, 5 s of
detection and a failover in the middle of the burst, gave **1.41x** for `copies-3` (n = 6, 1.19 to 1.55). The timeline showed
why. A burst outruns repair, so every stage since the last checkpoint loses about a tenth of its partitions. Checkpoints are 10 to
20 stages apart, each level of the rebuild takes 40 to 80 s, and the first level waits for a restore at 2 GB/s.

## Copy counts

A chain of rebuilds ends at the first stage without a hole, and one copy of one stage costs 0.03% of the job. So the count is
chosen per stage, from a recursion for the expected delay, and the limit of 3 extra copies was lifted.

| Largest count | `crash` mean | worst | n | `peak` mean | `calm` copies |
| --- | --- | --- | --- | --- | --- |
| fixed 3 | 1.413 | 1.552 | 6 | 1.074 | 380 TB |
| 4 | 1.326 | 1.504 | 5 | 1.086 | 134 TB |
| 6 | 1.200 | 1.424 | 8 | | |
| 8 | 1.118 | 1.159 | 8 | 1.067 | 207 TB |
| 12 | 1.127 | 1.182 | 7 | 1.055 | 232 TB |
| 8, final weights | 1.127 | 1.167 | 17 | | |
| **10, final weights** | 1.118 | 1.146 | 30 | 1.061 | 127 TB |

The first version let one stage take 30% of the disks and charged a burst's waiting time at the full fleet's cost. It chose 12
copies for almost every stage of one night (1,324 TB, 1.244x), because eviction had marked the earlier ones as unprotected
(scheduler.md).

## Placement

| Placement | Policy and trace | mean | n |
| --- | --- | --- | --- |
| **Groups of k** | adaptive (up to 8), `crash` | 1.118 | 8 |
| Spread over the fleet | the same | 1.359 | 5 |
| Spread only for counts above 3 | the same | 1.380 | 3 |
| Spread only for repairs of older stages | the same | 1.170 | 8 |
| Groups | `copies-2`, `steady` | 1.056 | 3 |
| Spread | the same | 1.069 | 3 |
| Groups | `copies-3`, `crash` | 1.413 | 6 |
| Spread | the same | 1.343 | 4 |

Wrong guess: after the first round, where the two spread nights that finished with up to 12 copies looked good (1.096, 1.114),
spreading seemed to win through faster repair. The other five had not finished because they were bad. With three copies every
stage has holes either way, and then faster repair does help.

## Repair order

| Order | adaptive (up to 8), `crash` | n | `copies-3`, `crash` | n |
| --- | --- | --- | --- | --- |
| **Fewest copies first, stages in use three ranks ahead** | 1.118 | 8 | 1.413 | 6 |
| Fewest copies first | 1.125 | 7 | 1.385 | 6 |
| Newest stage first | 1.138 | 7 | 1.576 | 5 |
| Oldest stage first | 1.143 | 7 | 1.418 | 2 |

The differences between the first two are within the noise of these sample sizes.

## Erasure codes

A d-of-n code was emulated as n copies of 1/d the size, lost when the producer and more than n − d holders are gone. That favors
the code: encoding and decoding are free, a read needs one holder, and a repair moves one shard instead of d.

| Protection on every stage | Extra bytes | `crash` (4 seeds) | `steady` (3 seeds) |
| --- | --- | --- | --- |
| 2 of 4 | 1.5x | | 1.055 |
| 2 of 6 | 2.5x | 1.192 | |
| 3 of 9 | 2.7x | 1.184 | |
| `copies-2` | 1x | | 1.056 |
| `copies-3` (6 seeds on `crash`) | 2x | 1.413 | 1.068 |
| adaptive copies (8 seeds on `crash`) | | 1.118 | 1.060 |

Codes beat three copies in a burst, and lose to uneven copy counts even with these advantages. Not built. A wide code on the
highly copied stages alone is untried; it could save at most their 2-3% of CPU.

## Pushing blocks to reducers as the second copy

The attraction is that the copy is free, since the reducer would fetch those bytes anyway. But such a copy is spread over the whole
fleet, so any second loss makes a hole. It was emulated as `copies-2` with spread placement and no CPU cost, again in its favor.

| | `steady` (3 seeds) | `peak` (4 seeds) |
| --- | --- | --- |
| Early push | 1.059 | 1.162 |
| `copies-2` in groups | 1.056 | 1.101 |

Not built. It would also need the reducers' placement before the map stage's size is known.

## Duplicating the tail

A silent loss in a stage's last 30 s delays the whole stage. Idle slots are billed anyway, so they run second attempts of the last
tasks when more than 0.15 losses are expected per task time. `copies-3` on `steady`: 1.101 without, **1.068** with (3 seeds each).

## Rebuilding ahead of need, and splitting a rebuild

A partition that any future stage will read is rebuilt at once, and the upper levels of a rebuild fetch ahead. Neither was measured
by itself. Rebuilding holes in stages behind the frontier was rejected without a run: it repeats 10-25% of each such stage after a
burst, while a highly copied stage makes them unnecessary. Splitting one rebuild over idle workers was not tried. A task's combiner
and record order depend on its whole input range, so the parts would not reproduce the recorded digest.

## Small fleets

The profile of a real `large` run (24 one-core workers, 27 s, time scale 340, 2.5 s to start and warm a worker) exposed that the
model underrated losses when stages are uneven. A grid of 108 settings over 12 seeds each was flat: the mean over `calm`, `steady`,
`peak` and `crash` ranged from 1.334 to 1.383, against 1.367 for `copies-2` and 1.385 for `copies-3`.

| Setting | Effect on that mean (estimated from the grid) |
| --- | --- |
| Burst exposure 2, **4**, 8 times the time in use | about 1.370, 1.358, 1.348; higher values cost `calm` |
| Level time from the mean task, or **the slowest** | about −0.008 |
| Exposure to single losses 1, 2, 4; repair gain 1, **4**, 16 | none visible |
| **Time in use at least the stage's age** (10 seeds, later code) | 1.293 to 1.262, mostly on `peak`; twice the age gave 1.291, so this may be noise |

The policy did not know how long later stages would take. It gave `unique_pairs`, which stays in use for a third of the job, 2
copies, and the short-lived `hits` 5. The statistics now keep the stage end times of the last run. Wrong guess: that this would
lower the overhead. The mean stayed at 1.246 against 1.248 (16 seeds, later code). It was kept because the job's end is now
foreseen, which cut wasted uploads from 0.32 to 0.05 GB per night.

The prior of one burst per job first faded as 1 ÷ (1 + jobs) through the observed time alone, which left 207 TB of copies on `calm`
after five nights. Letting its weight fade too gave 127 TB, and costs on `crash` after calm nights: 1.168 (3 seeds) became 1.230
(4 other seeds).

Worker age and price are not used. Neither was tried.

## A checkpoint that started a cascade

One of 120 `crash` nights (`shared`, seed 1013) did not finish simulating. Its burst left a few holes in a stage whose checkpoint was
pending. The upload demanded them, and the stages behind had rightly been left unrepaired, so the rebuild went back to the input and
took the fleet for 50 simulated minutes, although the job needed none of it. Such a checkpoint is now suspended unless its inputs
are intact.

The same night showed the first stage being checkpointed for an hour, though restoring it takes as long as reading the input again.
A checkpoint now has to protect 1.2 times its upload time.

## The first runs on real processes

Measured, time-scaled (S = 425); [small-fleets.md](small-fleets.md) continues this. The targets are 1.05x on `calm` and 1.15x on `steady` and `peak`;
the runs gave 1.24x to 1.38x, 1.58x and 2.69x. The cold history nights took 38.2 s (`calm`, 48 GB copied), 37.4 s (`steady`) and
66.8 s (`peak`, 102 GB).

Recomputation explains little: 2.5 to 5.9 of the 120 to 300 extra worker-seconds on `calm` and `steady`. The `calm` nights put the
cost of a copy at 6 to 10 worker-seconds per GB, revocations included, where the policy assumes 2. So it probably makes far too many,
and the simulator, given 1.5, is too optimistic. Fresh page cache on ext4 is the likely cause, since the same job is much faster on
tmpfs; this was not profiled.

The run after the `peak` night, the first with the `crash` trace, ended without a report, and its log was not kept. Each worker then
took 80% of the shared disk's free space (77 GB) as its own budget, and `peak` had already copied 90 to 102 GB, so a full disk is the
suspect. Local clusters now divide the disk. Whether that was the cause is not confirmed.

Next: let workers measure the cost of a copy, put the disks on tmpfs or on 24 machines so that a larger input brings S toward 60, and
calibrate the simulator from those runs.

One later `crash` run with the divided disk (seed 1, no history, S = 425, beside a build) completed with the right digests: 96.3 s,
2,135 billed worker-seconds (about 4.1x), 78 revocations and 122 GB of copies.
