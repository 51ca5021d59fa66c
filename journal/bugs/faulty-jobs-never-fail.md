# Two kinds of faulty job stalled without end

Found by an independent tester (a model) of the [rule for failing a job](revocations-fail-valid-jobs.md), before its release.

| Symptom | Cause | Fix | Test in `FailureRuleTest` |
| --- | --- | --- | --- |
| A command that edits its input file, or a file name of 300 bytes, was retried forever. | No I/O error on a worker counted against the job. | All count, except those of the store and a full file system. | `failsJobThatNoWorkerCanRun` |
| A task that fits on no disk never failed under routine revocations. | Each loss renewed the wait for workers, and each new worker had to try. | Only large enough disks are candidates. If none is known, the wait is 8 minutes in all. | `failsOversizedTaskUnderRoutineRevocationsUnlessALargerDiskIsKnown` |

**Cost:** a valid job fails if the disks of all workers of a complete fleet give errors for 15 s, as in earlier releases.
