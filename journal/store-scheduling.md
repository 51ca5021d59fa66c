# Scheduling the store's cap

## Problem

Without faults, release 0.4.0 took 1.49 times the ideal time for the [weighted pipeline](weighted-nightly.md), and most of the excess was at the job's
two ends. With a tenth of the weight, the emulated fleet shows those ends in three minutes:

```sh
benchmarks/fleet/run_local_fleet.py --scratch DIR --results-directory DIR --run name=ends,policy=lineage,wait_us=60
```

The store's request log confirmed both earlier guesses, and showed a third cause:

- The last stage sent **242 MB in 202 PUTs for 51.5 MB** in 43 parts.
- The 100 downloads of the jar ended after 17.5 s.
- Cancelled duplicates of source tasks read another 165 MB, for 398 MB of input.

## Each change's gain

Measured and time-scaled on 100 emulated workers, one run each, at load averages of 70 to 120 on 32 cores. The caps need 12.8 s for the input and 16.5 s for the last stage.

| Build | Smallest source stage | First stage | Last stage | Its PUTs | Jar GETs | Job |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 20.0 s | 24.3 s | 93.3 s | 202 | 100 | 176 s |
| No duplicates or repetitions; the jar from peers | 5.3 s | 14.8 s | 19.1 s | 43 | 1 | 96 s |
| Also one cap for both shards (test bed) | 5.5 s | 17.4 s | 17.0 s | 43 | 1 | 95 s |

The second row has two changes. The last stage's 74 s are due to the first alone, and the smallest stage's 15 s to the jar alone. The first stage's 9.5 s are due to both.

Simulated on 100 workers. The simulator has neither the jar nor repeated requests. `crash` is the mean of seeds 9101 to 9106.

| Build | No faults | `crash` | Copied under `crash` |
| --- | --- | --- | --- |
| Before | 316.0 s | | |
| No duplicates, and uploads without slots | 306.7 s | | |
| Also sinks first | 306.7 s | 394.6 s | 101 GB |
| Also deferred stages | 295.7 s | 385.2 s | 106 GB |

On 100 real machines, the third row of the first table took **303 s, 1.18 times the ideal time**, against 389 s for 0.4.0. That build also had other changes, and no deferral.
Its first stage took 13.5 s instead of 21.3 s, and its last 17.7 s instead of 54.8 s.

With deferral, and other changes of this release, the emulated fleet of 25 workers with 4 slots took 274 s (1.11 times the ideal time) instead of 370 s. Under `crash` with
seed 4242 it took 329 s. There a checkpoint took 4 s of the cap during the last stage, so optional checkpoints now wait for a sink's uploads. Each is one run.

## Duplicates

A task's time excludes its upload and its prefetch, so every wait for the cap looked like straggling.

| Option | Verdict |
| --- | --- |
| Add the wait to the mean task time | The first result is the smallest file, or one that started alone. Requests that share a cap then all end together, much later. |
| Never duplicate an upload | One connection that trickles would hold the job without limit. |
| **Duplicate once no upload has ended for 10 s plus four times what the job's fastest connection needs for all pending bytes** | Chosen. It needs no knowledge of the cap. |

A reader's timeout starts at its stage's latest result, and is at least 30 s before the stage's tail.

An upload no longer counts as load. That broke the stall report for a store that refuses all writes, which `FailureModesIT` found: the old
duplicates had made every worker fail at the same moment.

## Repeated requests

A part of 1 MB fits in the socket buffers, so the client saw no progress for 20 s and sent it again. Smaller buffers would slow every fast upload, and the
receiver's are not ours. A first attempt now waits for as long as its bytes take at 32 KiB/s, but only while its object is absent, so a
[lost reply](bugs/lost-put-reply-blocks-cluster.md) still costs 20 s. The cost: a lost request, or a lost reply to a part of a multipart upload, costs up to 4 minutes.
ListParts could detect the latter, but needs a further permission.

## The jar

It is now a set of side files with one file. That deleted the jar cache, its peer request and two protocol fields. Sending it in the job's start message
would pass 800 copies of a fat jar through the leader. A jar differs from other sets in three ways: it is outside the disk budget, has no write watch, and a worker reads the store
after 5 s without a peer instead of 30 s. A worker whose own store read hangs never asked its peers for those chunks; that is fixed for side files too.

## One cap for all shards

**This changes the test bed, not the engine.** Clients are unchanged, so any release can be measured on it. One shard keeps each cap's schedule, and the
others reserve each quantum of 5 ms there, which is about 200 requests per second and cap. The total is exact by construction, and no clocks are compared.
Redistributing shares periodically would need no request on the data path, but could exceed or waste the cap between updates.

Two shards lost 2 s to fixed shares (see above). For the 17 of the real fleet, the simulator gives 306 s with fixed shares and 290 s with one cap, on a later build.
With the engine of 0.4.0 it had given 30 s. Release 0.4.0 itself, on 25 emulated workers and one cap, wrote the right output. Its last stage still sent 206 MB and took 64 s.

