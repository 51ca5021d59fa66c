# Slices against scatter and gather

## Problem

Two designs separate the unit of determinism from the unit of scheduling. *Scatter and gather* is built
([elastic-tasks.md](elastic-tasks.md)). With *slices*, the data fixes many small slices per stage, and an attempt executes a *run* of
them whose length is chosen at lease time. Slices would change the file format, the layout and the leader's state. Is that worth it?

**No.** Slices are 5% to 6% faster on 800 one-core workers with expensive requests, and within 3% on the other HashChain runs. On the nightly
pipeline they beat scatter and gather, but not undivided tasks. Those figures charge slices nothing for their data or the leader's work.

## Scheduling (simulated)

### Prototype

About 300 lines on commit d622b21, in the production scheduler and the simulator. It had no tests and was not kept.

- A slice is a task and a partition of the scheduler, so lineage, copies, checkpoints and the invariant checks work per slice. A stage has
  16 or 64 slices per slot, and fewer if it has under 0.3 s of work per slot. A slice has the cost per byte of the task that it is part of.
- A run counts as one attempt. It makes one request per input and holder, pays the per-file cost of a copy once, and publishes
  its slices when its last one is computed. First runs are prefetched like tasks.
- Guided self-scheduling: a run gets the fraction *f* of its worker's share of the unstarted slices, with a minimum of 0.25 to 1 s. Shares follow
  each worker's speed, as learned from earlier runs. Lost slices are spread over the fleet in the same way. A run can skip finished slices.
- An idle slot takes half of the unstarted end of the longest run, and fetches it from the holders. A revocation notice ends a run
  after its current slice. There are no speculative duplicates.

The prototype favors slices. The slice count uses the stage's true work, which a real layout would not know. Every stage is divisible,
also within a gzip file. Indexes, weaker combining and the leader's CPU cost nothing. The parameters were tuned per scenario in runs without
faults, whereas scatter and gather has one configuration. Against slices: its rules had minutes of tuning, and its cost model only a
corrected file count and rebuild time.

### Results

The scenarios come from the reports of 0.1.0 on 100 machines, with `--cores 1 --burst-jitter-s 1000` and `--network overlay` unless stated.
HashChain has `--time-scale 13.1 --store-bandwidth 12`, and on 800 workers `--data-scale 8 --store-bandwidth 96`; its ideal time is about 500 s.
The nightly pipeline has `--time-scale 57 --store-bandwidth 547`. Runs without faults use `lineage`. The others use `adaptive` after two nights of
history, and give the mean / worst of seeds 1 to 5. Cells are wall seconds.

| Job, workers | Trace | No division | Scatter and gather | 16 slices per slot | 64 slices per slot | *f* |
| --- | --- | --- | --- | --- | --- | --- |
| HashChain, 100 | none | 691 | 554 | 554 | 547 | 1.03 |
| | `peak` | 794 / 810 | 643 / 667 | 652 / 671 | 628 / 643 | 1.03 |
| | `crash` | 833 / 835 | 688 / 701 | 703 / 717 | 677 / 695 | 1.03 |
| HashChain, 800 | none | 1,109 | 696 | **662** | **652** | 1.04, 1.01 |
| The same, `--network datacenter` | none | 1,003 | 540 | 550 | 536 | 0.8, 0.9 |
| Nightly, 100 | none | 157 | 167 | 156 | 157 | 0.35 |
| | `peak` | 480 / 494 | 529 / 601 | 514 / 557 | 496 / 540 | 0.35 |
| | `crash` | 613 / 628 | 657 / 733 | 630 / 652 | 633 / 641 | 0.35 |

The full-size scenario was not run, because the prototype's rules assume one slot per worker.

What the rules gain by themselves:

| Scenario | Variant | Wall seconds |
| --- | --- | --- |
| HashChain, 100, 64 per slot | *f* = 0.8, equal shares, no takeover | 570 |
| | With the takeover by idle slots | 564 |
| | And shares by speed | 561 |
| | And *f* = 0.5, 0.9, 1 | 579, 555, 544 |
| HashChain, 800, 16 per slot | *f* = 0.5, equal shares | 891 |
| | *f* = 0.9, 1, 1.04, 1.08; the last two with a shorter minimum and no queued run | 792, 714, 662, 675 |
| Nightly, 16 per slot | *f* = 0.25, 0.5, 1 | 158, 156, 168 |
| HashChain, 100, 16 per slot, `peak` and `crash` | *f* = 0.5 (three seeds) | 676, 732 |
| | Each slice is published at once, at no cost | 649, 692 |

Wrong guesses:

