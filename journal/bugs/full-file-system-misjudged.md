# A full file system stalled oversized jobs and failed valid ones

| Found by | Symptom | Cause | Fix | Test in `FullFileSystemIT` |
| --- | --- | --- | --- | --- |
| The maintainers | With a `--disk-budget` above the free space, a task that fits on no disk was retried without end. | The budget was never reached, so nothing was evicted and no failure counted. | The budget is at most 95% of the free space at the start. | `failsJobWhoseTaskExceedsTheEmptyFileSystem` |
| An independent tester (a model) of the core | `sort -T .` on three file systems that another program had filled failed its job in 3 s. | Every nonzero status was the task's fault. | "No space left on device" is the worker's fault while the file system has less room than half of the unused budget. | `stallsWhileACommandLacksSpaceWithinTheBudget`, with the control `failsJobWhoseCommandWritesToAnotherFullDevice` |
| An independent tester (a model) of faults | After the first fix, a worker that restarted on its disk had half of its budget, and a valid job failed. The default budget had always shrunk in this way. | The dead worker's files were deleted after the measurement. | They are deleted before it. | `countsTheFilesOfADeadWorkerAsFreeSpace` |
| The same tester | After the second fix, a command that fits on no disk was retried without end. | Any shortfall of the budget excused its error. | Only a shortfall of over half did, which the last row undoes. | `failsOversizedCommandWhileMostOfTheBudgetIsFree` |
| The same tester | After that fix, an oversized `dd` was still retried without end. | Unlike `fallocate`, it leaves the disk full. Storing its stderr failed, which was always the worker's fault. | That ENOSPC is a part of the command's failure, and the same rule applies. | The `dd` case of `failsOversizedCommandWhileTheBudgetIsFree`, and `PipeTest.reportsFailedCommandWhoseStderrCannotBeStored` |
| The maintainers | A valid command that needed most of the budget failed its job after another program had taken a quarter. | A shortfall of under half did not excuse its error. | Any shortfall does again. | `stallsWhileALargeValidCommandLacksAQuarterOfTheBudget` |

**Cost:** a worker leaves at least 5% of the free space at its start unused, whatever its `--disk-budget`.

**Decision:** space that another program takes from a running worker is no evidence against a job. The job stalls with the error, without a timeout, and continues when the space returns.
A worker cannot know how much a failed command needed. So either a valid job fails or an oversized one stalls. The threshold of one half had both bugs, and the first is worse: a stall names the error, and keeps the job's progress.
**Cost:** an oversized command now stalls once other programs have taken the space beside the budget, which is 20% of the free space by default, instead of 60%.
That is open: `failsOversizedCommandWhileMostOfTheBudgetIsOccupied`, and `failsOversizedCommandWhileMostOfTheBudgetIsFree`, which passed with the threshold. ENOSPC on the engine's own files, which include a command's stdout, never counts.
A command that hides or translates the error's text still counts as failing.

**No rule fixes both.** Let F be the most free space of any worker, and B > F the largest budget. One command appends B bytes to a file, and another B + 1. Both make the same system calls
until ENOSPC at F bytes, on every retry. With 1 MiB free, `head -c 2M` and `head -c 200M` had the same status, message and file. So a rule or timeout that ever fails the oversized
job fails the valid one. Once every budget is free again, the oversized command fails its job (`failsOversizedCommandWhileTheBudgetIsFree`). Two partial fixes were examined:

- **`RLIMIT_FSIZE` at the budget.** In a trial, it distinguished `fallocate -l 200M` (SIGXFSZ) from `-l 2M` (ENOSPC), which is what the test needs. It did not distinguish the appending commands,
  and it killed a valid one that creates a sparse file.
- **Not awaiting an occupied worker, if the task has failed on a free one.** With one worker of each kind, `dd`, a slow writer and a large stdout already fail their jobs, because
  their files are measured above the budget. Only `fallocate` stalls. Its error equals that of a valid command whose `/tmp` is full on that one worker, which must not fail a job.

**An exhausted quota,** a lead of an independent tester (a model), counted as an ordinary I/O error, which fails a job. EDQUOT is now treated as ENOSPC; see `TaskFailuresTest`. It was not tried on a real quota.
The free space shows a project quota, but no user's quota, so a command that exceeds the latter still counts as failing.
