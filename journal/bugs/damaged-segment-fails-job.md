# damaged_segment_fails_job

- **Symptom:** An absent or damaged segment of a named file failed the job.
- **Cause:** Only the assembling task was retried, and it read the same object again.
- **Fix:** After such a failure, the scheduler runs the stage that writes the segments again. The failure still counts, so a store that damages every copy fails the job.
- **Cost:** All segments of that output are written again.
- **Test:** `NamedFilesIT.rebuildsDamagedSegments`

Found by an independent tester (a model) of the commit verification. Fixed.
