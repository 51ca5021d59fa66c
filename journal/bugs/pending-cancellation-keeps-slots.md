# A job whose cancellation was pending kept its slots

- **Found by:** an independent tester (a model) of restores.
- **Symptom:** after a recovery, the cancellation of a job with an unreadable output waited. The job kept running tasks, and a job of a lower priority got no slot.
- **Cause:** the scheduler learned of a cancellation only from its record, which follows the check of the output.
- **Fix:** once the request times out, the leader cancels the job's attempts and leases no more.
- **Limit:** a pending cancellation is not replicated. Under a new leader the job runs until the client repeats the request, as the reply asks.
- **Test:** `BackupRestoreTest.jobWithAPendingCancellationGetsNoSlot`.
