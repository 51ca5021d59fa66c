package io.spotline.execution.pipe;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.execution.TestJobs;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A command's output counts only if no signal from outside has reached one of its processes. */
@Timeout(60)
@EnabledOnOs(architectures = "amd64")
class ExternalSignalsTest {
    /** Exits with 0 once it has noticed a signal, in the way that its second argument names. */
    private static final String TOOL =
            """
            import ctypes, os, resource, select, signal, sys, time
            libc = ctypes.CDLL(None)
            pid_file, mode = sys.argv[1:]
            numbers = {signal.SIGTERM, signal.SIGUSR1, signal.SIGALRM, signal.SIGXCPU, 40}
            mask = sum(1 << number - 1 for number in numbers).to_bytes(128, "little")
            for number in numbers:
                signal.signal(number, lambda *_: os._exit(0))
            if mode not in ("handler", "cpu_limit"):
                signal.pthread_sigmask(signal.SIG_BLOCK, numbers)
            if mode == "cpu_limit":
                resource.setrlimit(resource.RLIMIT_CPU, (1, 60))
            with open(pid_file, "w") as file:
                print(os.getpid(), file=file)
            if mode == "sigwait":
                signal.sigwait(numbers)
            elif mode == "sigwait_without_info":
                libc.sigwaitinfo(mask, None)
            elif mode == "signalfd":
                os.read(libc.signalfd(-1, mask, 0), 1024)
            elif mode == "polled_signalfd":
                select.select([libc.signalfd(-1, mask, 0)], [], [])
            else:
                while not signal.sigpending():
                    mode == "cpu_limit" or time.sleep(0.01)
            """;

    private static final String SENDER =
            """
            import ctypes, os, sys, time
            libc = ctypes.CDLL(None)
            while not os.path.getsize(sys.argv[1]):
                time.sleep(0.01)
            pid = int(open(sys.argv[1]).read())
            """;

    @TempDir Path directory;
    private @Nullable Process sender;

    @AfterEach
    void stopSender() {
        if (sender != null) {
            sender.destroyForcibly();
        }
    }

    /**
     * In {@code script}, {@code tool MODE} runs the tool, and {@code $0} is the file of its pid.
     */
    private Command createCommand(String script, String sendingStatement) throws Exception {
        String pidFile = Files.createFile(directory.resolve("pid")).toString();
        sender = new ProcessBuilder("python3", "-c", SENDER + sendingStatement, pidFile).start();
        Path tool = Files.writeString(directory.resolve("tool.py"), TOOL);
        return Command.create(
                "bash",
                "-c",
                "tool() { python3 %s $0 $1; }; cat; %s".formatted(tool, script),
                pidFile);
    }

    private static Job createPipeJob(Command command) {
        return pipeline ->
                pipeline.range(1).pipe(command, String::valueOf).writeText("lines", line -> line);
    }

