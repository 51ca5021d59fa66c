# restored_job_fails_beside_its_output

- **Symptom:** After a restore, a job that had published since the backup could fail, as for a deleted input, or be cancelled. Its cleanup then deleted the indexes that a user had put beside its S3 parts. If it completed, a second copy of its files stayed.
- **Cause:** Only the commit looked for the job's manifest, and the cleanup followed the second execution's commit record.
- **Fix:** A new leader and the commit both record `output_found`. Every end of such a job counts as its completion, and its cleanup follows the manifest.
- **Not chosen:** Completing the job at the takeover. Its counters are not in the output, so every restored job would lose them.
- **Cost:** A takeover looks up one manifest per unfinished job. After a recovery, the scheduler waits up to 5 s for that.
- **Limit:** A job that ends before a slower lookup returns, or after a drill has published under the same leader, still fails or is cancelled. Its output stays.
- **Test:** `BackupRestoreTest.publishedJobIsNotCancelledAfterARestore`, `ObjectStoreContract.cleanupOfARepeatedJobDeletesOnlyItsNewAttempts`

Found by an independent tester (a model) of the operator tools. Fixed.
