# Random programs and power losses in the promise checker

## Problem

Release 0.5.0 passed 100 seeds of the checker, and then independent testers found wrong answers in it. The checker's jobs were fixed, and each used few features.
It ran no SQL, Python, split gzip or side file, its damage always changed an ETag, and a killed process kept its page cache.

## Random programs (seeds from 24000)

A program has two lists of steps over rows of two numbers. `ProgramJob.java` and `program_queries.py` translate it, and `program_reference.py` interprets it with lists.
No step depends on the order of rows, so the reference needs no knowledge of partitions. The order is checked by comparing the files of equal programs.

Workers plan these jobs. Capturing their graphs, as for the other jobs, would cost a client JVM per program, and SQL has no graph on the client. The price is that the checks which need the graph do not apply.

These runs on 0.5.0 (d591aa92) fail `output_bytes`. A seed does not fix the timing, so the table has every completed run of the last two revisions of the faults. The load average was 200 to 260 on 32 cores.

| Bug | Seed | Result |
| --- | --- | --- |
| [A divided gzip task in a branch](bugs/branch-task-reads-gzip-bytes-as-its-table.md) | 24003 | 15,839 of 16,000 rows of the split sample were wrong. Without any fault, 12,833 were. A later job took 13,990 wrong rows from the cache. |
| | 24001 | 3,644 of 14,420 rows were absent, and 14,035 others present. |
| [A killed process of a command](bugs/killed-process-output-is-committed.md) | 24007 | After SIGKILL to `awk`, all 100 sums of one sample were wrong, also in a later job with that cache. |
| [Damage behind an ETag](bugs/damage-behind-unchanged-etag.md) | 24007 | Three jobs published four cached files with one wrong row each. |
| | 24003 | A published gzip file failed its CRC. |
| None | 24003 | One earlier run passed. It ended 7 jobs, and none of its attempts to signal a command or to damage an entry found a target. |

With the fixes, all nine runs passed: 24003 and 24007 on cfceca99, with short output paths, and 24010 to 24016 on 3283d476. The last of them was confined to two cores.
`bin/test` runs none, because a run under load takes about twice as long as one of its seeds.

What did not work:

- **A shared table hid the first bug.** The small samples had loaded it on every worker before the large one was divided. Program 0 now reads the table in each branch.
- **More damage found less.** With up to eight flipped bits every second, each entry also had a damaged partition or file list, which 0.5.0 notices. An entry now gets one flipped bit.
- **Outages left few jobs.** With two threads of the usual faults, a loaded machine ended three jobs in a run. One thread now has only the two new faults, and the faults continue until ten jobs have ended.
- Two scans of `/proc`, to choose a process and then to kill it, missed most commands under load. Matching by name alone once ended the checker's own child between `fork` and `exec`.
- Purely random steps seldom put a side input into the stage that reads the split file. So each seed has one such program, and one with a command.

## Power losses (seeds from 21000)

The coordinators and the store have ext4 on loop devices. After SIGKILL, `EXT4_IOC_SHUTDOWN` stops the file system without writing its journal, and it is mounted again.
Copying the image instead is not atomic while ext4 writes. Loop devices need root, so `bin/test` leaves this to `PowerLossTest`. A loop device never reorders or tears a write;
the damage that follows some power losses stands for that.

`bin/check-promises run --seeds 21100-21199 --parallel 6 --fault-seconds 40` took 46 minutes at a load average of 140 to 260. The build was cfceca99 with the
[fix for damaged versions](bugs/damaged-version-or-deleted-lock-stops-coordinator.md). Each seed ran once.

| Event | Count |
| --- | --- |
| Power losses of some coordinators; of all nodes with the store | 319; 41 |
| Disks after them: intact, empty, old, damaged | 292, 131, 156, 141 |
| Jobs: completed, cancelled, failed as intended | 790, 429, 53 |
| Saved checkpoints | 3,325 |

**In all 100 runs the cluster returned by itself, and lost no acknowledged submission, cancellation, checkpoint, output or reported time.** Two runs failed another check, and neither check was changed:

- **21105, `accounting`.** A job that later failed omits two tasks of 0.1 s. Their last operators ended 1.6 s before a power loss of all nodes, and the guarantee allows 1 s. No report had shown that time.
  The leader logged a pause of 0.4 s in between, and the check does not allow for the time from a task's last operator to its result. That these explain it is an inference.
- **21183, `internal_errors`.** A coordinator got SIGKILL 1 s after its start, before any fault. The kernel logged no OOM kill. At that second another campaign was being stopped by a list of process ids, which is the likely sender.

On 0.5.0, seeds 21100, 21106 and 21107 failed, because a coordinator with a damaged file exited, in two of them for good. 21102 passed.

## Restored checks

| Check | Excused before | Excused now |
| --- | --- | --- |
| `cache_deletions` | Every unlogged deletion in a run with `cache_damage` | One after damage to that generation's `uses/`, since the deletion of an empty cache is not logged |
| `cache_hits` | Any number of "damaged" misses, and of hits that ran, after any damage | As many as entries of that generation were damaged. Damage to the checkpoints or parts of a job with that cache still excuses all. |
| `checkpoint_retention` | A release before any branch that the lookup had found | Only if that branch ran no task, or an entry was damaged |
| `internal_errors` | Reported corruption anywhere in a run with damage; the exit of a coordinator with a corrupt disk | Corruption after damage that preceded the job's end, and for a cache only in its jobs; no such exit |
| `cache_damage`, `checkpoint_corruption` | They always changed the ETag. | Half of the objects keep it. |
| `ResumeIT` | A dependency record was only deleted. | It is also overwritten. |

These stay:

- `no_rollback` excuses the stages that feed a damaged output. Their checkpoints are released in memory before that is logged, and the job's end can supersede the record.
- `output_damage` changes the ETag, because a job's own S3 part [rests on the store's durability](bugs/damage-behind-unchanged-etag.md#the-exception-a-jobs-own-s3-parts).
- `checkpoint_reads` omits dependency records and access points, which belong to no checkpoint.

Seeds 5, 7, 23000, 23001, 23005 and 23009 pass the narrower checks.

## Mutants

All 28 ran on 3283d476, in 20 minutes of up to five at a time. Their own checks detected 26. The other two no longer broke their promises, and their replacements were detected:

| Mutant | Why it was not detected | Replacement |
| --- | --- | --- |
| `commit_protocol` | It removed the waits for a sequence number, which four other checks noticed. But a publication also awaits a flush. More delays of the decision log did not help. | No flush is awaited, and the fault `decision_delay` delays each entry. Seed 1. |
| `counters` | It changed `SideOutputs.sumParts`, but a stage sums its tasks' counters itself. | That sum takes the maximum. Seed 15002. |

**Open:** seed 15004 with `--faults coordinator_pause` once failed `failover`, on the mutant of `sumParts`. All coordinators were paused for 1.7 s. Just after they had resumed and the stage had completed,
a task that had finished before the pause ran again on another worker. No worker was lost, and the output was right. The cause is unknown.
