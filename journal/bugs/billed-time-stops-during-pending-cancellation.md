# billed_time_stops_during_pending_cancellation

- **Trigger:** A cancellation is pending.
- **Symptom:** The reported billed time stays constant. The final report is correct.
- **Cause:** `CancellationPending` marks the job as ending, and `ClusterScheduler.proposeAccounting` skips an ending job with incomplete stages.
- **Fix:** No fix was tried.
- **Test:** `ComputeAccountingTest.continuesAccountingWhileACancellationIsPending`, marked as expected to fail.

Found by an independent tester (a model) of recent fixes. Open.
