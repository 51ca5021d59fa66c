# Large lookup tables

**Problem.** The nightly pipeline's tables grow with its input, and every worker loaded all of them: 256 MB at 144 GB, so 53 GB at
30 TB by extrapolation. Small tables must cost no more than before, and the records must be the same at any size.

## Designs

| design | for | against | outcome |
| --- | --- | --- | --- |
| Shuffle the records to the table | Moves each table row once | Changes the records' order and partitions, and with them `sample`, indexes, ties and floating-point sums. A stage would have two readers and two kinds of division. Stage 14 needs up to four unrelated keys per record. Frequent keys skew it. | Not built in the engine |
| Fetch the table's buckets on demand | No new stage or API | Random keys touch every bucket in every task | Not built |
| Request single keys from a remote table | No new stage | A second transport with its own failure handling, and a round trip per dependent lookup | Not built |
| Run the function on an empty table to find its keys | No new API | Misses keys that depend on a result, and functions that require a row throw | Not built |
| **Semi-join: send each task the rows of its declared keys** | The lookup's stage keeps its tasks, order and bytes. A frequent key costs one row per task. | Repeats the operators before the lookup. A row travels once per task that needs it. | Built |

Three conditional stages (table, requests, responses) precede each lookup. When the table completes within the limit, the leader skips
each with one record, in the batch that completes the table, and removes it from the graph that the policy and the estimates see.
Because the bytes are the same, a later release could also choose by fleet size.

A partitioned table has all rows of a key or none, so only an empty result can be wrong, and only then is the key compared with the
declared ones. To spare the broadcast path a second key computation per record, it checks an attempt's first 256 records.

The default limit, 256 MiB per table, keeps the 144 GB run on broadcasts (its tiles are about 160 MB). It is not tuned further.

## Results (measured)

Sizes are encoded bytes from the in-process runner. The lowered limit of 100 KB partitions at `large` the tables that the default would
at 30 TB. All variants have equal digests at each size, and at `large` the expected ones.

| | 1.6M pairs | 16M pairs (`large`) |
| --- | ---: | ---: |
| Broadcast tables per worker, default limit | 2.9 MB | 28.8 MB |
| The same, lowered limit | 20 KB | 2 KB |
| Largest table of one task, stage 14 | 1.27 MB | 11.9 MB |
| The same with `shuffle_candidates` | 0.67 MB | 2.9 MB |
| Largest table of one task, other stages | 0.35 MB | 1.2 MB |
| All partitions: broadcast | 2.63 GB | 26.3 GB |
| Partitioned | 2.85 GB | 31.4 GB |
| Partitioned, with `shuffle_candidates` | 3.07 GB | 30.9 GB |

A task's table follows the task's input, which grows with the square root of the data. Its heap share is capped at an eighth of the
memory budget, and a larger one is a mapped file.

**Stage 14 is the weak case.** Its pairs are in name order, so each task asks for tiles from the whole reference: at `large`, 17,800 of
19,500. The responses take 4.4 GB, and that understates a large input, where no two pairs of a task share a tile. The saturation implies
at least 1.2 tiles per pair, or 30 TB of responses at 30 TB (estimate). `shuffle_candidates` first shuffles the pairs by sample and
tile. That costs 3.1 GB, cuts the responses to 0.7 GB, and spares the requests the repeated co-group (23 CPU seconds against 2.6). It is
an argument of the example, because below the limit the shuffle is a pure cost, and the engine cannot add it without changing the order.
Where a table fits a worker's disk and page cache, raising the limit beats both.

Times at `large` on 12 workers with one core, policy `lineage`, on a machine with a load of 30 to 95 from other work:

| variant | wall time, s | tasks |
| --- | --- | ---: |
| Before this change, files on tmpfs | 30.1, 25.9, 21.0, 18.2 | 7,312 |
| After it, default limit, alternating with those | 23.5, 26.4, 21.4, 20.3 | 7,312 |
| Before, files on disk | 18.2, 16.6, 22.7, 21.7, 25.0 | 7,312 |
| After, alternating with those | 21.2, 18.6, 26.7, 38.8, 47.4 | 7,312 |
| Partitioned, one run | 27.4 | 10,172 |
| Partitioned, with `shuffle_candidates`, one run | 26.3 | 9,999 |

The disk series looked like a regression. Its three worst excesses arose while sink stages ran, outside the tasks' compute time, and they
vanished on tmpfs, so they are probably waits for `fsync` on the shared disk. The noise hides any difference below about 10%.

With a limit of 0, 10 workers, 9 revocations, a pause and 2 leader changes, `large` took 51 s, rebuilt 572 partitions and had the
expected digests.

## A limit that grows with the input

`shuffle_candidates` left the decision to the user, so it was removed. The premise was wrong too: the reference stops growing at 10^9 bases, where
the tiles take about 640 MB, not tens of GB. At 30 TB the fixed limit partitioned that table, and each task then asked for most of it: over 10 TB
of responses, against 0.5 TB for a broadcast to 800 workers (computed).

| Option | Outcome |
| --- | --- |
| Shuffle the records by their first key | Not built: it changes their order. |
| Decide after the request stage, from its size | Not built: that stage repeats the co-group, the job's most expensive operator. |
| **1/500 of the job's sources, from 256 MiB to 4 GiB** | Kept. The leader applies it at submission. Partitioning reads the lookup's input twice, which costs as much as such a broadcast to 1,000 workers. |

The tiles are 1/900 of the input until they stop growing, so stage 14 broadcasts them at every size. A table above half of a task's memory
budget is one mapped file per worker. This was tested as a rule, and not run at 30 TB.
