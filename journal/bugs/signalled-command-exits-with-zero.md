# A command that answers a shutdown's SIGTERM with status 0 has its partial output accepted

- Found by: a model's reading of `CommandProcess`.
- Symptom: If the signal reached the command before the sentinel process, the task succeeded with truncated output.
- Cause: The sentinel was closed as soon as a command had succeeded. Only failures waited for its signal.
- Fix: One `SignalSentinel` runs from a task's first command until 200 ms after the task's work. Its signal also replaces an earlier
  failure, such as a truncated record. Waiting after each command would cost 200 ms per key of `pipeByKey`.
- Cost: 200 ms per task that runs commands, unless [tracing shows](../command-tracing.md#no-wait-for-a-signal) that they got no signal. A signal that reaches only the command, or the sentinel over 200 ms after the task's end, is not
  detected.
- Test: `CommandIsolationTest.rejectsStatusZeroIfTheSignalReachesTheCommandFirst`
