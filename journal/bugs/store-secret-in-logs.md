# A command that prints its environment puts the store's secret key in logs and reports

- Found by: an independent tester (a model) of operations.
- Symptom: The key was in the task logs, the worker's and the coordinator's log, `status` and the HTML report.
- Cause: Commands and job code inherit the worker's environment, and their output was copied unchanged.
- Fix: `Secrets` replaces the credentials of the environment in standard streams and failures, before lines are wrapped and texts are
  truncated. Removing the variables instead would break commands that use the store.
- Cost: Values under 8 characters, transformed values, credentials from files, and what native code writes are not replaced.
- Test: `CommandIsolationTest.redactsTheSecretKeyInTheFailure`, `AttemptLogTest.redactsASecretThatSpansWritesAndALineWrap`
