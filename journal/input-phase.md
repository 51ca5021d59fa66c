# Overlapping the input's reads with its parsing

## Problem

On 400 machines, the weighted pipeline's first stage takes 16.2 s, and the store's cap needs 12.5 s for its 15.6 GB. The attempts of the `crash` night of 0.5.0 show why (measured):

| Second | Prefetching or queued | Computing |
| --- | --- | --- |
| 1 to 7 | 790 to 749 | At most 34 |
| 10 | 402 | 312 |
| 12 | 162 | 308 |
| 14 | 169 | 95 |

Each worker got two leases at once. All 790 reads shared the cap, and ended together after about 10 s. The cores were idle until then. The store was then idle until the first tasks had ended on their cold JVMs,
and the last 222 tasks were leased.

## Options

| Option | Verdict |
| --- | --- |
| **One read per slot until half as many tasks as slots have finished** | Chosen (`SourceQueueRule`). A worker's second read starts when its first task does, so the reads stay out of step. |
| Queue in the last wave too, if most reads outlast a task | Built (8b03d21e) and deleted. The store is then never idle, but a worker's last two tasks get their input together. |
| A worker always reads for one task per slot | Not built. S3 limits each connection, so a cheap scan would lose up to half of its bandwidth. |
| A task parses while it reads | Not built. The wait would count as task time, which drives splits, duplicates and the ideal time. |

## Results

Measured on five local one-slot workers with 13 gzip files of 15 MB, and the real fleet's cap per slot, which needs 12.6 s. Seconds until the first stage's end, at load averages of 50 to 190. The variants ran in pairs or triples, alternately.

| Rule | On five cores | On two cores |
| --- | --- | --- |
| Before | 14.8, 15.0, 15.0 | 16.6, 16.8, 17.5 |
| **The first wave alone** | 14.0, 13.4, 13.5 | 13.6, 14.0, 13.9 |
| The last wave alone | 14.7, 14.6, 14.7 | |
| Both | 13.5, 13.5, 14.0 | 13.9, 14.0, 13.9 |

So it gains 1.3 s with fast cores, and 3 s with slow ones, which are nearer to the test fleet's. A run without faults gains as much, so the bill does not fall. The simulator reads inside the slot, and shows neither the problem nor the gain.

## What remains

The last task is parsed after the last byte, which takes about 1 s. Under `crash`, lost attempts and duplicates read 1.3 GB again, which is 1 s of the cap. Branches and concurrent jobs are not limited.
