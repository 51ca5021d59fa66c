# failed_job_wall_time_decreases

- **Symptom:** The wall time of a job that failed while its output was unreachable decreased by 3 s in the final report.
- **Cause:** A regression of [an earlier fix](restored-job-completes-without-valid-output.md). The final report was created before the output check, which takes up to 5 s.
- **Fix:** The leader raises the wall time of a delayed final report before it commits the end.
- **Test:** `BackupRestoreTest.wallTimeDoesNotDecreaseAfterAnOutputCheckTimesOut`

Found by an independent tester (a model) of restores.
