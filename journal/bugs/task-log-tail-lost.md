# task-log-tail-lost

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A task that ignored its cancellation, or outlasted a notice, lost its last lines without a statement.
- **Cause:** They were sent only when the task's thread ended.
- **Fix:** They are also sent at the cancellation, when the slot is abandoned, and when a tenth of a notice remains.
- **Cost:** None.
- **Test:** `LogSenderTest.sendsTheTailOfARunningAttemptAndItsLaterLines` covers the sender, but not its three callers.