- **That shrinking runs would be best.** Each run costs a request per holder, which is 1.6 CPU-seconds on 800 workers, in a stage of 11 s. Slices win there
  only with one run per worker and stage. With *f* = 1 or less they lose to scatter and gather, whose helpers fetch from one owner. The
  nightly pipeline needs the opposite: short runs, so that fetching overlaps computing.
- **That slices would lose less work in a fault.** The fastest run lasts the whole stage, and its file exists only at its end. Shorter runs cost
  more in requests than they save, and even free publication per slice gains under 2%.

## Data (measured)

`LocalRunner` with 16 and 64 times the task counts, on tmpfs, without compression. Buckets follow the task count, up to 32,768, and limit the
consumer's tasks, so some stages grew less. CPU is the tasks' thread time, on a machine with other load. The nightly pipeline has plain
input and one run per row; HashChain (536,000 rows, 5 stages, 500 rounds, the source's tasks unchanged) has three. The sorted outputs were identical for all factors.

| Job | Factor | Tasks | Raw MB | Stored MB | Of those, indexes (computed) | CPU seconds |
| --- | --- | --- | --- | --- | --- | --- |
| Nightly, `large` | 1 | 7,312 | 26,314 | 26,425 | 41 | 165 |
| | 16 | 108,551 | 26,368 | 39,216 | 9,678 | 368 |
| Nightly, 2,000,000 pairs | 1 | 2,542 | 3,292 | 3,329 | 14 | 35 |
| | 16 | 40,357 | 3,305 | 4,910 | 1,178 | 48 |
| | 64 | 141,279 | 3,309 | 17,070 | 13,135 | 114 |
| HashChain | 1 | 1,292 | 646 | 693 | 35 | 5.8, 6.0, 5.7 |
| | 16 | 5,312 | 646 | 811 | 133 | 8.9, 7.0, 8.3 |
| | 64 | 16,576 | 646 | 2,094 | 1,414 | 13.0, 13.2, 13.5 |

`large` was not run with factor 64. HashChain with its source multiplied by 64 too exhausted a heap of 8 GB.

- **Weaker combining is negligible on these jobs**, against the expectation: 0.2% to 0.5% of the raw bytes. The worst large stage,
  `25 novel_mismatches`, grows from 35 to 108 MB. A job that mostly aggregates would lose more; none was measured.
- **A file per slice is too expensive**: 1.5 times the bytes and 2.2 times the CPU on `large`. The layout rule keeps the block from one
  producer to one consumer near 32 KB at every size. Dividing both sides by 16 leaves 128 bytes, and by 64 leaves 8.
- These rows are upper bounds. One index and one block per bucket for a whole run would remove most of the cost, but that is the new format,
  and a slice could then not be copied or verified without rewriting its run's file. HashChain's extra CPU, 1 to 3 µs per row and stage,
  is under 2% at its real 50,000 rounds.

## The leader (extrapolated)

[docs/reference/scale.md](../docs/reference/scale.md) only says that 45 stages of 25,000 partitions fit in 4 GB, which is at most 3.8 KB each. A class histogram of the
simulator with `copies-3` gives a lower bound of about 230 bytes: `Partition` 96, `Task` 48, and the lists. Raft's log and the
metadata are not in it. A location table has 12 bytes per row. For 6,400 slots and 45 stages:

| | Load test | 16 per slot | 64 per slot |
| --- | --- | --- | --- |
| Partitions or slices per stage | 25,000 | 102,400 | 409,600 |
| In the job | 1.1 million | 4.6 million | 18.4 million |
| Heap, lower to upper bound | 0.26 to 4 GB | 1.1 to 16 GB | 4.2 to 66 GB |
| Location tables per stage, to 800 workers | 0.24 GB | 1.0 GB | 3.9 GB |

Both counts exceed `MAX_TASK_COUNT`. With 64 per slot, even the lower bound exceeds the heap, so locations would have to be kept per run, and
only digests per slice.

## Decision

Keep scatter and gather, and build neither slices nor a combination.

- Slices clearly win in one case: a large fleet of one-core workers with expensive requests, by 5% to 6%. The gain disappears on the
  `datacenter` network, or when *f* is 4% too small.
- A combination has little left to gain. One request per pair of workers and stage, plus the bytes, puts the bound for 800 workers near 590 s.
- Scatter and gather is 6% to 10% slower than no division on the nightly pipeline, where the network is the limit. Slices do not beat no
  division there either, so the remedy is to divide less. Without faults, the loss is in short stages: `33 site_pairs` takes 5.2 s instead of 0.7 s.
