# damaged_output_is_not_recorded

- **Symptom:** A restored job's incomplete S3 output appeared after the takeover, and the job failed. Once the manifest was renamed, the cleanup deleted the published parts and a user's file.
- **Cause:** A regression of [an earlier fix](restored-job-completes-without-valid-output.md). The commit decision and the check before a job's end recorded `output_found` only for a complete output.
- **Fix:** Both record it as soon as they find the job's manifest.
- **Test:** `BackupRestoreTest.incompleteOutputIsRecordedForTheCleanup`

Found by an independent tester (a model) of restores.
