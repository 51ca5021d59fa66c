/**
 * Observes what a command reads outside its working directory, on Linux x86-64. A seccomp filter
 * stops its processes at each system call that has a path or reaches another process, and ptrace
 * reads the arguments. See journal/command-tracing.md.
 *
 * <p>The tracer also notices signals from outside, which invalidate a command's output, and faults
 * of the machine, which prevent the exclusion of its branch.
 *
 * <p>The entry point is {@link io.spotline.execution.trace.CommandObserver}. The other classes run
 * on the thread that waits for the process. What cannot be observed makes the result unproven, and
 * never fails the command.
 */
package io.spotline.execution.trace;
