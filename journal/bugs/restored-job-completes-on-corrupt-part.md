# restored_job_completes_on_corrupt_part

- **Symptom:** A restored job was reported as completed although a part of its earlier output was corrupt with its original length. `get` exited with 8.
- **Cause:** The check of an earlier output compared only lengths.
- **Fix:** The commit decision verifies the checksums of the earlier output, and fails the job on a mismatch.
- **Cost:** A repeated job reads its earlier output once.
- **Open:** The check before a failure or cancellation still compares only lengths. It has a timeout of 5 s, so reading the files would cancel or fail jobs whose large output is intact. No other fix was tried.
- **Test:** `BackupRestoreTest.repeatedJobFailsIfItsOutputHasAWrongChecksum`; `restoredJobIsCancelledIfItsOutputHasAWrongChecksum` is expected to fail.

Found by an independent tester (a model) of restores.
