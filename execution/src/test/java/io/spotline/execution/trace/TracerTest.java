package io.spotline.execution.trace;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.process.Libc;
import io.spotline.execution.process.ProcessTracer;
import io.spotline.execution.trace.TracedScripts.Result;
import io.spotline.execution.trace.TracedScripts.Trace;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A traced script behaves like an untraced one. */
@Timeout(60)
@EnabledOnOs(architectures = "amd64")
class TracerTest {
    private static final int SYS_CAPGET = 125;
    private static final int SYS_CAPSET = 126;
    private static final int CAPABILITY_VERSION = 0x20080522;
    private static final int CAP_SYS_PTRACE = 19;

    private TracedScripts scripts;

    @BeforeEach
    void createMachine(@TempDir Path directory) throws Exception {
        scripts = new TracedScripts(directory);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exit 7",
                "kill -SEGV $$",
                "kill -KILL $$",
                "trap 'echo trapped' TRAP USR1; kill -TRAP $$; kill -USR1 $$",
                "set -o pipefail; yes | head -1",
                "exec setsid sh -c 'exit 3'",
                "grep -E '^Sig(Blk|Ign)' /proc/self/status",
                "sh -c 'kill -STOP $$; echo second' & sleep 0.3; echo first; while kill -CONT $!; do sleep 0.1; done 2>/dev/null",
                "for i in $(seq 300); do true & test -f /etc/passwd || echo absent; done",
                "python3 -c 'import os, threading; threading.Thread(target=os.execlp, args=(\"echo\", \"echo\", \"1\")).start()'",
                // SIGCHLD arrives during a write to a full pipe, and during epoll_wait.
                "python3 -c 'import os, time; os.fork() or (time.sleep(0.2), os._exit(0)); os.write(1, b\"%d\" % os.write(1, bytes(range(256)) * 4000))' | (sleep 1; cksum)",
                "python3 -c 'import ctypes, os, time; os.fork() or (time.sleep(0.1), os._exit(0)); c = ctypes.CDLL(None); print(c.epoll_wait(c.epoll_create1(0), bytes(12), 1, 500))'"
            })
    void givesTheSameOutputAndStatus(String script) throws Exception {
        Result expected = scripts.runUntraced(script);

        Trace trace = scripts.traceScript(script);

        assertThat(trace.result().output()).isEqualTo(expected.output());
        assertThat(trace.result().exit().status()).isEqualTo(expected.exit().status());
        assertThat(trace.dependencies().getUnprovenReason()).isEmpty();
    }

    /** The program must get the same results as without any tracer. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "perl -e 'print syscall(101, 0, 0, 0, 0)'",
                // PTRACE_SEIZE of a child that has started, and is blocked.
                "perl -e '$pid = fork or sleep 60, exit; select(undef, undef, undef, 0.2); print syscall(101, 0x4206, $pid, 0, 0); kill 9, $pid'",
                // The same in a PID namespace, where the machine permits one.
                "unshare --map-root-user --pid --fork perl -e '$pid = fork or sleep 60, exit; select(undef, undef, undef, 0.2); print syscall(101, 0x4206, $pid, 0, 0)'; true",
                // As in a leak sanitizer, a child with CLONE_UNTRACED attaches to its parent.
                "perl -e '$pid = $$; syscall(157, 0x59616d61, -1); if (syscall(56, 0x800011, 0, 0, 0, 0)) { wait } else { print syscall(101, 0x4206, $pid + 0, 0, 0) }'",
                "perl -e '$parameters = \"\\0\" x 120; print syscall(425, 1, $parameters) < 0'"
            })
    void signalTracerDoesNotObstruct(String script) throws Exception {
        Result result =
                scripts.traceScript(script, _ -> CommandObserver.createSignalTracer(null)).result();

        assertThat(result.output()).isEqualTo(scripts.runUntraced(script).output());
        assertThat(result.exit().status()).isZero();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp /bin/grep .; chmod u+s grep; ./grep -E 'TracerPid|NoNewPrivs|Seccomp' /proc/self/status",
                "cp /bin/sh .; chmod u+s sh; printf '#!./sh\\ngrep TracerPid /proc/$$/status' >script; chmod +x script; ./script"
            })
    void unprivilegedSignalTracerDetachesForASetuidProgram(String script) throws Exception {
        Result result = scripts.traceScript(script, _ -> createUnprivilegedTracer()).result();

        assertThat(result.output()).isEqualTo(scripts.runUntraced(script).output());
        assertThat(result.exit().status()).isZero();
    }

    /** Root would keep its privileges under any tracer, so another user runs the program. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "cp /bin/grep .; chmod u+s grep; $AS_NOBODY ./grep -E \"$FIELDS\" /proc/self/status",
                "cp /bin/bash .; chmod u+s bash; printf '#!./bash -p\\ngrep -E \"$FIELDS\" /proc/$$/status' >script; chmod +x script; $AS_NOBODY ./script"
            })
    void setuidProgramGainsItsPrivileges(String commands) throws Exception {
        // setpriv keeps root's capabilities until it has executed env.
        scripts.variables.put(
                "AS_NOBODY", "setpriv --reuid 65534 --regid 65534 --clear-groups env");
        scripts.variables.put("FIELDS", "^(Uid|Gid|Cap|NoNewPrivs|Seccomp)");
        String script = "chmod 755 .; " + commands;
        String expectedOutput = scripts.runUntraced(script).output();
        assumeThat(expectedOutput).as("needs root").contains("Uid:\t65534\t0\t");

        for (ProcessTracer tracer :
                List.of(CommandObserver.createSignalTracer(null), createUnprivilegedTracer())) {
            Result result = scripts.traceScript(script, _ -> tracer).result();

            assertThat(result.output()).isEqualTo(expectedOutput);
            assertThat(result.exit().status()).isZero();
        }
    }

    /** Returns a signal tracer whose thread removes CAP_SYS_PTRACE from its effective set. */
    private static ProcessTracer createUnprivilegedTracer() {
        return new AdaptedTracer(
                CommandObserver.createSignalTracer(null),
                _ -> {
                    try (Arena arena = Arena.ofConfined()) {
                        long header = arena.allocateFrom(JAVA_INT, CAPABILITY_VERSION, 0).address();
                        MemorySegment sets = arena.allocate(JAVA_INT, 6);
                        assertThat(Libc.SYSCALL.callFunction(SYS_CAPGET, header, sets.address()))
                                .isZero();
                        sets.set(JAVA_INT, 0, sets.get(JAVA_INT, 0) & ~(1 << CAP_SYS_PTRACE));
                        assertThat(Libc.SYSCALL.callFunction(SYS_CAPSET, header, sets.address()))
                                .isZero();
                    }
                });
    }

    /** strace first tests ptrace on a child of its own. */
    @Test
    void signalTracerReleasesTheTargetOfALaterPtraceCall() throws Exception {
        String script =
                "perl -e '$pid = fork or sleep 60, exit; select(undef, undef, undef, 0.01) until `cat /proc/$pid/stat` =~ /\\) S/; syscall(101, 2, 0, 0, 0); print syscall(101, 0x4206, $pid, 0, 0); kill 9, $pid'";

        Result result =
                scripts.traceScript(script, _ -> CommandObserver.createSignalTracer(null)).result();

        assertThat(result.output()).isEqualTo("0");
    }

    /** As on AArch64. */
    @ParameterizedTest
    @CsvSource({
        "ulimit -f 1; yes >rows, 25",
        "sleep 60 & kill -KILL $!; wait, 9",
        "yes | head -n 1, 0"
    })
    void observesSignalsWithoutSystemCalls(String script, int expectedSignal) throws Exception {
        AccessRecorder recorder =
                new AccessRecorder(
                        new DependencyDigester(""), new PathScope(List.of(), scripts.root), false);
        Tracer tracer = new Tracer(recorder, false, null, /* observesSyscalls= */ false);

        scripts.traceScript("ulimit -c 0; " + script, _ -> tracer);

        assertThat(tracer.findExternalSignal()).isEqualTo(expectedSignal);
        assertThat(recorder.isProven()).isFalse();
    }

    @Test
    void daemonKeepsWorkingAfterTheCommandHasExited() throws Exception {
        scripts.traceScript(
                "setsid sh -c 'until [ -e ~/start ]; do sleep 0.05; done; touch ~/end' &>/dev/null &");

        Files.createFile(scripts.root.resolve("start"));

        waitUntil("the daemon has created a file", () -> Files.exists(scripts.root.resolve("end")));
    }

    /** PTRACE_SEIZE fails for a process that has a tracer, as it does where ptrace is forbidden. */
    @Test
    void commandRunsUntracedIfPtraceIsRefused() throws Exception {
        Trace trace =
                scripts.traceScript(
                        "grep TracerPid /proc/self/status; exit 3",
                        tracer -> new AdaptedTracer(tracer, TracerTest::seizeProcess));

        assertThat(trace.result().output()).isEqualTo("TracerPid:\t0\n");
        assertThat(trace.result().exit().status()).isEqualTo(3);
        assertThat(trace.dependencies().getUnprovenReason()).contains("could not be traced");
    }

    private static void seizeProcess(int pid) {
        Ptrace ptrace = new Ptrace();
        assertThat(ptrace.seizeProcess(pid)).isZero();
        assertThatNoException().isThrownBy(() -> ptrace.waitForStop(pid));
    }

    /** Passes the pid to {@code prepareAttachment} in the thread that then attaches. */
    private record AdaptedTracer(ProcessTracer tracer, IntConsumer prepareAttachment)
            implements ProcessTracer {
        @Override
        public boolean attachProcess(int pid) {
            prepareAttachment.accept(pid);
            return tracer.attachProcess(pid);
        }

        @Override
        public void handleStop(int pid, int waitStatus) {
            tracer.handleStop(pid, waitStatus);
        }

        @Override
        public int findExternalSignal() throws InterruptedException {
            return tracer.findExternalSignal();
        }

        @Override
        public boolean excludesSignals() {
            return tracer.excludesSignals();
        }

        @Override
        public void handleExit(int pid, int waitStatus) {
            tracer.handleExit(pid, waitStatus);
        }
    }

    @Test
    void reportsThePeakMemoryOfTheCommand() throws Exception {
        Result result = scripts.traceScript("python3 -c 'b\"1\" * (40 << 20)'; :").result();

        assertThat(result.exit().peakResidentBytes()).isBetween(40L << 20, 70L << 20);
    }

    @ParameterizedTest
    @ValueSource(strings = {"perl -e 'syscall(101, 0, 0, 0, 0)'", "~/privileged"})
    void namesTheRemedyForAProgramThatTracingObstructs(String script) throws Exception {
        scripts.changeFiles("cp /bin/true privileged; chmod u+s privileged");

        Trace trace = scripts.traceScript(script);

        assertThat(trace.obstruction()).contains("withoutTracing");
        assertThat(trace.dependencies().isProven()).isFalse();
    }
}
