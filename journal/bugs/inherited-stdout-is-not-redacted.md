# A process that inherits the worker's stdout can write the secret key to the worker's log (open)

- Found by: an independent tester (a model) of the worker's fixes.
- Symptom: `new ProcessBuilder("env").inheritIO()` in a function writes the store's secret key to the worker's own log. Job logs and reports are redacted.
- Cause: `StandardStreams` wraps `System.out` and `System.err`, not descriptors 1 and 2.
- Options: A pipe that the JVM itself drains loses the JVM's crash messages, and can deadlock when the JVM writes a thread dump at a safepoint.
  A filter process under the supervisor has neither problem, but must survive signals to the process group and stay apart from the
  detection of leaked processes. It is the likely fix. docs/limits.md states the limit.
- Test: `WorkerLogRedactionIT`, expected to fail
