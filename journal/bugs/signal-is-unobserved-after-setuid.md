# A signal went unobserved after a setuid program

- Found by: a known limit of [the observation of signals](killed-process-output-is-committed.md).
- Symptom: Once a `withoutTracing()` command had run a setuid program, a process of its pipeline could be killed, and the partial output was accepted.
- Cause: `TracerRelease` always detached before such a program. Linux withholds the privileges only if the tracer lacked `CAP_SYS_PTRACE` when it attached.
- Fix: A tracing thread with that capability stays attached.
- Wrong guess: The first test passed even with a tracer that lacked the capability and never detached, because `setpriv` still has root's capabilities when it executes its argument. `env` now runs in between.
- Cost: On such a worker, the command's system calls stay some 50 µs slower after the setuid program, as they are before it. Each `execve` reads the thread's status, and no longer the program's header.
- Open: A worker without the capability, which includes root in a default Docker container, and any command that uses ptrace.
- Tests: `ExternalSignalsTest.rejectsOutputAfterASetuidProgramIfTheWorkerHasCapSysPtrace`. `TracerTest.setuidProgramGainsItsPrivileges` compares ids and capabilities with an untraced run, under both kinds of tracer. These two need root. The two cases that compare `TracerPid` now run under a tracer without the capability.
