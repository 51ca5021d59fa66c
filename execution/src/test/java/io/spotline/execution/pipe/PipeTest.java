package io.spotline.execution.pipe;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Command;
import io.spotline.api.Job;
import io.spotline.api.OutputOptions;
import io.spotline.api.TsvOptions;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.local.LocalRunner;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.format.source.TsvFormat;
import io.spotline.protocol.message.FailureKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class PipeTest {
    record Count(int lineCount) {}

    @TempDir Path directory;
    private final ByteArrayOutputStream commandLog = new ByteArrayOutputStream();

    @Test
    void startsOneProcessPerBatch() throws Exception {
        Command command = Command.create("paste", "-s", "-d", ",").withBatchBytes(4);

        assertThat(runPipe("a\nb\nccccc\nd\n", command)).isEqualTo("a,b\nccccc\nd\n");
    }

    @Test
    void streamsMoreThanPipeBuffersHold() throws Exception {
        String text = "0123456789é\n".repeat(40_000);

        assertThat(runPipe(text, Command.create("cat")).equals(text)).isTrue();
    }

    @Test
    void passesNonAsciiTextThroughJavaCommand() throws Exception {
        Path source =
                Files.writeString(
                        directory.resolve("Echo.java"),
                        "void main() { System.out.println(IO.readln()); }");
        String launcher = Path.of(System.getProperty("java.home"), "bin", "java").toString();

        assertThat(runPipe("TNF-α\n", Command.create(launcher, source.toString())))
                .isEqualTo("TNF-α\n");
    }

    @Test
    void sortsByBytes() throws Exception {
        assertThat(runPipe("😀\né\na\n_\nB\n", Command.create("sort")))
                .isEqualTo("B\n_\na\né\n😀\n");
    }

    @Test
    void keepsEmptyLineAtEndOfBatch() throws Exception {
        assertThat(runPipe("a\n\nb\n", Command.create("cat").withBatchBytes(3)))
                .isEqualTo("a\n\nb\n");
    }

    @Test
    void passesArgumentsWithoutShell() throws Exception {
        assertThat(runPipe("a\n", Command.create("sed", "s/a/$HOME; `id` */")))
                .isEqualTo("$HOME; `id` *\n");
    }

    @Test
    void startsNoProcessForEmptyPartition() throws Exception {
        assertThat(runPipe("", Command.create("false"))).isEmpty();
    }

    @Test
    void parsesOutputWithFormatAndWritesItCompressed() throws Exception {
        Path input = Files.writeString(directory.resolve("input.csv"), "line_count\n5\n7\n");
        OutputOptions options =
                OutputOptions.DEFAULT
                        .withCompression(OutputOptions.Compression.GZIP)
                        .withHeader("count");

        runJob(
                pipeline ->
                        pipeline.readCsv(input.toString(), Count.class, ',')
                                .pipe(
                                        Command.create("wc", "-l"),
                                        Count::toString,
                                        new TsvFormat<>(Count.class, TsvOptions.DEFAULT))
                                .writeTsv("lines", options));

        Path part = listParts().getFirst();
        assertThat(part.toString()).endsWith(".tsv.gz");
        assertThat(new GZIPInputStream(Files.newInputStream(part))).hasContent("count\n2\n");
    }

    @Test
    void shipsSideFilesUnchangedAndOnce() throws Exception {
        Path side = Files.createDirectory(directory.resolve("side files"));
        byte[] bytes = new byte[1_000_000];
        new Random(1).nextBytes(bytes);
        Path original = Files.write(side.resolve("data 1%.gz"), bytes);
        Files.createFile(side.resolve("empty"));
        Path script =
                Files.writeString(
                        directory.resolve("script"),
                        "#!/bin/sh\nset -e\ncat >/dev/null\ncmp 'data 1%.gz' \"$1\"\ntest -f empty\nls -i empty\n");
        Command command =
                Command.create("./script", original.toString())
                        .withSideFiles(side + "/*")
                        .withSideFiles(script.toString());

        runJob(
                pipeline ->
                        pipeline.range(8)
                                .pipe(command, String::valueOf)
                                .writeText("lines", line -> line));

        List<String> inodes = readOutput().lines().toList();
        assertThat(inodes).hasSize(8).containsOnly(inodes.getFirst());
    }

    @Test
    void rejectsSideFilesWithEqualNames() throws Exception {
        String glob = Files.createFile(directory.resolve("index")).toString();
        Command command = Command.create("cat").withSideFiles(glob).withSideFiles(glob);

        assertThatThrownBy(() -> runPipe("a\n", command))
                .hasMessageContaining("\"index\" is invalid or occurs twice");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            textBlock =
                    """
                    cat; echo bad index >&2; exit 3 | exited with status 3. End of stderr:/bad index
                    echo bad option >&2; exit 2     | exited with status 2. End of stderr:/bad option
                    cat; kill -KILL $$              | exited with status 137 (signal 9)
                    head -n 1                       | exited before it had read all of its input
                    """)
    void rejectsOutputOfCommandThatFails(String script, String expectedMessage) {
        TaskFailedException failure =
                catchThrowableOfType(
                        TaskFailedException.class,
                        () ->
                                runPipe(
                                        "0123456789\n".repeat(40_000),
                                        Command.create("sh", "-c", script)));

        assertThat(failure).hasMessageContaining(expectedMessage.replace('/', '\n'));
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_TASK);
        assertThat(failure.getFailure().getOperatorName()).startsWith("pipe at PipeTest.java");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "tee >(sleep 0.3; sort) >/dev/null",
                "exec > >(sleep 0.3; cat); sort",
                "(sleep 0.3; sort) <&0 &"
            })
    void waitsForOutputOfBackgroundProcesses(String script) throws Exception {
        assertThat(runPipe("b\na\n", Command.create("bash", "-c", script))).isEqualTo("a\nb\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"true", "read line; echo $line"})
    void rejectsUnreadInputThatFitsPipeBuffer(String script) {
        assertThatThrownBy(() -> runPipe("a\nb\n", Command.create("sh", "-c", script)))
                .hasMessageContaining("exited before it had read all of its input");
    }

    @Test
    void waitsForABackgroundProcessThatWritesAFile() throws Exception {
        try (CommandProcess process =
                startScript(
                        "(sleep 2; echo complete >out.txt) >/dev/null 2>&1 &",
                        new AtomicBoolean())) {
            process.includeBackgroundProcesses();
            process.finishProcess();
        }

        assertThat(directory.resolve("out.txt")).hasContent("complete");
    }

    @Test
    void waitsForBackgroundProcessesThatForkAndExit() throws Exception {
        try (CommandProcess process =
                startScript(
                        "exec >out.txt; write() { echo $1; [ $1 = 500 ] || write $(($1 + 1)) & }; write 1",
                        new AtomicBoolean())) {
            process.includeBackgroundProcesses();
            process.finishProcess();

            assertThat(Files.readAllLines(directory.resolve("out.txt")).size()).isEqualTo(500);
        }
    }

    @Test
    void waitsForABackgroundProcessThatWritesWithoutComputing() throws Exception {
        try (CommandProcess process =
                startScript(
                        "exec >out.txt; for i in $(seq 30); do echo $i; sleep 0.2; done &",
                        Duration.ofSeconds(4),
                        new AtomicBoolean())) {
            process.includeBackgroundProcesses();
            process.finishProcess();
        }

        assertThat(Files.readAllLines(directory.resolve("out.txt"))).hasSize(30);
    }

    @Test
    void killsIdleBackgroundProcessThatCouldWriteAFile() throws Exception {
        try (CommandProcess process =
                startScript(
                        "(sleep 1000; echo late >out.txt) >/dev/null & echo $!",
                        Duration.ofSeconds(2),
                        new AtomicBoolean())) {
            Path commandLine = Path.of("/proc", waitUntilOutputExists().strip(), "cmdline");
            process.includeBackgroundProcesses();

            assertThatThrownBy(process::finishProcess)
                    .isInstanceOf(CommandFailedException.class)
                    .hasMessageContaining("background process");
            waitUntil(
                    "the background process has exited",
                    () -> !readIfPresent(commandLine).contains("sleep"));
        }
    }

    @Test
    @ExpectedToFail("A process that appends to a log resembles the writer of an output file.")
    void finishesDespiteABackgroundProcessThatLogsForever() throws Exception {
        AtomicBoolean isCancelled = new AtomicBoolean();
        try (CommandProcess process =
                startScript(
                        "(while true; do date; sleep 1; done) >monitor.log 2>&1 &",
                        Duration.ofHours(1),
                        isCancelled)) {
            process.includeBackgroundProcesses();
            CompletableFuture.delayedExecutor(5, TimeUnit.SECONDS)
                    .execute(() -> isCancelled.set(true));

            process.finishProcess();

            assertThat(isCancelled).isFalse();
        }
    }

    @Test
    void killsAndNamesABackgroundProcessThatLogsForever() throws Exception {
        try (CommandProcess process =
                startScript(
                        "(while true; do echo alive; sleep 0.2; done) >monitor.log 2>&1 & echo $!",
                        Duration.ofSeconds(2),
                        new AtomicBoolean())) {
            Path commandLine = Path.of("/proc", waitUntilOutputExists().strip(), "cmdline");
            process.includeBackgroundProcesses();

            assertThatThrownBy(process::finishProcess)
                    .isInstanceOf(CommandFailedException.class)
                    .hasMessageContainingAll("background processes [sh", "setsid");
            assertThat(commandLog.toString(UTF_8)).containsOnlyOnce("background processes [sh");
            waitUntil(
                    "the background process has exited",
                    () -> !readIfPresent(commandLine).contains("monitor.log"));
        }
    }

    @Test
    void killsIdleBackgroundProcessThatKeepsStdoutOpen() throws Exception {
        try (CommandProcess process =
                startScript("sleep 1000 & echo $!", Duration.ofMillis(100), new AtomicBoolean())) {
            Path commandLine = Path.of("/proc", waitUntilOutputExists().strip(), "cmdline");

            assertThatThrownBy(process::finishProcess)
                    .isInstanceOf(CommandFailedException.class)
                    .hasMessageContaining("a background process kept its stdout open");
            waitUntil(
                    "the background process has exited",
                    () -> !readIfPresent(commandLine).contains("sleep"));
        }
    }

    @Test
    void reportsFullDiskAsFaultOfMachine() throws Exception {
        Files.createSymbolicLink(directory.resolve("stdout"), Path.of("/dev/full"));
        try (CommandProcess process = startScript("echo a || true", new AtomicBoolean())) {
            assertThatThrownBy(process::finishProcess)
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("copying the output");
        }
    }

    @Test
    void keepsNoFileOfTheStandardError() throws Exception {
        try (CommandProcess process = startScript("seq 100000 >&2", new AtomicBoolean())) {
            process.finishProcess();
        }

        assertThat(commandLog.toString(UTF_8)).hasLineCount(100_000);
        assertThat(directory).isDirectoryNotContaining(file -> file.toFile().length() > 0);
    }

    @Test
    void deletesATreeWhosePathsExceedTheLimit() throws Exception {
        Command command =
                Command.create(
                        "bash",
                        "-ec",
                        "cat; for level in $(seq 50); do mkdir $0; chmod u-w .; cd $0; done",
                        "d".repeat(200));
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .pipe(command, String::valueOf)
                                .writeText("lines", line -> line);

        assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lines"))
                .containsExactly("0");
    }

    /** The script waits until its output is on disk, and then damages it. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "printf X 1<>../stdout",
                "printf '\\377' 1<>../stdout",
                "truncate -s 2 ../stdout"
            })
    void reportsDamagedOutputFileAsFaultOfWorker(String damageScript) {
        String script = "cat; until grep -q b ../stdout; do sleep 0.01; done; " + damageScript;

        TaskFailedException failure =
                catchThrowableOfType(
                        TaskFailedException.class,
                        () -> runPipe("a\nb\n", Command.create("sh", "-c", script)));

        assertThat(failure).hasMessageContaining("stdout is damaged");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void reportsDamagedSideFileAsFaultOfWorker(int exitStatus) throws Exception {
        Path sideFile = Files.writeString(directory.resolve("index"), "intact");
        String script = "chmod u+w index; printf X 1<>index; cat - index; exit " + exitStatus;
        Command command = Command.create("sh", "-c", script).withSideFiles(sideFile.toString());

        TaskFailedException failure =
                catchThrowableOfType(TaskFailedException.class, () -> runPipe("a\n", command));

        assertThat(failure).hasMessageContaining("index is damaged");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    @Test
    void namesProgramThatIsNotInstalled() {
        assertThatThrownBy(() -> runPipe("a\n", Command.create("no-such-program")))
                .hasMessageContainingAll("cannot start [no-such-program]", "side file", "CRLF");
    }

    @Test
    void killsCommandAndDescendantsOnCancellation() throws Exception {
        AtomicBoolean isCancelled = new AtomicBoolean();
        try (CommandProcess process = startScript("sleep 1000 & echo $!; wait", isCancelled)) {
            Path status = Path.of("/proc", waitUntilOutputExists().strip(), "cmdline");

            isCancelled.set(true);

            assertThatThrownBy(() -> process.writeLine(new byte[1 << 20]))
                    .hasMessageContaining("cancelled");
            // A process that has exited but is not yet reaped has an empty command line.
            while (readIfPresent(status).contains("sleep")) {
                Thread.sleep(10);
            }
        }
    }

    private CommandProcess startScript(String script, AtomicBoolean isCancelled)
            throws IOException {
        return startScript(script, CommandProcess.IDLE_OUTPUT_TIMEOUT, isCancelled);
    }

    private CommandProcess startScript(
            String script, Duration idleOutputTimeout, AtomicBoolean isCancelled)
            throws IOException {
        Path outputFile = directory.resolve("stdout");
        return new CommandProcess(
                List.of(),
                List.of("sh", "-c", script),
                System.getenv(),
                null,
                null,
                directory,
                new ChecksummedFile(
                        Files.exists(outputFile) ? outputFile : Files.createFile(outputFile)),
                new ErrorLog(commandLog),
                new CommandTimer(Duration.ZERO),
                idleOutputTimeout,
                isCancelled::get,
                () -> {});
    }

    private String waitUntilOutputExists() throws Exception {
        waitUntil(
                "the command has written a line",
                () -> readIfPresent(directory.resolve("stdout")).endsWith("\n"));
        return readIfPresent(directory.resolve("stdout"));
    }

    private static String readIfPresent(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException absent) {
            return "";
        }
    }

    private String runPipe(String text, Command command) throws Exception {
        Path input = Files.writeString(directory.resolve("input"), text);
        runJob(
                pipeline ->
                        pipeline.readText(input.toString())
                                .pipe(command, line -> line)
                                .writeText("lines", line -> line));
        return readOutput();
    }

    private void runJob(Job job) throws Exception {
        LocalRunner.runJob(job, Map.of(), directory.resolve("output"));
    }

    private String readOutput() throws IOException {
        StringBuilder text = new StringBuilder();
        for (Path part : listParts()) {
            text.append(Files.readString(part));
        }
        return text.toString();
    }

    private List<Path> listParts() throws IOException {
        try (Stream<Path> parts = Files.list(directory.resolve("output/lines"))) {
            return parts.sorted().toList();
        }
    }
}
