# Frequent join keys

## Problem

One task handled all rows of a key. With half of 100M rows on one key, that task took 8.5 s of a 13.4 s job, while 23 slots idled.
Whatever divides the key changes partition boundaries, so it must depend only on the data.

## Options

| option | result |
| --- | --- |
| Find frequent keys by sampling, and salt them | Not built. The sample needs the input stored first, as the sort does, which every join would pay for. |
| Let the leader see the size of every bucket | Not built. That is O(maps × reducers). |
| Use the stored sizes in a partition's index | Rejected. They depend on compression, and on spill points through block headers. |
| **Report each partition's heavy buckets by raw size** | Kept. At most 64 buckets with at least 4 times the mean and 4 KiB. |

A peer copy can be the first report of a partition that a new leader sees, so verifying a file derives the same list from its block
headers. The sums are part of the stage's completion record, and the divided ranges part of the consumer's layout.

A range is divided by left partition, and every part reads the whole right range. A part gets at least as many left bytes as the
right side's heavy buckets hold, so repeated reads of those never exceed the left bytes. A key that is frequent on both sides
therefore stays in one task. Dividing the right side of an inner join was left out: it would make the order of a key's results
depend on the data's size ([added later](join-plans.md#a-frequent-right-key)). A left side with `orderValuesBy` is not divided either.

## Measurements

Measured on the quiet 32-vCPU machine, tmpfs, 8 × 3, alternating, each on a new cluster. The input is that of `skewed-join` at 100M
rows and seed 11, with the key of every second row set to 0. All six outputs were identical.

| commit | wall, seconds | join tasks | longest join task, seconds |
| --- | --- | --- | --- |
| 10750e9, before | 23.7, 13.4, 13.7 | 259 | 14.9, 8.5, 8.9 |
| 9c6e539, after | 4.8, 4.5, 4.3 | 364 | 0.61, 0.56, 0.52 |

The suite's own Zipf distribution has 2.4% of the rows on its top key. At 25M rows it gains 5 tasks beyond 129, and one run on a
loaded machine showed no gain. The nightly pipeline has no shuffled join of this kind.
