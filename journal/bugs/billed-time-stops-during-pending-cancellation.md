# billed_time_stops_during_pending_cancellation

- **Found by:** an independent tester (a model) of recent fixes.
- **Symptom:** While a cancellation was pending, the reported billed time stayed constant: 97 s for over two minutes. The final report was correct.
- **Cause:** `CancellationPending` marks the job as ending, and `ClusterScheduler.proposeAccounting` skipped an ending job with incomplete stages.
- **Fix:** A job whose [end is delayed](pending-cancellation-keeps-resources.md) has accounting records. On real processes, its billed time now grows.
- **Cost:** None. A failure that waits for its output still has constant times in its first 60 s, so that no record overtakes the report of an ordinary failure.
- **Test:** `ComputeAccountingTest.continuesAccountingWhileACancellationIsPending`.
