# denied_job_completes_after_leader_change

- **Symptom:** After a leader change, a job whose publication was denied could not be cancelled, and completed once its S3 parts were deleted.
- **Cause:** Only the memory of the deciding leader held that the output had never been visible.
- **Fix:** The record `publication_denied` is set after a denied attempt, and cleared in the decision log before the next one. A leader that has itself been denied fails a job without parts.
- **Cost:** Two records per denied attempt, which is now repeated every 2 s.
- **Test:** `CommitVerificationTest.cancelsDeniedPublicationAfterALeaderChange`. The deletion on S3 has no test.
- **Open:** If the leader dies during an attempt, the job cannot be cancelled. A record that stays set would be unsafe: a paused leader could publish a cancelled job. `cancelsDeniedPublicationAfterALeaderChangeDuringAnAttempt` is expected to fail.

Found by an independent tester (a model) of the commit. Partly fixed.
