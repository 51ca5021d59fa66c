package io.spotline.execution.pipe;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.assertj.core.api.InstanceOfAssertFactories.PATH;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.execution.RandomlyDividedJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.process.ChildProcess;
import io.spotline.execution.trace.CommandObserver;
import io.spotline.protocol.message.FailureKind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The signals, the session and the stderr of commands. */
@Timeout(60)
class CommandIsolationTest {
    private static final String SECRET = System.getenv("AWS_SECRET_ACCESS_KEY");
    private static volatile List<ProcessHandle> otherChildren = List.of();

    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsASignalToAllProcessesAsFaultOfWorker(int exitStatus) throws Exception {
        otherChildren = ProcessHandle.current().descendants().toList();
        Path marker = directory.resolve("started");
        Thread signaller =
                Thread.ofPlatform()
                        .start(
                                () -> {
                                    while (!Files.exists(marker)) {
                                        Thread.onSpinWait();
                                    }
                                    signalChildren();
                                });

        TaskFailedException failure =
                catchFailure(
                        "trap 'exit %d' TERM; cat; : >%s; while :; do sleep 0.05; done"
                                .formatted(exitStatus, marker));

        signaller.join();
        assertThat(failure).hasMessageContaining("interrupted by signal 15");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    /** The other processes receive the signal only once the command's output is being parsed. */
    @Test
    void rejectsStatusZeroIfTheSignalReachesTheCommandFirst() throws Exception {
        otherChildren = ProcessHandle.current().descendants().toList();
        String input = Files.writeString(directory.resolve("input"), "a\n").toString();
        Command command = Command.create("sh", "-c", "trap 'exit 0' TERM; cat; kill $$; echo b");

        TaskFailedException failure =
                catchFailure(
                        pipeline ->
                                pipeline.readText(input)
                                        .pipe(command, line -> line)
                                        .writeText(
                                                "lines",
                                                line -> {
                                                    signalChildren();
                                                    return line;
                                                }));

        assertThat(failure).hasMessageContaining("interrupted by signal 15");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HUP", "TERM"})
    void rejectsStatusZeroAfterASignalToTheCommandAlone(String signal) throws Exception {
        TaskFailedException failure = catchExternalSignal(signal, UnaryOperator.identity());

        assertThat(failure).hasMessageContaining("interrupted by signal");
    }

    @Test
    void rejectsStatusZeroAfterASignalToAnUntracedCommandAlone() throws Exception {
        assertThat(catchExternalSignal("TERM", Command::withoutTracing))
                .hasMessageContaining("interrupted by signal");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "trap : TERM; kill $$",
                "sleep 60 & sleep 0.1; kill $!; wait",
                "timeout 0.1 sleep 60",
                "unshare -rpf sh -c 'sleep 60 & sleep 0.1; kill $!; wait'"
            })
    void acceptsSignalsThatACommandSendsToItsOwnProcesses(String script) throws Exception {
        assertThat(catchFailure(script + "; cat")).isNull();
        try (var parts = Files.list(directory.resolve("output/lines"))) {
            assertThat(parts).singleElement(PATH).hasContent("a\n");
        }
    }

    /** A piece or run outlives its attempt, so the check at the attempt's end is too late. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void storesNoPieceAfterASignalToAllProcesses(boolean hasShuffle) throws Exception {
        otherChildren = ProcessHandle.current().descendants().toList();
        String input = Files.writeString(directory.resolve("input"), "a\n".repeat(50)).toString();
        Command command = Command.create("cat").withBatchBytes(2);
        Job job =
                pipeline -> {
                    Dataset<String> lines =
                            pipeline.readText(input)
                                    .pipe(command, line -> line)
                                    .map(
                                            String.class,
                                            line -> {
                                                signalChildren();
                                                return line;
                                            });
                    (hasShuffle ? lines.repartition() : lines).writeText("lines", line -> line);
                };

        for (int seed = 0; seed < 4; seed++) {
            try (RandomlyDividedJob divided =
                    new RandomlyDividedJob(JobLoader.loadJob(job, Map.of()), seed)) {
                assertThatThrownBy(() -> TestJobs.runJob(divided, TestJobs.LARGE_BUDGET))
                        .hasMessageContaining("interrupted by signal 15");
                assertThat(divided.getPieceCount()).isZero();
            }
        }
    }

    @Test
    void signalToTheProcessGroupReachesOnlyTheCommand() throws Exception {
        assertThat(catchFailure("cat; trap '' TERM; kill 0; exit 7"))
                .hasMessageContaining("exited with status 7");
    }

    /** The program setsid forks, and loses the exit status, only if it cannot call setsid(). */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "exec setsid sh -c 'exit 7'",
                "exec perl -e 'setpgrp or die; exit 7'",
                "exec perl -MPOSIX -e 'setsid > 0 or die; exit 7'"
            })
    void permitsTheCommandToStartItsOwnSession(String script) throws Exception {
        assertThat(catchFailure("cat; " + script)).hasMessageContaining("exited with status 7");
    }

    /** A killed JVM closes the watchdog's stdin, as {@code killSession} does. */
    @ParameterizedTest
    @CsvSource({"env, false", "setsid, false", "env, true", "setsid, true"})
    void killsAllProcessGroupsOfTheSession(String program, boolean isTraced) throws Exception {
        CommandObserver observer =
                new CommandObserver(new DependencyDigester(""), List.of(directory), false);
        Path pidFile = directory.resolve("pid");
        CommandSession session = new CommandSession(directory);
        String script = "timeout 600 sh -c 'echo $$ >pid; exec sleep 600' & wait";
        ChildProcess process =
                session.startProcess(
                        List.of(program, "sh", "-c", script),
                        System.getenv(),
                        isTraced ? observer.createTracer(null) : null);
        waitUntil("the orphan runs", () -> pidFile.toFile().length() > 0);

        session.killSession();

        waitUntil("the command has exited", () -> process.findExit().isPresent());
        process.close();
        assertThat(process.findExit().orElseThrow().status()).isEqualTo(137);
        Path executable = Path.of("/proc", Files.readString(pidFile).strip(), "exe");
        waitUntil("the orphan has exited", () -> !Files.exists(executable));
    }

    /** Only the first script may spare its task the wait for a signal to the other processes. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            quoteCharacter = '`',
            value = {
                "true  # true  # echo a | cat; false; exit 0",
                "false # false # echo a | cat",
                "false # true  # trap 'exit 0' TERM; kill $$",
                "false # true  # sh -c 'kill -KILL $$' | cat",
                "false # true  # perl -MPOSIX -e 'sigprocmask(SIG_BLOCK, POSIX::SigSet->new(15)); kill 15, $$; sigpending(POSIX::SigSet->new)'",
                "false # true  # perl -MSocket -e 'socket(S, AF_UNIX, SOCK_DGRAM, 0)'"
            })
    void provesTheAbsenceOfSignalsOnlyByTracing(
            boolean isUnsignalled, boolean isTraced, String script) throws Exception {
        CommandObserver observer =
                new CommandObserver(new DependencyDigester(""), List.of(directory), false);
        try (ChildProcess process =
                new ChildProcess(
                        List.of("sh", "-c", script),
                        System.getenv(),
                        directory,
                        isTraced ? observer.createTracer(null) : null)) {
            process.executeProgram();

            assertThat(process.waitForExit(Duration.ofMinutes(1))).isTrue();
            assertThat(process.waitForDescendants(Duration.ofMinutes(1))).isEqualTo(isTraced);
            assertThat(process.findExit().orElseThrow().status()).isZero();
            assertThat(process.isUnsignalled()).isEqualTo(isUnsignalled);
        }
    }

    @Test
    void keepsLinesThatAreRedirectedToDevStderr() throws Exception {
        assertThat(catchFailure("cat; for n in 1 2 3; do echo line $n >/dev/stderr; done; exit 1"))
                .hasMessageEndingWith("End of stderr:\nline 1\nline 2\nline 3");
    }

    /** With 2,490 further bytes, the message's part of stderr starts inside the secret. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2_490})
    void redactsTheSecretKeyInTheFailure(int paddingBytes) throws Exception {
        TaskFailedException failure =
                catchFailure(
                        "cat; printf \"$AWS_SECRET_ACCESS_KEY%s\" >&2; exit 1"
                                .formatted("-".repeat(paddingBytes)));

        assertThat(failure.getFailure().toString())
                .contains("[redacted]")
                .doesNotContain(SECRET.substring(SECRET.length() - 8));
    }

    @Test
    void redactsASecretArgumentBeforeTheTruncation() throws Exception {
        // The message has 500 characters of the arguments, which start with "[sh, -c, ".
        String prefix = "cat; exit 1 #";
        int secretPrefixLength = SECRET.length() - 1;
        String padding = "-".repeat(500 - 9 - prefix.length() - secretPrefixLength);

        assertThat(catchFailure(prefix + padding + SECRET).getFailure().toString())
                .doesNotContain(SECRET.substring(0, secretPrefixLength));
    }

    private static void signalChildren() {
        ProcessHandle.current()
                .descendants()
                .filter(child -> !otherChildren.contains(child))
                .forEach(ProcessHandle::destroy);
    }

    /** Starts a process that sends {@code signal} once {@code pidFile} names its receiver. */
    static Process startSignaller(Path pidFile, String signal) throws Exception {
        String script = "until test -s $0; do sleep 0.05; done; kill -$1 $(cat $0)";
        return new ProcessBuilder("sh", "-c", script, pidFile.toString(), signal).start();
    }

    private TaskFailedException catchExternalSignal(String signal, UnaryOperator<Command> configure)
            throws Exception {
        Path pidFile = directory.resolve("pid");
        Process signaller = startSignaller(pidFile, signal);
        try {
            String script = "trap 'exit 0' $1; cat; echo $$ >$0; while :; do sleep 0.05; done";
            return catchFailure(
                    configure.apply(
                            Command.create("sh", "-c", script, pidFile.toString(), signal)));
        } finally {
            signaller.destroy();
        }
    }

    private TaskFailedException catchFailure(String script) throws Exception {
        return catchFailure(Command.create("sh", "-c", script));
    }

    private TaskFailedException catchFailure(Command command) throws Exception {
        String input = Files.writeString(directory.resolve("input"), "a\n").toString();
        return catchFailure(
                pipeline ->
                        pipeline.readText(input)
                                .pipe(command, line -> line)
                                .writeText("lines", line -> line));
    }

    private TaskFailedException catchFailure(Job job) {
        return catchThrowableOfType(
                TaskFailedException.class,
                () -> LocalRunner.runJob(job, Map.of(), directory.resolve("output")));
    }
}
