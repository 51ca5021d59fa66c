# restored_job_ends_while_output_is_unreachable

- **Symptom:** A restored job that had published since the backup was reported as failed or cancelled if its output was denied, unmounted, or unreachable for 5 s.
- **Cause:** An error or a timeout of the check counted as an absent output.
- **Fix:** A submission records its group epoch. After a later recovery, the job's end waits, with a stall reason, until this leader has read the output or has seen that the manifest is absent. For a directory, the marker or the parent's identity must show the right volume. A decided commit that the restored log knows as unpublished follows the same rule.
- **Cost:** The log does not distinguish a restore from another recovery. After either, a job whose output has been inaccessible since the takeover ends only once access returns, or its marker is created. Its cancellation gets 503, and stays pending under that leader.
- **Limit:** A cluster has no record of a drill on a copy of its store, so its own check still ends after 5 s. Waiting there would make every job with an unreachable output uncancellable.
- **Test:** In `BackupRestoreTest`: `publishedJobIsNotCancelledWhileItsManifestIsUnreachable`, `publishedJobIsNotCancelledWhileItsVolumeIsUnmounted`, `publishedJobIsNotCancelledAfterTheRestoreOfItsDeniedCommit`, `failureOfARestoredJobWaitsWhileItsManifestIsDenied`.
- **Changed test:** After its recovery, `RefusedPublicationTest.logsAnAttemptAndItsDenialWithoutAClientRequest` denies the staged files instead of the manifest. It had required a cancellation without evidence.

Found by an independent tester (a model) of restores. Fixed.
