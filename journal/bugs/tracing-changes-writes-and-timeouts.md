# A traced write to a closed pipe never returns, and ignored signals restart a timeout

- Found by: an independent reviewer (a model) of 0.5.0.
- Symptom: Python's `os.system("cat f | head")` spun forever. An `epoll_wait` of 2 s took 14 s while children exited.
- Cause: The kernel interrupts a tracee's call for a signal that it ignores, so `IgnoredSignals` continues the call. It also continued the short write that raises SIGPIPE, whose continuation raises it again. It restarted a wait with its whole relative timeout.
- Fix: SIGPIPE and SIGXFSZ are results of a write, and continue nothing. A restarted wait gets its remaining time. For the start time, the filter stops at waits with a `timespec`, and at an `epoll_wait` of 100 ms or more.
- Also fixed, after a comparison with untraced runs: a short `writev`, `send` and `recv(MSG_WAITALL)`, and EINTR from any other call, such as a read of a socket with a timeout.
- Options: Counting from the first interruption needs no stop, but can double the timeout. It remains for waits below 100 ms, which event loops make most often. Returning EINTR fails programs that do not expect it.
- Check: 21 scripts with pipes, timeouts and signals (Bash, Perl, Python, Node, Java, make, flock, script) gave the same output and status without a tracer and with both kinds, apart from ptrace itself under the filter.
- Cost: one stop for each such wait, `prctl` and exit.
- Limit: `splice`, `sendmsg` and `recvmsg` can still return short, and a socket's own timeout starts again.
- Test: `IgnoredSignalsTest`
