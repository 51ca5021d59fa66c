# One call of ptrace ends the observation of a whole command

- Found by: independent testers (models) of the tracer.
- Symptom: Under `withoutTracing()`, partial output was committed after a signal to any process of a command that had used ptrace or setuid. `strace -p` could not attach to a blocked process of its own command, unlike in 0.5.0.
- Cause: The first such call released every process, each at its next stop. A blocked one had no stop, and strace's attachment was no longer observed, because it first tests ptrace on a child.
- Fix: `TracerRelease` releases only the process that gets another tracer or privileges. A tracee can be a tracer, so the debugger stays traced.
  A released process can signal the others unseen. A signal counts as its own if the sender descends from it, or is unknown while it runs.
  It can exit before its victim's death is reported, so its exit excuses the processes that have a signal pending at that moment.
- Cost: One more read in `/proc` per stop while a released process runs.
- Open: A process has one tracer, so a signal to the released process or its children is not seen, nor is a SIGKILL to another one while it runs. Only a proxy for the whole ptrace interface could observe them.
- Tests: `ExternalSignalsTest.rejectsOutputAfterTheCommandHasUsedPtrace`, `rejectsOutputBesideAProcessThatHasAnotherTracer`, `acceptsASignalFromAProcessThatHasAnotherTracer`; `TracerTest.signalTracerReleasesTheTargetOfALaterPtraceCall`
