# Elastic tasks

In 0.1.0 a task was the unit of scheduling, loss and rebuilding, and its size followed from bytes alone.

## Where a stage's time went

HashChain, 9 stages, `lineage`, on 100 one-core VMs, one run per build on the same machines. The figures are seconds per slot, from
the workers' debug log. A worker fetches for its next task while it computes, so only the first fetch of a stage idles a slot.

| Stage | Tasks | Compute | Fetch, mostly overlapped | Longest task | Wall time, 0.1.0 | Wall time, divided |
| --- | --- | --- | --- | --- | --- | --- |
| 1 (first shuffle) | 318 | 12.5 | 6.3 | 5.4 | 18.9 | 16.5 |
| 2 | 270 | 11.3 | 1.8 | 5.8 | 14.7 | 13.5 |
| 3 | 175 | 11.1 | 0.5 | 8.2 | 15.2 | 12.0 |
| 4 | 193 | 11.3 | 0.6 | 8.2 | 14.7 | 12.0 |
| 5 | 264 | 11.3 | 1.5 | 5.6 | 14.4 | 12.5 |
| 6 | 296 | 11.5 | 1.6 | 5.9 | 14.9 | 12.7 |
| 7 | 285 | 11.3 | 1.6 | 6.2 | 14.9 | 12.5 |
| 8 (capped sink) | 145 | 11.0 | 0.3 | 10.0 | 21.3 | 17.4 |
| Job | | | | | 132.0 | 112.3 |

In stages 3 to 7 of 0.1.0, 3.5 s of 14.8 s were not compute. The barrier, from a stage's last result to the next stage's start, was
under 0.01 s. The first fetch took about 0.3 to 0.6 s (the fetch time ÷ the tasks per slot). The other 3 s were the tail: with 1.7 to 3
tasks per slot, the last wave fills only part of the fleet. The first shuffle also opens 10,000 connections and compiles the code.

## Two designs

[Slices](slices-prototype.md) fix many small units by the data, and group them at run time. Scatter and gather keeps the tasks, and lets
an attempt release the end of its range. I built scatter and gather, with one property of slices:

- The head passes the pieces' records to its own later operators in order. Combiners, samples, indexes and digests therefore see the
  record sequence of an undivided run. No format changed, and 0.1.0's jobs keep their digests without a special case.
- Only the tail of a stage moves, so most bytes cross the network once. The leader has state only for divided tasks.
- The design's stated weakness is that the owner's loss loses everything. Pieces are stored and copied like partitions, and a new
  head reads them, so a long task that moves its work to pieces loses only the current range.

A keyed stage is divided by key hash, and the head writes each released range's input as an extract, so that a helper makes one
request instead of one per holder. Other stages are divided by ordinal, and each attempt scans the task's input.

## What each part gains

Simulated without faults, as wall time ÷ ideal time:

| Job | Without division | With |
| --- | --- | --- |
| HashChain, 100 × 1 | 1.41 | 1.13 |
| HashChain, 800 × 1 | 2.21 | 1.32 |
| Default scenario, 800 × 8 | 1.66 | 1.22 |

[Prefetching](prefetch.md) takes a further 2% from HashChain on 100, and nothing at full size. The [leader's growth](leader-growth.md)
does not affect either reference job. [The local benchmarks](elastic-task-benchmarks.md) have the jobs with little input.

## Mistakes

- **Wrong bytes.** A head that had fetched its pieces ignored the new list after a later split, and lost the records between its new
  end and those pieces. The seeded random divisions missed it, because they never split a head twice. The simulator's schedules and the
  promise checker both found it within minutes: 5 of 42 checker runs had wrong output. The head now reads only pieces that start where
  its range ends, and a test splits a head after its fetch.
- **Early estimates.** An attempt's first reports came while it shared its core with fetches, and put a 5 s task at 40 to 400 s. Most
  of HashChain's tasks were then protected as long ones: 78 of 235 GB of copies were pieces, and a simulated `crash` night took 743 s.
  Protection now waits until the attempt is 0.75 s old, and a rebuild uses the task's known time: 699 s for the same seed.
- **Needless splits.** The same estimates divided short tasks into many parts, and the simulated nightly pipeline took 166.7 s against
  156.6 s without division. Once a stage has results, an attempt's remaining time is now bounded by twice their mean or four times its
  age: 156.9 s. Factors of (1, 4) and (1, 1) gave 156.4 s and 157.4 s, and HashChain took 554 to 555 s with all three.