## Deferring stages

The last stage needs the cap for 17 s and the slots for 0.4 s, while 12.5 s of coverage stages had run earlier. Priorities alone gain nothing, because a side stage fills every barrier
of the main path, and is soon used up. So it is withheld.

- The largest output is not known in advance. The estimate keeps sizes from stage to stage, and divides them by 10 at a combiner. It is 8 times too
  high for the fragments, but ranks the outputs correctly. The decision is made once per stage, because a later estimate would release it just before the sink.
- Wrong guess: that only stages whose input stays in use anyway should wait. No stage of this pipeline qualifies. Keeping the input costs 5% more copies.
- The first emulated run wrote for 26 s: deferred tasks of 10 s took the slots while the sink's tasks were fetching. The simulator had not shown that.
- A serial side chain would lose its overlap with the main path. So a stage that is narrower than half of the slots is not deferred, nor one before a command. A long serial
  Java function behind a wide aggregation still starts late.
- With a fast store the rule gains nothing, and the side stages no longer fill short tails. A bound of 4% of the job's time per idle period limits that loss, which has not been measured.
- That bound was 1% at first, also for the tables above. Under faults, a tail and a few short stages exceeded it, and the released stage ran to its end. Simulated with 1% and 4%:
  371, 377 and 369 s against 367, 369 and 354 s on 400 workers under `steady`; 400 and 372 s against 387 and 370 s on 100 under `crash`.

The first stage has no counterpart: the other sources and their consumers are 0.5 s of work, and the second stage needs the whole shuffle.

## More work for idle slots (0.6.0)

On 400 machines under `crash`, the last upload had 1% of tasks in one night and 60% in the next. That was [a fault after a change of leader](bugs/new-leader-releases-deferred-stages.md), and is fixed.
In the second night (c0b59a52, seed 70101, measured), the cores were still idle for 6 s at the end, and for 21 s at eleven barriers, of which the longest took 5, 3 and 3 s.
So other ways to fill them were built, as patches that are not committed. Simulated on 400 workers with the [fitted options](bill-under-crash.md), seeds 1 to 11:

| Design | No faults | `crash`: mean, worst | Bill | Copied |
| --- | --- | --- | --- | --- |
| **As it is: stage 59 waits for the last upload** | 316 s | 425.8, 444 s | 0.349 | 297 GB |
| Nothing is deferred | 330 s | 439.4, 458 s | 0.344 | 291 GB |
| Stage 59 also takes up to 60% of the slots after 1.5 s of idle time | 326 s | 436.4, 456 s | 0.346 | 292 GB |
| Stage 82 is deferred too | 314 s | 427.0, 446 s | 0.351 | 302 GB |
| Stage 13 is deferred too | 316 s | 433.9, 454 s | 0.355 | 324 GB |
| That, and what exceeds two tasks per slot fills barriers after 0.4 s | 318 s | 431.2, 445 s | 0.350 | 321 GB |

The standard error of a mean is 2 to 4 s, but the same seeds move together. Each bill is relative to its own row's run without faults, so **the slower designs have the lower bills.** That is no reason to choose one.

- **The job has too little side work.** Stage 59 does not even fill the upload. A task of 7 s that fills a barrier of 1 s is missing there.
- **Stage 13 has the right size, but keeps 8.5 GB in use** for 200 s more. Their repairs cost more than the idle time.
- Pausing a deferred task for an urgent one was not built: it needs the memory of two tasks per slot, and has no more work to place.
- The sink cannot start earlier, because it is a global sort. It ends 0.8 s after the 18.8 s that the cap needs for it and for the coverage, and the commit takes 0.7 s. The other outputs are written while the store is idle.
- A wrong guess: that the last tasks of stage 13 starve behind deeper stages, and so expose its input to a burst. Ranking them higher changed 1 of 19 nights on 48 × 8 by over 2 s, and none of 11 on 400 × 1.
- Six barriers precede a narrow reader, which could start early. They have about 6 s of the idle time. That needs attempts of a stage whose layout and input digests are not yet replicated, and was not built.

Releasing workers gains nothing in the benchmark, whose fleet the chaos driver controls. With `--autoscale`, the rules below are unchanged.

## Releasing workers

Once only sinks have run for a startup time, the fleet shrinks to their unfinished tasks and one further worker. Only the writers of a part wait for its sink to complete.
For eight parts that take 3,000 s on 40 simulated workers, that bills 36,300 instead of 124,900 worker-seconds, in the same wall time.

It releases nothing if every worker has an upload. Concentrating the uploads on fewer workers was not built. It must be decided before the first lease, when the cap is
unknown: the checkpoints' throughput is only a lower bound, far below what S3 gives 800 writers. At full size, the deferred stages fill 412 of the weighted pipeline's 504 s of writing, so under 1% of its bill is left to gain.

## Open

- Stage 13 is not deferred, so the slots are idle for about 5 s of the last stage.
- Named files are written in their tasks' slots.
- The copies of reused parts start only after the last task.
- Jobs with branches defer no stage.
