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

## Prefetching sorted entries: dropped

The first access to a sorted entry takes about 5% of task time. Loading the next 64 entries in one loop should overlap those cache
misses. Measured under load, reduce side, three runs each: 43, 50 and 56 ns per 17-byte row against 51, 59 and 59, but 163, 191 and
207 ns per 177-byte row against 160, 188 and 190. Neither difference exceeds the noise.
