# A process that inherits the worker's stdout writes the secret key to the worker's log

- Found by: an independent tester (a model) of the worker's fixes.
- Symptom: `new ProcessBuilder("env").inheritIO()` in a function wrote the store's secret key to the worker's own log. Job logs and reports were redacted.
- Cause: `StandardStreams` wraps `System.out` and `System.err`, not descriptors 1 and 2.
- Fix: The supervisor passes both descriptors through `sed` (`bin/redact-output.sh`). The filters have their own sessions, ignore the notice's signals,
  lack the marker of leaked processes, and end with their input. The supervisor's exit waits up to 2 s for them, so a failed start's message is in the log.
- Rejected: A pipe that the JVM itself drains loses the JVM's crash messages, and can deadlock when the JVM writes a thread dump at a safepoint.
- Cost: Four small processes per worker that has a secret in its environment. For long lines, see [worker-log-has-no-limit.md](worker-log-has-no-limit.md).
- Second fix: An independent tester (a model) found that progress output with only CR was buffered without end, and that a filter outlived a worker
  with closed descriptors. CR now becomes LF, and a closed descriptor is opened on `/dev/null`.
- Test: `WorkerLogRedactionIT`
