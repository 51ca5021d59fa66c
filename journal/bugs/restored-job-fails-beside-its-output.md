# restored_job_fails_beside_its_output

- **Symptom:** After a restore, a job that had published since the backup could fail, as for a deleted input, or be cancelled. Its cleanup then deleted the indexes that a user had put beside its S3 parts. If it completed, a second copy of its files stayed.
- **Cause:** Only the commit looked for the job's manifest, and the cleanup followed the second execution's commit record.
- **Fix:** A new leader and the commit both record `output_found`. The cleanup of such a job follows the manifest. Before each failure or cancellation, the leader looks for the complete output, and completes the job if it is there. A first fix looked only at the takeover, and missed a drill that published later. An independent tester (a model) of restores found that it also missed an output that was put back later.
- **Not chosen:** Completing the job at the takeover. Its counters are not in the output, so every restored job would lose them.
- **Cost:** A takeover looks up one manifest per unfinished job. A failure or cancellation waits up to 5 s for its own lookup.
- **Later fix:** [An unreachable output](restored-job-ends-while-output-is-unreachable.md).
- **Test:** `BackupRestoreTest.publishedJobIsNotCancelledAfterARestore`, `jobIsNotCancelledAfterADrillHasPublished`, `jobDoesNotFailAfterADrillHasPublished`, `ObjectStoreContract.cleanupOfARepeatedJobDeletesOnlyItsNewAttempts`

Found by an independent tester (a model) of the operator tools. Fixed.
