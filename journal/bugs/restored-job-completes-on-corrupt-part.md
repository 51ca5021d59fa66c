# restored_job_completes_on_corrupt_part

- **Symptom:** A restored job was reported as completed although a part of its earlier output was corrupt with its original length. `get` exited with 8.
- **Cause:** The check of an earlier output compared only lengths.
- **Fix:** The commit decision verifies the checksums of the earlier output, and fails the job on a mismatch.
- **Cost:** A repeated job reads its earlier output once.
- **Second fix:** The check before a failure or cancellation verifies the checksums too. It has no timeout once the job's manifest is found, and the job is stalled meanwhile.
- **Test:** `BackupRestoreTest.repeatedJobFailsIfItsOutputHasAWrongChecksum`, `restoredJobIsCancelledIfItsOutputHasAWrongChecksum`

Found by an independent tester (a model) of restores.
