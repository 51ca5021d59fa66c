# The shuffle's data path

## Problem

At scale `large` the nightly pipeline writes 555 million rows and 24.5 GiB in 62 stages (measured). The aim was 20 to 30 ns per
small row on each side of a shuffle, with bytes that do not depend on the memory budget.

## Design

| choice | reason | alternative, not built |
| --- | --- | --- |
| One stable sort under all keyed operators | Its order is total, so an external merge gives the same order as memory. | A hash join avoids sorting the large side, but its fallback on disk must reproduce its order. |
| Sort a few buckets at a time | A bucket is a range of the sort order, so nothing is merged, and 128 KiB to a few MiB stay in cache. | One sort per task. |
| Two radix passes over longs that pack a prefix and an offset | The offset makes the sort stable. Full comparisons run only on ties with different keys. | A comparison sort. |
| A long key is omitted if it equals one of the value's first three words | A row of two longs takes 17 bytes instead of 25 (measured: 122 million hits, 1,979 MiB). The check needs no knowledge of the key function. | Calling the key function again after the shuffle, which decodes every row twice. |
| The combiner's limits are constants, and its bypass depends on the records | Floating-point sums must not depend on the budget. | A table sized by the budget. |
| Keys equal to a range boundary are spread by map task index | One frequent sort key uses many tasks, and the sort stays stable. | One task per key. |

## Measurements

All figures are measured, on a 32-vCPU AMD EPYC VM that other work kept at a load average of 20 to 100. Identical runs differed by
up to 1.8x, so only runs that were started together are compared. None has been repeated on an idle machine.

The microbenchmark shuffles 16 million rows of two longs, and 1.6 million rows of 177 bytes, through `keyByLong` and `groupByKey` on
one thread. It reports thread CPU time per row, the best of five passes, file writes included. "Limited JIT" is the set of flags
from [jit-warm-up.md](jit-warm-up.md). Each cell has three runs, ascending.

| map side, ns per row | 17-byte rows | 177-byte rows |
| --- | --- | --- |
| Default JIT, direct copy to the bucket's page | 31, 39, 39 | 319, 329, 489 |
| Default JIT, **staged scatter** | 37, 41, 49 | 215, 295, 315 |
| Limited JIT, direct copy | 46, 51, 69 | 259, 266, 340 |
| Limited JIT, **staged scatter** | 31, 33, 49 | 169, 197, 296 |
| Limited JIT, staged scatter with four word moves instead of `arraycopy` | 35, 41, 64 | 224, 282, 346 |

The reduce side took 19 to 51 ns per small row and 80 to 170 ns per large row in all variants. The aim is met only in the best runs.

- **Staged scatter: kept.** Records are copied to a 16 KiB buffer, and a separate loop moves them to their pages. The hypothesis,
  not confirmed with hardware counters: copying bytes that were just encoded fails store forwarding and waits for all earlier
  stores, so each row waited for the previous row's cache miss. It saves about 25% on large rows, and 30% on small rows under the
  limited JIT, but costs about 6 ns per small row under the default JIT. On the whole pipeline at `small`, on one core with the
  limited JIT: 16.8, 16.3 and 14.6 CPU seconds, against 19.0, 15.0 and 16.6.
- **Word moves instead of `arraycopy`: dropped.** The guess was that the call dominates for 17 bytes. Without staging it gave 55, 66
  and 86 ns against 61, 62 and 79; with staging it was slower, as above.
- **One capacity check per `long[]`: kept, gain within the noise.** 317, 347 and 371 ns per large row, against 359, 409 and 450.

## Where the time goes

A profile of `large` on 12 threads in one JVM, before the staged scatter (427 CPU seconds):

| share | code |
| --- | --- |
| 26% | Writing and deleting partition files, in the kernel |
| 16% | Shuffle: scatter 5%, entry parsing and first access to sorted rows 4%, key table 2%, radix sort about 1% |
| 13% | Codecs |
| 13% | The job's functions |
| 10% | Reading, inflating and parsing the input |
| 8% | Operators |
| 6% | Block copies, checksums and digests |

The file writes cost 4 CPU seconds per GB there, but 0.3 in a loop that rewrites 1 GB, and 0.08 when it overwrites existing files.
The likely cause is the VM's first access to fresh pages. Recycling the files of deleted partitions is untried. The final code took
327 CPU seconds on 8 threads with transparent huge pages, a difference that cannot be attributed to one change.

## Prefetching sorted entries: dropped at first

The first access to a sorted entry takes about 5% of task time. Loading the next 64 entries in one loop should overlap those cache
misses. Measured under load, reduce side, three runs each: 43, 50 and 56 ns per 17-byte row against 51, 59 and 59, but 163, 191 and
207 ns per 177-byte row against 160, 188 and 190. Neither difference exceeds the noise.

## Against DuckDB

