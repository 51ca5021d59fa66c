# Throttled restores discarded a saved checkpoint

Found by an independent tester (a model) of the core, before its release: after 50 s of 503 SlowDown on checkpoint reads, an intact object was reported as corrupt and its stage ran again.

- **Cause:** the [rule for unreadable objects](failing-restore-repeats-as-running.md) counted every error of the store while the jar was readable, but S3 throttles per prefix.
  Its 30 s also continued across failures of other kinds.
- **Fix:** throttling, timeouts and connection errors never count, and reset the timer. Status 500 and the I/O errors of a directory store count after 10 minutes, refusals after 30 s.
- **Cost:** a job whose object is on a damaged disk block is stalled for 10 minutes before the rebuild.
- **Tests:** `S3ErrorTest.distinguishesInternalErrorsFromThrottlingAndOutages`, `RestoreFailureTest.rebuildsOnlyAfterPersistentInternalErrors`,
  `RestoreFailureTest.keepsTheCheckpointIfAnOutageSeparatesTwoRefusals`.
