package io.spotline.execution.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.api.Command;
import io.spotline.api.Dataset;
import io.spotline.api.Job;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PythonFunction;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.environment.EnvironmentTools;
import io.spotline.execution.local.LocalRunner;
import io.spotline.format.partition.Compression;
import io.spotline.testsupport.TestEnvironments;
import io.spotline.testsupport.TestPython;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.zip.ZipException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The branch "intact" succeeds, and then the branch "failing" fails. */
@Timeout(120)
@EnabledOnOs(architectures = "amd64")
class TaskDefectsTest {
    @TempDir Path directory;

    private List<String> branchNames = List.of("intact", "failing");

    /** Returns false if the job fails. */
    private boolean isExcluded(BiFunction<String, Dataset<String>, Dataset<String>> addOperator)
            throws Exception {
        List<String> names = branchNames;
        Job job =
                pipeline ->
                        pipeline.scatter(
                                        names,
                                        name -> name,
                                        String.class,
                                        name ->
                                                addOperator.apply(
                                                        name,
                                                        pipeline.range(1)
                                                                .map(String.class, _ -> name)))
                                .writeText("lines", line -> line);
        LocalRunner.Options options =
                new LocalRunner.Options(1, 64 << 20, Compression.NONE).withMaxFailedBranchCount(1);
        try {
            assertThat(
                            LocalRunner.listFailedBranches(
                                    LocalRunner.runJob(
                                            job,
                                            Map.of(),
                                            options,
                                            Files.createTempDirectory(directory, "output"))))
                    .hasSize(1);
            return true;
        } catch (TaskFailedException exception) {
            assertThat(exception.getFailure().getBranchName()).isEqualTo("failing");
            return false;
        }
    }

    private boolean isExcluded(Command failingCommand) throws Exception {
        return isExcluded(
                (name, lines) ->
                        lines.pipe(
                                name.equals("failing") ? failingCommand : Command.create("cat"),
                                line -> line));
    }

    /** {@code $0} is a directory outside the working directory. */
    private Command createScript(String script) {
        return Command.create(
                "bash", "-c", "ulimit -c 0; read name; " + script, directory.toString());
    }