The aim was 1.2 times DuckDB's speed on three suite jobs, and 1.3 times the speed of 0.1.0 on the nightly pipeline. **Both were missed.**

A profile of `aggregation` put 8 of 38 CPU-seconds in the first access to sorted entries. The experiment above had buckets of 270 KB, which
fit in the L2 cache. These have 2.5 MB, and buckets grow with the input.

Each change by itself, measured as thread CPU-seconds of `LocalRunner` on 4 threads. The variants ran at the same time on a loaded machine,
three jobs each, and each row includes the kept rows above it.

| change | `aggregation`, map | reduce | `skewed-join`, map of sales | join |
| --- | --- | --- | --- | --- |
| Before | 11.5, 8.7, 13.7 | 8.1, 7.9, 7.7 | 9.3, 8.6, 10.1 | 8.6, 10.2, 10.8 |
| **Load the next 96 sorted entries in one loop: kept** | 11.5, 8.1, 10.5 | 5.6, 5.5, 5.9 | 8.5, 8.0, 9.1 | 7.5, 7.6, 9.1 |
| **Find tabs and parse integers by word: kept** | 10.6, 8.0, 9.1 | 6.2, 5.2, 5.7 | 8.9, 7.8, 8.3 | 7.1, 7.6, 8.7 |
| Load each staged record's page before the scatter: dropped | 12.7, 9.4, 14.3 | 5.3, 5.2, 5.0 | 9.5, 8.9, 10.1 | 7.3, 8.0, 10.1 |
| That, and copies of a constant 32 bytes: dropped | 12.4, 9.0, 13.9 | 5.6, 4.9, 5.2 | 8.6, 8.4, 8.7 | 7.6, 8.0, 10.5 |

The prefetch saves 30% of the reduce side. The parser's gain, about 5%, is no larger than the noise. Sort keys are now encoded by run instead
of by byte, which took 1.2 of 83 CPU-seconds; that change was not timed alone.

Measured on clusters, alternating with 0.1.0, in a VM that ran nothing else but had a busy host. Seconds, warm, on 8 × 3:

| job | 0.1.0 | these changes | DuckDB |
| --- | --- | --- | --- |
| `sort` * | 3.98, 5.10, 3.76 | 4.36, 3.30, 3.06 | 4.04, 3.74, 3.24 |
| `aggregation` | 2.45, 2.35, 1.97 | 2.35, 1.95, 1.98 | 1.86, 1.81, 1.61 |
| `skewed-join` | 2.44, 2.35, 2.65 | 2.39, 2.20, 2.20 | 1.77, 1.63, 1.55 |
| `iterative` * | 4.42, 4.70, 4.68 | 4.61, 3.76, 3.79 | |
| `small-files` * | 0.28, 0.28, 0.22 | 0.37, 0.25, 0.22 | |
| `trivial` * | 0.04, 0.04, 0.03 | 0.04, 0.05, 0.05 | |

The rows with * ran with the six compiler threads described below. An earlier series, without them and the key encoding, showed no gain in
wall time: `sort` 3.33, 3.11 and 4.60 against 4.17, 3.38 and 2.98, `aggregation` 1.89, 1.88 and 2.94 against 2.33, 1.92 and 1.81, `skewed-join` 1.86,
1.95 and 2.91 against 2.68, 1.93 and 1.85, and the nightly pipeline on 24 × 1 23.1, 23.4 and 32.6 against 30.7, 23.0 and 24.9. The host delayed
the slowest run on each side. Only the last stage of `sort` gained clearly: 20 to 30 slot-seconds against 27 to 43.

- **Six compiler threads instead of two: dropped.** One run suggested 5%. Three more gave 2.54, 2.10 and 1.74 s for `aggregation` and 2.62, 1.94
  and 2.47 s for `skewed-join`, which is no better than the table.
- **DuckDB's sort depends on its query.** With a tie-breaker from the payload it took 5.4 s on the loaded machine. The comparison sorts by the key alone.
- **The gates of task division are cheap, and stay.** In profiles, `PositionGate` and `OrdinalGate` took 0.1 of 31 CPU-seconds of `aggregation`, or
  1 ns per row, and reading each key's prefix for the gate 0.4. On the nightly pipeline they took 1.5 of 590 together.

What remains is spread thinly. Of `aggregation`'s 31 CPU-seconds, parsing takes 4, encoding and scattering 4, sorting and grouping 5, the functions
and decoding 4, files and sockets 7, and compilation 4, because each job has new classes. The same tasks take 14 CPU-seconds in one JVM on 4
threads, but 35 slot-seconds in the cluster; memory bandwidth, shared physical cores and warm-up are the suspects, and were not separated.
On the nightly pipeline (590 CPU-seconds on the loaded machine), writing and deleting partitions and copies take 164, and compilation 92.

Untried: operator classes cloned per stage, so that escape analysis removes the rows; and publishing a part file in a local directory by a
link, where `sort` now spends about 7 CPU-seconds to verify, copy and delete it.

