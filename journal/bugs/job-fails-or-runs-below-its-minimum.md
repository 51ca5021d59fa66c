# A job failed, or was reported as running, below its minimum of workers

Found by independent testers (models) of the core and of the known issues.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Rejected records of running tasks failed a job with 2 of 3 workers. | Only `FailureRule` checked the minimum, and six other callers of `failJob` did not. | The one place that proposes a failure waits for the minimum. The job's work stops at once, and it keeps its claim to autoscaled workers. |
| A leader with 200 ms of CPU time per second reported `running` for 6 s after a worker fell silent. | The read timeout counts timer ticks, so that a local pause drops no worker. | A report counts the workers that have sent data within the timeout by the clock. No worker is dropped earlier. |

- **Rejected:** Checking the minimum in `failJob` itself: a differing digest is seen once, so its failure must be kept.
- **Cost:** A job that is bound to fail is `stalled` until its workers return. A leader change in that time forgets the failure, and the new leader must find it again.
- **Tests:** `FailureRuleTest.failsForRejectedRecordsOnlyOnceTheMinimumOfWorkersIsBack`, `SchedulerFailureTest.reportsTheShortageOfWorkersBeforeTheSchedulerHasLearnedOfIt`, `ControlConnectionTest.isUnresponsiveAfterTheReadTimeoutAlthoughItsTimerHasNotRun`
