# A job without progress was reported as running

Found by an independent tester (a model) of workers: the only worker with enough cores for a command did not reach the store, and the job was `running`
without end. Testers of recovery saw the same for failing restores.

- **Cause:** `StallDetector` knew a list of causes, and its capacity check used another predicate than the leases.
- **Fix:** the check uses `Fleet.mayRunStage`. Any job without a working attempt or a finished transfer for 60 s is stalled, or for 10 s after three
  failures. The simulator checks this against its true state in every run.
- **Cost:** a job that waits for other jobs' slots for a minute is `stalled` too, with that reason.
- **Tests:** `StallReportTest`, `InvariantCheckerTest.detectsRunningJobWithoutProgress`.
