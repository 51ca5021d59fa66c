# restored_job_overwrites_committed_parts

- **Symptom:** After a backup was restored, a job that had completed since overwrote the parts of its committed S3 output. With other bytes, as from a tool that prints the date, the output was corrupt.
- **Cause:** An object id was the leader epoch and a counter from 0. Each continuation of one decision log has the same next epoch, and so gave the same ids.
- **Fix:** Every leader starts its counter at a random one of 2^35 values. Two continuations give one part the same id with a probability of 2^-35.
- **Test:** `BackupRestoreTest.continuationsOfOneLogUseDistinctAttemptIds`

Found by an independent tester (a model) of the operator tools. Fixed.
