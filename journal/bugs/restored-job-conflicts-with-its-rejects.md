# restored_job_conflicts_with_its_rejects

- **Symptom:** A restored job failed at its commit if its first execution had uploaded other rejected records without publishing them.
- **Cause:** The rejects part always had the object id 1, and is written conditionally.
- **Fix:** Its object id is its digest.
- **Cost:** The commit records that id. A commit without one still means 1.
- **Test:** `BackupRestoreTest.restoredJobIgnoresTheUnpublishedRejectsOfItsFirstExecution`

Found by a developer (a model).
