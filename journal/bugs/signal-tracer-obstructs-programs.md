# Observing signals breaks some programs that worked in 0.5.0

- Found by: an independent tester (a model) of [the observation of signals](killed-process-output-is-committed.md), on a cluster.
- Symptom: With `withoutTracing()`, a script's setuid interpreter got no privileges, and a debugger could not attach within a PID namespace. Any command failed if the exit of a thread killed that thread's child.
- Cause: The tracer examined only the script's own mode, took the debugger's target as an id of the worker's namespace, and tied `PR_SET_PDEATHSIG` to the parent process.
- Fix: It follows interpreters, translates the id, and finds the parent thread.
- Cost: Without the filter, each `execve` reads the headers of the program and its interpreter.
- Open: `strace -p` cannot attach to a process of the command that is blocked in one call throughout. strace first tests ptrace on its own child, after which its calls are not seen.
  Interrupting all processes at that moment would shorten the writes of unrelated ones.
- Test: `TracerTest.signalTracerDoesNotObstruct`, `ExternalSignalsTest.acceptsSignalsOfTheCommandItself`
