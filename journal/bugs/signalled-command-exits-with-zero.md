# A command that answers a shutdown's SIGTERM with status 0 has its partial output accepted

- Found by: a model's reading of `CommandProcess`.
- Symptom: If the signal reached the command before the sentinel process, the task succeeded with truncated output.
- Cause: The sentinel was closed as soon as a command had succeeded. Only failures waited for its signal.
- Fix: One `SignalSentinel` runs from a task's first command until 200 ms after the task's work. Its signal also replaces an earlier
  failure, such as a truncated record. Waiting after each command would cost 200 ms per key of `pipeByKey`.
- Cost: 200 ms per task that runs commands, unless [tracing shows](../command-tracing.md#no-wait-for-a-signal) that they got no signal.
- Second fix: The sentinel misses a signal that reaches only the command, or itself over 200 ms later. With a gap of 600 ms, a reviewer (a model) saw truncated output accepted in 8 of 48 runs.
  The tracer now reads the sender of each SIGHUP, SIGINT, SIGQUIT and SIGTERM, and the attempt is repeated if that is none of the command's processes. Rejecting every signal would break `timeout` and scripts that end a background process.
  With signals to commands alone on a cluster, 15 of 31 jobs had wrong output before, and none of 18 afterwards. Each Python batch is checked too.
  Jobs that retain nothing, such as a plain `spotline run`, are therefore traced as well, although they digest no dependency. Before, they had the fault by default.
- Limit, until [a later fix](killed-process-output-is-committed.md): For an untraced command, an execution with such a signal and one whose output is really that short give the worker the same bytes and status. The guarantees state the assumption.
  The tracer also misses a signal that a program blocks and reads through `signalfd` or `sigwait`, and one to a server that the command talks to. Only the sentinel covers those, and a signal from `sigqueue` or `tgkill`, which no shutdown uses.
  A command that signals a process inside a PID namespace of its own, from outside it, is wrongly repeated and needs `withoutTracing()`.
- Test: `CommandIsolationTest.rejectsStatusZeroIfTheSignalReachesTheCommandFirst`, `rejectsStatusZeroAfterASignalToTheCommandAlone`
