# A command's truncated output is committed after one of its processes is killed

- Found by: two independent testers (models), of reuse and of the known issues.
- Symptom: SIGKILL to the producer in `sort <(tool)` gave a completed job with half of its rows, despite `pipefail`, and the cache kept them. So did SIGUSR1, SIGXCPU, `sigqueue`, `tgkill`, `sigwait`, a process that is not dumpable, and `withoutTracing()`.
  A real OOM kill in a memory cgroup gave 50 of 100 rows on 0.5.0, and 100 with the fix.
- Cause: Only four signals counted, and only from `kill`. A failure to read the sender counted as harmless.
- Fix: `ExternalSignals` counts every signal, unless the command has provably caused it or it has no effect.
  - SIGKILL has no sender, so `Tracees` notes the receivers of each call of the kill family, a parent's death signal, and the end of a PID namespace. Any other SIGKILL is from outside, and raises the task's memory reservation.
  - A killed process closes its pipes before its exit is reported, so the check waits for each thread that has `PF_SIGNALED`.
  - Blocked signals are read at the exits of `sigtimedwait`, `sigpending` and reads of a signalfd, and from the queue when a process with a signalfd exits.
- Without the filter, as with `withoutTracing()`, the tracer stops at every system call, and detaches before a call that it would obstruct. strace and LeakSanitizer work as before.
  - A filter for the few relevant calls would be faster. But an unprivileged worker needs `no_new_privs` for it, which disables setuid, and it cannot be removed for a debugger.
  - ptrace without any stop at system calls cannot tell when to detach, or who has sent a SIGKILL. AArch64 has only that, so there a command that kills its own process with SIGKILL needs `withoutTracing()`, which attaches nothing there. No such machine was available; the mode was tested on x86-64.
- Cost, measured once at a load of about 100 on 32 cores, in seconds:

  | Script | No tracer | Filter | `withoutTracing()` |
  | --- | --- | --- | --- |
  | 5 million lines through `awk` | 1.00 | 1.05 | 2.12 |
  | 256 MiB through `gzip -1` | 1.14 | 1.17 | 4.30 |
  | `sort` of 2 million lines | 0.51 | 0.62 | 0.88 |

- Limit: A process has one tracer, so nothing is observed after a command has used ptrace or setuid, or where ptrace is denied. A signal to a server that the command uses is not seen either.
  A command that relies on its own `ulimit -t` or `ulimit -f` to end a process now fails, because the limit can be the machine's.
- Test: `ExternalSignalsTest`, `BatchFunctionTest.rejectsABatchWhoseSubprocessWasKilled`, `CommandIsolationTest.rejectsStatusZeroAfterASignalToAnUntracedCommandAlone`, `TracerTest.signalTracerDoesNotObstruct`
