# denied_job_completes_after_leader_change

- **Symptom:** After a leader change, a job whose publication was denied could not be cancelled, and completed once its S3 parts were deleted.
- **Cause:** Only the memory of the deciding leader held that the output had never been visible.
- **First fix:** A record was set after a denied attempt, and cleared before the next. A leader that died during any attempt still left a job that could not be cancelled.
- **Fix:** The record `publication_state` is `STARTED` only around the atomic step, and the state machine accepts a cancellation while it is `DENIED`. After a refusal, the leader repeats a request that cannot publish: the PUT with a wrong `Content-MD5`, or `access(2)`. The state therefore stays `DENIED` until access returns.
- **Cost:** One more entry of the decision log, and one more listing of the parts, per job.
- **Limit:** If a leader dies with the atomic step itself in flight, the store can still apply it, so the job cannot be cancelled.
- **Test:** `CommitVerificationTest.cancelsDeniedPublicationAfterALeaderChange` and `cancelsDeniedPublicationAfterALeaderChangeDuringAnAttempt`, `StoreFaultTest.reportsAPossiblePublicationOnlyOnceTheManifestWasSent`

Found by an independent tester (a model) of the commit. Another found that a successor refused the cancellation until it had read the output again. Both are fixed.
