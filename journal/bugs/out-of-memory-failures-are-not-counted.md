# An `OutOfMemoryError` after a long collection is never counted

- Found by: an independent tester (a model) of the workers.
- Symptom: 36 errors in 300 s, none counted, and the job was retried without end.
- Cause: The collections before the error paused the worker beyond the leader's timeout, so the failure went to a closed connection.
- Fix: The next registration lists the attempt as running, and `OutOfMemoryReports` repeats its failure. Other failures do not cause a
  disconnection, so their retries are counted.
- Cost: A failure that the leader has received counts again if the worker registers within 30 s of it.
- Test: `LeaderSessionTest.repeatsAnOutOfMemoryFailureAfterTheNextRegistration`
