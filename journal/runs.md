# Runs instead of heads

## Problem

A divided task ended at its head, which fetched the pieces of the other attempts and wrote the partition. On 800 machines nearly every
task is divided, so every stage ended with a round of gathering, each piece crossed the network once more, and the loss of a head
repeated its whole range. The shuffle model puts heads at 13% of a bad night there.

## Design

An attempt of a shuffled stage writes its range in the format of a partition. That file is a *run*. Consumers read a task's runs in
order, bucket by bucket, and so see the records of an undivided task.

**The runs become the stage's partitions when it completes.** Until then a run is a piece of its task's division, so copies, gaps,
duplicates and failover work as they did. The `stage_completed` record lists one tiling of each task, with a digest per run. From then
on a run is a partition like any other: it is lost, rebuilt, restored and checkpointed by itself.

| Option | Why not |
| --- | --- |
| One digest per task that does not depend on the runs (a sum or a polynomial of record hashes), and a new tiling after each rebuild | The location table, the checkpoint and every running fetch would have to change their list of files. It also costs a hash per record. Replicating the boundaries gives the same check: a rebuilt range must have the digest of the run that it replaces. |
| Never dividing the rebuild of a run | A stage of a few long tasks would be rebuilt at the speed of one slot. A run's rebuild has a head, which only concatenates buckets. |
| Random run ids | 8 more bytes in each row of a table that 800 workers receive at the barrier. The id is the run's digest, which covers its range. |

### Combiners

A combiner's output depends on where it flushes, and its size fixes the consumer's task count. Both must depend on the data alone, so it
flushes at multiples of a step that the layout fixes, and runs end only there.

| Option | Why not |
| --- | --- |
| Flush only in tasks that turn out to be expensive | Floating-point sums would depend on timing. |
| Later runs send uncombined values, and the consumer continues the fold | The stage's raw size, and with it the next layout, would depend on the runs. |
| Steps for ordinals | The number of records is unknown in advance. Geometric steps multiply the output of a table of 10,000 keys by about 19 (computed). Those stages keep heads. |

### Inputs of joins

A join divides a frequent key by the heavy buckets of whole partitions, which no single run knows.