    private static void checkRejection(Job job, int signal) {
        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("interrupted by signal " + signal);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "9  # os.kill(pid, 9) # set -euo pipefail; sort <(tool handler)",
                "9  # os.kill(pid, 9) # echo $(tool handler)",
                "9  # os.kill(pid, 9) # tool handler | sort",
                "9  # os.kill(pid, 9) # sleep 60 & kill -KILL $!; tool handler | sort",
                "9  # libc.syscall(234, pid, pid, 9) # tool handler | sort",
                "6  # os.kill(pid, 6) # ulimit -c 0; tool handler | sort",
                "10 # os.kill(pid, 10) # tool handler",
                "14 # os.kill(pid, 14) # tool handler",
                "40 # os.kill(pid, 40) # tool handler",
                "15 # libc.sigqueue(pid, 15, None) # tool handler",
                "15 # libc.syscall(234, pid, pid, 15) # tool handler",
                "15 # os.kill(pid, 15) # tool sigwait",
                "15 # os.kill(pid, 15) # tool sigwait_without_info",
                "15 # os.kill(pid, 15) # tool signalfd",
                "15 # os.kill(pid, 15) # tool polled_signalfd",
                "15 # os.kill(pid, 15) # tool sigpending",
                "24 # pass # tool cpu_limit"
            })
    void rejectsOutputOfPipe(int signal, String sendingStatement, String script) throws Exception {
        checkRejection(createPipeJob(createCommand(script, sendingStatement)), signal);
    }

    @Test
    void rejectsOutputOfPipeByKeyAfterAKillOfItsBackgroundProcess() throws Exception {
        Command command = createCommand("tool handler >result &", "os.kill(pid, 9)");

        checkRejection(
                pipeline ->
                        pipeline.range(1)
                                .keyByLong(number -> number)
                                .pipeByKey(
                                        command, String.class, (_, _, call, _) -> call.runCommand())
                                .writeText("lines", line -> line),
                9);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sleep 60 & kill -KILL $!; wait",
                "timeout -s KILL 0.2 sh -c 'sleep 60 & sleep 60'",
                "timeout -s KILL 0.1 sh -c 'while :; do sleep 60 & done'",
                "set -m; (sleep 60 | sleep 60) & kill -KILL -- -$!; wait",
                "yes | head -n 0",
                "perl -e '$SIG{ALRM} = sub { exit }; alarm 1; sleep 60'",
                "python3 -c 'import os, threading, time; threading.Thread(target=time.sleep, args=[60]).start(); os.kill(os.getpid(), 9)'",
                "python3 -c 'import signal; signal.raise_signal(9)'",
                "python3 -c 'import os, signal; signal.pidfd_send_signal(os.pidfd_open(os.getpid()), 9)'",
                "sh -c 'setpriv --pdeathsig KILL sleep 60 & sleep 0.5' | cat",
                // The kernel sends it at the exit of the thread that has started the process.
                "perl -Mthreads -e 'async { exec qw(setpriv --pdeathsig KILL sleep 60) unless fork; sleep 1 }->join; wait'",
                "sh -c 'setpriv --pdeathsig TERM sleep 5 & sleep 0.5' | cat",
                "unshare -rpf sh -c 'sleep 60 & sleep 60 & kill -KILL $!; sleep 0.1'",
                "timeout 0.5 unshare -rpf sh -c 'sleep 60; :'",
                "tool sigwait & until test -s $0; do sleep 0.01; done; kill $(cat $0); wait",
                "tool signalfd & until test -s $0; do sleep 0.01; done; kill $(cat $0); wait",
                "tool sigpending & until test -s $0; do sleep 0.01; done; kill $(cat $0); wait"
            })
    void acceptsSignalsOfTheCommandItself(String script) throws Exception {
        Job job = createPipeJob(createCommand(script + "; true", "pass"));

        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lines"))
                .containsExactly("0");
    }

    @Test
    void rejectsOutputAfterTheCommandHasUsedPtrace() throws Exception {
        Command command =
                createCommand(
                        "perl -e 'syscall(101, 2, 0, 0, 0)'; tool handler", "os.kill(pid, 15)");

        checkRejection(createPipeJob(command.withoutTracing()), 15);
    }

    /** The child of perl asks for PTRACE_TRACEME, and is blocked or has exited at the signal. */
    @ParameterizedTest
    @CsvSource({"9, exit", "15, exit", "15, sleep 60"})
    void rejectsOutputBesideAProcessThatHasAnotherTracer(int signal, String statement)
            throws Exception {
        Command command =
                createCommand(
                        "read pid < <(perl -e '$| = 1; if (fork) { wait } else { syscall(101, 0, 0, 0, 0); print \"$$\\n\"; %s }'); %s; tool handler | sort; kill -9 $pid; true"
                                .formatted(
                                        statement, statement.equals("exit") ? "wait $!" : "true"),
                        "os.kill(pid, %d); time.sleep(60)".formatted(signal));

        checkRejection(createPipeJob(command.withoutTracing()), signal);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 15})
    void acceptsASignalFromAProcessThatHasAnotherTracer(int signal) throws Exception {
        Command command =
                createCommand(
                        "sleep 60 & perl -e 'syscall(101, 0, 0, 0, 0); kill %d, shift' $!; wait; true"
                                .formatted(signal),
                        "pass");

        assertThat(
                        TestJobs.runJob(
                                        createPipeJob(command.withoutTracing()),
                                        TestJobs.LARGE_BUDGET)
                                .getLines("lines"))
                .containsExactly("0");
    }

    @Test
    @ExpectedToFail("A process has only one tracer, so the worker detaches for a debugger.")
    void rejectsOutputAfterASignalToAProcessThatHasAnotherTracer() throws Exception {
        Command command =
                createCommand(
                        "perl -e 'if (fork) { wait } else { syscall(101, 0, 0, 0, 0); open(F, \">$ARGV[0]\"); print F $$; close F; sleep 60 }' $0",
                        "os.kill(pid, 9)");

        checkRejection(createPipeJob(command.withoutTracing()), 9);
    }

    @ParameterizedTest
    @ValueSource(ints = {9, 15})
    void rejectsOutputAfterASetuidProgramIfTheWorkerHasCapSysPtrace(int signal) throws Exception {
        // Bit 19 is the highest of the fifth hexadecimal digit from the right.
        assumeThat(Files.readString(Path.of("/proc/self/status")))
                .containsPattern("CapEff:\t.{11}[89a-f]");
        Command command =
                createCommand(
                        "cp /bin/true .; chmod u+s true; ./true; tool handler | sort",
                        "os.kill(pid, %d)".formatted(signal));

        checkRejection(createPipeJob(command.withoutTracing()), signal);
    }

    @Test
    void acceptsPausesAndIgnoredSignals() throws Exception {
        Command command =
                createCommand(
                        "trap '' HUP; echo $$ >$0; while test -s $0; do sleep 0.01; done",
                        "for number in 1, 28, 19, 18, 20, 18: os.kill(pid, number); time.sleep(0.05)\n"
                                + "os.truncate(sys.argv[1], 0)");

        assertThat(TestJobs.runJob(createPipeJob(command), TestJobs.LARGE_BUDGET).getLines("lines"))
                .containsExactly("0");
    }
}
