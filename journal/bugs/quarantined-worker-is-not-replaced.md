# Autoscaling kept a worker whose quarantine lasted

- **Found by:** a review of the quarantines, as a known issue.
- **Symptom:** The worker was billed without work, and occupied a place within the machine limit.
- **Fix:** A worker whose quarantine is 2 minutes overdue, or has over 2 minutes to go, no longer counts, and retires like any other: once its data has other holders.
- **Cost:** The other side of a split that lasts 2 minutes is replaced too.
- **Test:** `DegradedWorkerTest.autoscalingReleasesAWorkerWhoseQuarantineLasts`
