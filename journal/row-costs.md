# Where the time of a row goes

**Problem.** The goals were 1.3 times the speed of 0.2.0 on the nightly pipeline, and 1.2 times DuckDB's on each suite job. **The first was
missed with no gain at all, and the second is met by three jobs of seven.** docs/reference/performance.md has the times. All figures are measured.

## The nightly pipeline is bound by the machine's total CPU time

One run of `large` on 24 × 1 in a quiet 32-vCPU VM took 22.9 s and 678 CPU-seconds, so 30 of the 32 vCPUs were busy. From the kernel's counters
per thread:

| Threads | CPU-seconds |
| --- | ---: |
| Tasks (the workers' total less the next four rows) | 334 |
| C2, C1 | 77, 50 |
| Fetching, serving | 50, 46 |
| Copies, deletions and local reads | 52 |
| Control messages, uploads, garbage collection | 26 |
| Coordinators, store and client | 43 |

The tasks held their slots for 461 s, so for over a quarter of that they were not running. A tenth of their time is in code that C2 has not
compiled yet. Without copies the run takes 19.5 to 21.0 s. A factor of 1.3 needs 160 CPU-seconds less. The changes below save about 20 of them
(estimate), which is within the noise, and no method of a task has more than 15.

Compiler settings only move the cost. CPU-seconds of two workers for 1.6M pairs, all variants at the same time on a loaded machine, one run each:

| Flags | Total | C1 | C2 |
| --- | ---: | ---: | ---: |
| The defaults | 73.1 | 5.5 | 8.2 |
| `C1MaxInlineSize=8` | 73.0 | 4.0 | 8.6 |
| C1 thresholds 4 to 10 times higher | 73.6 | 4.3 | 8.0 |
| C2 thresholds 3 to 5 times higher | 76.1 | 5.5 | 7.1 |
| The same, without replaying the training run | 84.4 | 5.8 | 6.9 |
| Fewer loop optimizations | 73.1 | 5.6 | 7.4 |
| `FreqInlineSize=50 InlineSmallCode=400` | 72.8 | 5.5 | 6.3 |
| `-UseTypeProfile` | 72.5 | 5.5 | 7.0 |

At `large`, `-UseTypeProfile` with `PREFETCHW` took 20.7 s once, with 62 s of C2. It was not adopted, because it would stop the inlining of job code's
interface calls in long jobs too. Reading a same-host worker's files directly, or warming the JIT before a cluster reports ready, would shorten
this benchmark and no real night, so neither was built.

## Changes to the data path

Thread CPU-seconds in `LocalRunner`, with the variants pinned to the same four cores at the same time. The machine's load was 50 to 65, and equal code
differed by up to 15%.

| Change | Measured on | Without | With | Outcome |
| --- | --- | --- | --- | --- |
| The combiner defers 64 values, and loads their slots and accumulators together | `iterative-join` | 68.5 | 57.1 | Kept, for long keys and immutable values |
| A long key's value is encoded in the staging buffer, and its header is written by the scatter | Map stage of `skewed-join` | 9.3 | 10.7 | No gain alone |
| That, with word copies instead of `arraycopy` | The same | 10.7 | 9.6 | Kept |
| Those two, and lines of only integers are parsed in one pass | The same | 12.6, 14.4 | 10.1, 11.9 | Kept |
| Loading each record's page before the scatter | The same | 10.7 | 11.1 | Dropped again |
| An index of the separators of 2 KB of lines | Line splitting in `aggregation` | 2.0 | 2.3 | Dropped |
| Entries with equal headers are indexed by stride | Indexing in `aggregation` | 0.75 | 0.36 | Kept |
| `PREFETCHW` at 512 bytes | `skewed-join` on a quiet cluster, seconds | 1.81 | 1.73 | Dropped: `aggregation` took 1.38 against 1.31 |

Not timed alone: dense arrays for the buckets' free ranges, a lookup table without a list per key, and checksums of fetched blocks without a copy.

**Cloning the operators per stage was not built.** A JVM that had run only `aggregation` took 17.9 CPU-seconds for it, and one whose call sites had
seen three other jobs 16.8, although the first included its warm-up. Rows wait for cache misses more than for calls.

## What remains

- `iterative` spends about 19 of the 27 ms of each round outside its tasks.
- `sort` writes its 4 GB four times: the sampled input, the ranges, the part files and their published copies. A third of its time is in the kernel.
- `skewed-join` and `iterative-join` shuffle rows that DuckDB looks up in shared memory.