    private boolean isExcludedBySharedScript(String script) throws Exception {
        Command command = createScript(script);
        return isExcluded((_, lines) -> lines.pipe(command, line -> line));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "exit 1",
                "exit 255",
                "kill -SEGV $$",
                "kill -ABRT $$",
                "cat absent-table",
                "echo x | gzip -d",
                "echo 'Killed is not a base' >&2; exit 1",
                "sleep 60 & kill $!; wait $!; exit 1",
                "dash -c 'tool=$(command -v absent-program); exit 1'",
                "python3 -c 'import json, subprocess; subprocess.run([\"true\"]); json.loads(\"x\")'",
                "python3 -c 'exec(compile(\"1 / 0\", \"/absent/job.py\", \"exec\"))'",
                // GNU parallel probes for the maximum length of a command line.
                "perl -e 'system(\"true\", 1 x 200_000); system(\"true\", 1); exit 1'",
                // As in parallel --halt now, one job fails, and the others are killed.
                "perl -e 'for $job (\"sleep 60\", \"sleep 0.2; exit 1\") { unless ($pid = fork) { setpgrp; exec \"sh\", \"-c\", $job } push @pids, $pid } select(undef, undef, undef, 0.01) until waitpid(-1, 1) > 0; kill 15, -$pids[0]; wait; exit 1'",
                "flock own-lock flock --nonblock own-lock true",
                "perl -e 'use POSIX; die \"bad record\"'",
                "echo 'class A { void main() { Integer.parseInt(\"x\"); } }' >A.java; $TEST_JAVA A.java"
            })
    void excludesBranchWhoseCommandFailsByItself(String script) throws Exception {
        assertThat(isExcluded(createScript(insertJava(script)))).isTrue();
    }

    private static String insertJava(String script) {
        return script.replace("$TEST_JAVA", System.getProperty("java.home") + "/bin/java");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "kill -KILL $$",
                "kill -TERM $$",
                "sh -c 'kill -KILL $$' 2>/dev/null | cat; exit 1",
                "timeout 0.1 sleep 60; exit 1",
                "set -m; false; sleep 60 & sleep 0.1; kill -- -$!; exit 1",
                "sleep 60 & for i in 1 2; do sleep 0.1; env false; done; kill $!; exit 1",
                "python3 -c 'import subprocess; subprocess.run([\"sleep\", \"60\"], timeout=0.1)' 2>/dev/null",
                "absent-program",
                "absent-program 2>/dev/null | false",
                "/absent/program | false",
                "python3 -c 'import subprocess; subprocess.run([\"absent-program\"])' 2>/dev/null",
                "perl -e 'system(\"absent-program\", 1) == 0 or exit 1'",
                "perl -MAbsent -e1",
                "python3 -c 'import absent_module'",
                "python3 -c 'import ctypes; ctypes.CDLL(\"libabsent.so\")'",
                "cat /absent/table",
                "cat /absent/table 2>/dev/null",
                "cd $0; cat absent-table",
                "ln -s /absent/table link; cat link",
                "perl -e 'open(F, \"$ARGV[0].index\") or die \"no index\"' $0/absent",
                "echo x 2>/dev/null >/dev/full",
                "ulimit -v 200000; perl -e '$n = 1 << 30; $x = 1 x $n' 2>/dev/null",
                "ulimit -n 20; perl -e 'open($f[$_], \"/dev/null\") or exit 1 for 1..30'",
                "cat /dev/shm/absent/table",
                "flock $0/lock flock --nonblock $0/lock true",
                "flock $0/lock flock --timeout 0.1 $0/lock true",
                "cat /proc/self/mem 2>/dev/null",
                "perl -MSocket -e 'socket(S, AF_INET, SOCK_STREAM, 0); bind(S, sockaddr_in(0, INADDR_LOOPBACK)); socket(C, AF_INET, SOCK_STREAM, 0); connect(C, getsockname(S)) or exit 1'",
                "$TEST_JAVA -Xmx1000t -version"
            })
    void failsJobIfTheMachineCanHaveCausedTheFailure(String script) throws Exception {
        assertThat(isExcluded(createScript(insertJava(script)))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "env absent-program",
                "absent-program",
                "cat /absent/table",
                "timeout 0.1 sleep 60"
            })
    void disregardsWhatAlsoOccursInASuccessfulRun(String script) throws Exception {
        assertThat(isExcludedBySharedScript(script + "; test $name = intact")).isTrue();
        assertThat(isExcludedBySharedScript(script + "; test $name = intact || other-program"))
                .isFalse();
    }

    /** Runs {@code change} in {@code $0} after each success of {@code script}. */
    private boolean isExcludedAfterChange(String script, String change) throws Exception {
        Command command = createScript(script + " && echo row");
        String path = directory.toString();
        return isExcluded(
                (_, lines) ->
                        lines.pipe(command, line -> line).filter(_ -> runScript(path, change)));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '#',
            value = {
                "cd $0; test -s tab'le' # rm table",
                "cd $0; test -s tab'le' # : >table",
                "ln -s $0/table link; test -s link # : >table",
                "ln -s $0 link; ln -s link/table other; grep -q row other; status=$?; rm other; test $status = 0 # : >table",
                "cd $0; D=$0/volume/data perl -e 'open(F, qq(>$ENV{D}/$$)) or exit 1' # rm -r volume/data",
                "find $0/volume -type f | xargs -r cat | grep -q row # rm volume/data/table"
            })
    void failsJobIfAFileHasChangedSinceASuccessfulRun(String script, String change)
            throws Exception {
        Files.writeString(directory.resolve("table"), "row\n");
        Files.writeString(
                Files.createDirectories(directory.resolve("volume/data")).resolve("table"),
                "row\n");

        assertThat(isExcludedAfterChange(script, change)).isFalse();
    }

    @Test
    void failsJobIfAnotherBranchHasSucceededWithATruncatedFile() throws Exception {
        branchNames = List.of("intact", "other", "failing");
        Files.writeString(directory.resolve("table"), "intact\nother\nfailing\n");

        assertThat(
                        isExcludedAfterChange(
                                "grep -q $name $0/table",
                                "grep -q intact table && echo other >table"))
                .isFalse();
    }

    /** Each JVM examines the counter files of the others, which come and go. */
    @Test
    void disregardsThePerformanceCountersOfOtherJvms() throws Exception {
        Path counterDirectory = Files.createTempDirectory(Path.of("/tmp"), "hsperfdata_");
        Path file = Files.createFile(counterDirectory.resolve("1"));
        try {
            assertThat(
                            isExcludedAfterChange(
                                    "cat " + file + "; test $name = intact", "echo >" + file))
                    .isTrue();
        } finally {
            Files.delete(file);
            Files.delete(counterDirectory);
        }
    }

    @Test
    void failsJobIfTheCommandUsesAServerOnAUnixSocket() throws Exception {
        try (ServerSocketChannel server = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            server.bind(UnixDomainSocketAddress.of(directory.resolve("server")));

            assertThat(
                            isExcludedAfterChange(
                                    "perl -MSocket -e 'socket(S, AF_UNIX, SOCK_STREAM, 0); connect(S, sockaddr_un(\"$ARGV[0]/server\")) or exit 1' $0",
                                    "rm server"))
                    .isFalse();
        }
    }

    @Test
    void failsJobIfTheCommandUsesAServerOnAnAbstractSocket() throws Exception {
        String address = "$address = sockaddr_un(qq(\\0$ARGV[0]));";
        String server = "socket(S, AF_UNIX, SOCK_STREAM, 0); bind(S, $address); listen(S, 9);";
        String client = "socket(C, AF_UNIX, SOCK_STREAM, 0); connect(C, $address) or die; exit 1";
        assertThat(
                        isExcluded(
                                createScript(
                                        "perl -MSocket -e '" + address + server + client + "' $0")))
                .isTrue();
        Process process =
                new ProcessBuilder(
                                "perl",
                                "-MSocket",
                                "-e",
                                address + server + "close STDOUT; sleep 120",
                                directory.toString())
                        .start();
        try {
            process.getInputStream().readAllBytes();

            assertThat(isExcluded(createScript("perl -MSocket -e '" + address + client + "' $0")))
                    .isFalse();
        } finally {
            process.destroyForcibly();
        }
    }

    private static boolean runScript(String workingDirectory, String script) {
        try {
            return new ProcessBuilder("sh", "-c", script)
                            .directory(Path.of(workingDirectory).toFile())
                            .start()
                            .waitFor()
                    == 0;
        } catch (IOException | InterruptedException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Test
    void failsJobIfMalformedOutputFollowsAFaultThatTheCommandIgnores() throws Exception {
        Command command = createScript("test $name = intact || absent-program; echo $name");

        assertThat(
                        isExcluded(
                                (_, lines) ->
                                        lines.pipe(command, line -> line)
                                                .filter(
                                                        line -> {
                                                            if (line.equals("failing")) {
                                                                throw new MalformedRecordException(
                                                                        "truncated");
                                                            }
                                                            return true;
                                                        })))
                .isFalse();
    }

    @Test
    void attributesTimeoutAndMissingProgramToMachine() throws Exception {
        assertThat(isExcluded(Command.create("sleep", "60").withTimeout(Duration.ofMillis(100))))
                .isFalse();
        assertThat(isExcluded(Command.create("absent-program"))).isFalse();
    }

    @Test
    void observesCommandWithoutTracing() throws Exception {
        assertThat(isExcluded(createScript("exit 1").withoutTracing())).isTrue();
        assertThat(isExcluded(createScript("absent-program | false").withoutTracing())).isFalse();
    }

    @Test
    void observesCommandInAnEnvironment() throws Exception {
        assumeTrue(EnvironmentTools.findFault().isEmpty(), "this machine cannot run environments");
        String archive = TestEnvironments.packCondaEnvironment(directory, Map.of()).toString();

        assertThat(isExcluded(createScript("exit 1").withEnvironment(archive))).isTrue();
        assertThat(isExcluded(Command.create("absent-program").withEnvironment(archive))).isFalse();
    }

    public record Row(String name) {}

    @ParameterizedTest
    @CsvSource({"int(name), true", "open('/absent/model'), false"})
    void observesBatchFunction(String statement, boolean expected) throws Exception {
        Path module =
                Files.writeString(
                        directory.resolve("function.py"),
                        """
                        def run(batch):
                            name = batch["name"][0].as_py()
                            if name == "failing":
                                %s
                            return batch
                        """
                                .formatted(statement));
        PythonFunction function =
                PythonFunction.create(
                        "function:run",
                        Command.create(TestPython.getPath()).withSideFiles(module.toString()));

        assertThat(
                        isExcluded(
                                (_, lines) ->
                                        lines.map(Row.class, Row::new)
                                                .mapBatches(Row.class, function)
                                                .map(String.class, Row::name)))
                .isEqualTo(expected);
    }

    private boolean isExcluded(RuntimeException exception) throws Exception {
        return isExcluded(
                (_, lines) ->
                        lines.filter(
                                line -> {
                                    if (line.equals("failing")) {
                                        throw exception;
                                    }
                                    return true;
                                }));
    }

    @Test
    @ExpectedToFail("Only another run of a branch that has succeeded would reveal the outage.")
    void failsJobForAnOutageThatLeavesNoTrace() throws Exception {
        assertThat(isExcluded(new IllegalStateException("the service is unavailable"))).isFalse();
    }

    @Test
    void classifiesExceptionOfFunctionByItsCauses() throws Exception {
        assertThat(isExcluded(new NumberFormatException("Killed"))).isTrue();
        assertThat(isExcluded(new MalformedRecordException("Killed is not a base"))).isTrue();
        assertThat(isExcluded(new UncheckedIOException(new ZipException()))).isTrue();
        for (Throwable cause :
                List.of(
                        new NoSuchFileException("/mnt/table"),
                        new IllegalArgumentException("no reference at file:///absent/genome.fa"),
                        new OutOfMemoryError(),
                        new IOException("No space left on device"),
                        new IOException("Input/output error"),
                        new SQLException("Connection reset"),
                        new ClassNotFoundException())) {
            assertThat(isExcluded(new IllegalStateException(cause))).as("%s", cause).isFalse();
        }
    }
}
