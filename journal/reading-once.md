# Reading a dataset once

**Problem.** The nightly pipeline fetched its unique pairs twice: once for a co-group, and once through `getValues()`, only to `flatMap` them into seeds. It also decodes two large
stored datasets three times each, and three small ones twice. All figures are measured.

## Local reads of a shuffle

Plan version 5 gives such a `getValues()` narrow edges to the shuffle's producer. A task reads all buckets of one producer task, on its holder. At 4M pairs that removes
0.37 of 3.17 shuffled GB, or 12%. A rebuild of one task needs the files of one producer task instead of all. The CPU time that it saves was not measured alone.

The records then have other partitions, so the planner requires all of these:

| Condition | Otherwise |
| --- | --- |
| The values have no order | They must be sorted. |
| Every path from them leads through stateless operators into a shuffle | `mapPartitions` or a sink may rely on all records of a key being in one partition. |
| A keyed operator reads the shuffle too | The job uses `keyBy().getValues()` to spread its records. |

Narrow edges had never met runs or stripes. A task's narrow inputs are now all runs of its producer tasks. The leader also withheld the rebuilt files of a striped stage until none
was missing, which never happens if narrow readers demand only some; it now does so only under a demand for all. The simulator's schedules with negative seeds have such edges, and 1,500
of them passed. The promise checker's `shuffle_groups` job has one too.

## Stages with several outputs: not built

The gain is at most the time of the reads that a producer could absorb. Each of the two large datasets must still be stored, because one consumer waits for a table that the others compute.

| Measurement | Result |
| --- | --- |
| Profile at 4M pairs with column blocks, warm, 2 × 3: verifying, decompressing and decoding **all** stored inputs | 5.6 of 84 CPU-seconds |
| The share of those bytes that fusion would avoid | About 70%, so under 5% of the CPU time |
| 144 GB on 100 machines: `19 fragments`, which does little but read the largest stored dataset | 128 of 9,225 task-seconds. Five such reads are 7%. |
| Shuffled bytes, after the local read | No gain |

The earlier estimate, 17 of 273 CPU-seconds and 0.6 GB, included the local read and the slower decompression of zstd. Against 5% to 7% stand these costs, by reasoning:

- **Reuse.** A stage's identity would cover its consumers' functions. An edit of a cheap report would run the aligner before it again, under `--resume` and in a cache.
- **Recovery.** The loss of a small side output would repeat the expensive producer and demand its shuffle inputs, where it now repeats one narrow task.
- **Division.** Outputs with and without a combiner cannot share runs, so these stages would need heads, which cost 13% on 800 workers.
- **Retention.** With one file per task, no output is deleted or protected by itself. With several, each rule of lineage gets a second dimension.

A real night spends its time in tools, where the gain is smaller and the first two costs are larger.