## Packed blocks, and what did not help

The aims were the same, against 0.2.0, and **both were missed again**. All figures are measured in 32-vCPU VMs that ran nothing else, with seed 7.
Identical runs differed by up to 25% as the host's load changed, and most variants ran once, so differences under 10% are only indications.

Seconds on 8 × 3, for the first three `skewed-join` runs of a new cluster and then three of `aggregation`. *All* has packed blocks, the one-pass
TSV splitter, the bucket splitter and word copies, and each later row changes one thing.

| variant | `skewed-join` | `aggregation` | system CPU-seconds, last runs |
| --- | --- | --- | --- |
| 0.2.0 | 5.12, 2.80, 2.44 | 2.09, 2.00, 1.85 | 9, 7 |
| Commit 1dfecfa, before runs | 5.17, 2.53, 2.40 | 2.14, 2.03, 2.02 | 7, 7 |
| All | 5.01, 2.81, 2.33 | 1.95, 1.79, 1.75 | 4, 3 |
| No packing | 5.17, 2.80, 2.50 | 2.06, 1.87, 1.91 | 7, 6 |
| No bucket splitter | 4.63, 2.65, 2.19 | 1.84, 1.72, 1.68 | 4, 3 |
| No word copies | 4.53, 2.53, 2.18 | 1.74, 1.68, 1.65 | 4, 3 |
| A young generation of 48 MB | 4.82, 2.69, 2.49 | 1.98, 1.86, 1.74 | 4, 3 |

- **Bit packing on loopback: kept, 7%.** A new file's pages cost 0.5 to 2 ns per byte in this VM, and packing 0.5 to 0.8 ns per raw byte. The first
  threshold, a saving of 25%, was wrong: `sort` packed its 100-byte rows to 73% and took 3.56, 3.47 and 3.28 s against 3.12, 2.73 and 2.66 s for 0.2.0, with 15
  more user CPU-seconds and equal system time. The nightly pipeline was neutral (23.2 s against 23.0 s). The threshold is now 50%, which was not timed.
- **Tabs and the line feed in one pass: kept.** On a loaded machine, line splitting took 4.6 instead of 6.5 of 62 CPU-seconds for both jobs.
- **Bucket splitter: dropped, and never committed.** It scattered a 2.5 MB bucket into ranges of 96 KB and sorted each in the L2 cache. That removed the
  prefetch loop's 1.5 CPU-seconds per job, but its two copies cost 3.4.
- **Overlapping word copies for rows of up to 32 bytes: dropped** for the second time.
- **JVM flags: none kept.** Last runs of both jobs, against 2.57 and 1.90 s, and 2.20 and 2.12 s, without flags: `PREFETCHW` at a distance of 512 bytes 2.90 and 1.79;
  `-AOTReplayTraining` 2.42 and 1.64; `-UseTypeProfile` 2.47 and 1.54; six compiler threads 2.02 and 1.61, which deserves a quiet repetition. On the nightly
  pipeline, against 21.0 s: `PREFETCHW` 21.8 s; no replay with C1 thresholds several times higher 24.5 s.
- **A hash join: not built.** Indexing, sorting and grouping take about 5 of `skewed-join`'s 53 CPU-seconds, and probes would replace part of that (an
  estimate of 5% at most). Its output order would also change the positions by which tasks are divided.

The nightly pipeline on 24 × 1 took 21.0 s against 23.2 and 22.5 s for 0.2.0, and on a busy host 28.3 s against 28.4 and 27.1 s. In a profile, `SerialEmitter` took 1.3% of
the task time, activity flags 0.8%, and record copies and input digests nothing measurable.

**A combiner's steps cost `skewed-join` about 6%** (estimated from its stages): each of about 28 steps per task flushes all 1,000 keys, so the join writes 7.9
million rows instead of 0.3 million, and the next stage takes 1.7 slot-seconds instead of 0.15. On a busy host the job took 2.82, 2.44 and 2.60 s against
2.21, 2.24 and 2.20 s for 0.2.0. The size of the input cannot tell this job from one that needs steps, so the rule stays. For keys that never
repeat, a stage with steps now gives up after 1,024 records instead of 4,096; that change was not timed.

The profile is flat: no method has 6%, and a row passes about 15 calls that the JIT cannot inline, at 2 to 5 ns each. Each job also costs every worker
about 1 s of C2 time, because new job classes invalidate the shared operators. Reaching DuckDB probably takes one generated loop per stage.

## More files than the descriptor cache

Every task of a shuffle reads a worker's files in the same order, so the LRU cache of 1,024 descriptors missed every time beyond that count, and each miss
mapped and unmapped the file to read its index. The cache now holds up to 16,384 files and evicts at random, and a miss reads only the trailer.
`OpenFileCacheTest` scans 110 files through 100 entries and requires two thirds of the reads to hit. The join that showed the cliff was not timed again.
