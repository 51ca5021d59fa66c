# The decision log and the leader's commit path

## Problem

Acknowledged decisions must survive the loss of all coordinator disks, and a paused former leader must be unable to act on new ones.
Records reach tens of megabytes, while Ratis refuses entries over 4 MiB. A stage boundary waits for a commit, so commits must be quick
and strictly ordered.

## Choices

| Question | Built | Not built, and why |
| --- | --- | --- |
| What an entry holds | The retained records after the previous entry's sequence number; the whole state after 128 entries, or once the changes outweigh it. Snapshots use the same format. | The whole state in each new leader's first entry: about 45 MB for 45 stages of 25,000 partitions (estimated), on the failover path. |
| Whether the state contains the log | Positions of the form (random tenure id, sequence), with the last 256 tenure ends. If it does not, the leader replicates the log's state. Recovery and outdated quorums share this path. | Raft term and index: an outdated quorum reuses both. |
| The leader epoch | One more than the highest in the state and the log, and written to the log before the scheduler starts. | Bits of the recovery count and the term: an outdated quorum repeats a term. |
| Order of batches | One in flight, submitted to the local server only, stamped with its term. | Pipelining: a refused batch could be overtaken. `RaftClient`: it retries at the next leader. |
| Large records | Commands are split into entries of 1 MiB. | A higher entry limit: it needs a write buffer as large, and still is a limit. |
| Old entries | Overwritten with empty objects, 4,096 entries later. | Deletion: a paused leader could claim a deleted number and acknowledge. Checking a floor after each append would add a request to every submission and commit. |
| Old jars | Stored per generation of the record sequence, and deleted by generation. | Deleting unused jars by hash: a paused leader's deletion could follow a new upload of the same jar. |
| Job logs | Replicated lines that travel with the next batch. | A commit per line: a stage boundary would queue behind it. |

The price of the epoch rule is that a new leader cannot schedule while the store is unreachable. Jobs are stalled then in any case.

A wrong first design had the scheduler read new records from the retained state. Review showed two faults: imported statistics could
be superseded before the scheduler saw them, and a job submitted just after an election counted as inherited. The appender now passes
each batch's accepted records on.

## Records that are committed but not yet logged

An outdated quorum can lose such records without noticing, and so can a recovery. No acknowledged data is among them, but stage
digests are, and workers hold partitions that derive from those.

| Option | Assessment |
| --- | --- |
| Workers delete everything after a restoration from the log | The first design. It misses a quorum whose state still contains the log, and discards good data after each recovery. |
| Start a stage only once its inputs' digests are in the log | Not built: one PUT, about 100 ms on S3, at every stage boundary. |
| Compare each reported partition with the epoch of its stage's layout | Not built: transfers in flight are not in a registration, and would deliver stale files afterwards. |
| **A worker registers with the position of the latest layout that it worked under** | Built. If the leader's history lacks that position, the worker ends its jobs, transfers included. Layouts are logged in the background every 0.5 s, so a recovery usually keeps all partitions. |

## Measurements

Measured once each, with three coordinator processes and 1,000 protocol-level workers in a fourth process, on a 32-core machine that
other work had overloaded. They are indications only. Tasks last 50 ms, which caps the rate at 20,000 per second.

| | Raft and store on tmpfs, load average 48 | On a shared busy disk, load average 83 |
| --- | --- | --- |
| One-task job, submission to completed: first; median of the next 11 | 457 ms; 80 ms | 1,485 ms; 551 ms |
| Chain of 200 one-task stages, per stage, three runs | 12.8, 8.2, 6.6 ms | 162, 34, 15 ms |
| Task completions per second, stages of 25,000 tasks, 2 s windows | 10,400 to 17,500 | 3,200 to 11,000 |
| Leader CPU in those windows, including JIT compilation | 2.3 to 4.9 cores | 1.0 to 2.6 cores |
| SIGKILL of the leader until the new one leads; until its first lease | 1.05 s; 4.4 s | 1.0 s; 3.7 s |

The time after the election is spent while 1,000 workers reconnect to a process that has not yet compiled that path; it was not profiled.
