# An ignored signal shortens `sendmsg`, `recvmsg`, `splice` and `sendfile`

- Found by: an independent tester (a model) of the tracer, by reading. A new test found the same for `sendfile`, and the defect of `recv` below.
- Symptom: A traced program got a short count that an untraced one does not get.
- Cause: The kernel interrupts a tracee for a signal that it ignores, and only `write`, `writev`, `sendto` and `recvfrom` were continued.
- Fix: `PartialTransfers` continues the others. A `splice` from a pipe continues with `SPLICE_F_NONBLOCK`, because it ends at an empty pipe.
- Also: `recv` with `MSG_WAITALL` was continued on a datagram socket, so two datagrams were joined and the program then blocked. The socket's protocol now decides.
- Open: `recvmsg` with `MSG_WAITALL` and a control buffer, whose continuation could lose descriptors. Before Linux 5.15, a Unix stream is not told from a datagram socket, so its `MSG_WAITALL` is not continued.
- Test: `IgnoredSignalsTest.completesBlockedTransfer`
