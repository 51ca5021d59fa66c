# restored_job_completes_without_valid_output

- **Symptom:** A restored job was reported as completed although its earlier output lacked a file, or had been deleted since the takeover. After such a deletion, a job with a directory output stalled for its marker.
- **Cause:** A regression of [the previous fix](restored-job-fails-beside-its-output.md). One existing file counted as the output, and `output_found` turned every later end into a completion. The marker was checked only at the takeover.
- **Fix:** The leader checks the presence and length of every file directly before the job ends. A repeated job fails at its commit if the earlier output is damaged. The marker is created once the manifest is gone.
- **Cost:** The cleanup still follows `output_found`. If an S3 output loses its manifest and the job does not publish again, its attempts stay, because a user may be moving the parts.
- **Test:** `BackupRestoreTest.restoredJobIsCancelledIfItsOutputIsIncomplete`, `repeatedJobFailsIfItsOutputLacksAFile`, `repeatedJobPublishesAgainIfItsOutputIsDeleted`

Found by an independent tester (a model) of restores.
