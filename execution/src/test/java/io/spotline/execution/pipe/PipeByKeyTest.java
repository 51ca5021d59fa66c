package io.spotline.execution.pipe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Command;
import io.spotline.api.CommandCall;
import io.spotline.api.GroupCommandFunction;
import io.spotline.api.Job;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.RecordingJob;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.StageGraph;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PipeByKeyTest {
    private static final OutputLinesFormat LINES = new OutputLinesFormat();

    @TempDir Path directory;

    @Test
    void runsOneProcessPerKeyOnOrderedValuesAndSideFiles() throws Exception {
        Path separator = Files.writeString(directory.resolve("separator"), "+");
        Command command =
                createScript(
                                "{ printf '%s=' \"$1\"; paste -s -d \"$(cat separator)\" in/values; } >result")
                        .withSideFiles(separator.toString());
        Job job =
                pipeline ->
                        pipeline.range(9)
                                .keyByLong(number -> number % 3)
                                .orderValuesBy(Long.class, number -> -number)
                                .pipeByKey(
                                        command,
                                        String.class,
                                        (key, numbers, call, output) -> {
                                            call.writeLines("in/values", numbers, String::valueOf);
                                            call.runCommand("key " + key);
                                            assertThat(call.listOutputFiles())
                                                    .containsExactly("result");
                                            call.readFile("result", LINES, output);
                                        })
                                .writeText("lines", line -> line);

        assertThat(TestJobs.runAtBothBudgets(job).getLines("lines"))
                .containsExactlyInAnyOrder("key 0=6+3+0", "key 1=7+4+1", "key 2=8+5+2");
    }

    @Test
    void passesBinaryDataThroughStandardStreamsUnchanged() throws Exception {
        byte[] bytes = new byte[1_000_000];
        new Random(1).nextBytes(bytes);

        assertThat(
                        runGroup(
                                Command.create("gzip", "-n"),
                                (_, _, call, output) -> {
                                    call.createFile(CommandCall.STANDARD_STREAM).write(bytes);
                                    call.runCommand();
                                    InputStream result =
                                            new GZIPInputStream(
                                                    call.openFile(CommandCall.STANDARD_STREAM));
                                    output.emit(
                                            "equal=" + Arrays.equals(result.readAllBytes(), bytes));
                                }))
                .containsExactly("equal=true");
    }

    @Test
    void readsAFileThatABackgroundProcessCompletes() throws Exception {
        assertThat(
                        runGroup(
                                createScript(
                                        "echo first >result; (sleep 2; echo second >>result) >/dev/null 2>&1 &"),
                                (_, _, call, output) -> {
                                    call.runCommand();
                                    call.readFile("result", LINES, output);
                                }))
                .containsExactly("first", "second");
    }

    @Test
    void readsAFileThatABackgroundLoggerCompletes() throws Exception {
        assertThat(
                        runGroup(
                                createScript(
                                        "echo first >result; (for i in $(seq 7); do date; sleep 1; done; echo second >>result) >monitor.log 2>&1 &"),
                                (_, _, call, output) -> {
                                    call.runCommand();
                                    call.readFile("result", LINES, output);
                                }))
                .containsExactly("first", "second");
    }

    @Test
    void ignoresTheSleepThatAKilledTimerLeaves() throws Exception {
        assertThat(
                        runGroup(
                                createScript(
                                        "(sleep 200; kill $$) >/dev/null 2>&1 & sleep 1; echo done >result; kill $!"),
                                (_, _, call, output) -> {
                                    call.runCommand();
                                    call.readFile("result", LINES, output);
                                }))
                .containsExactly("done");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cp %s result", "ln -s %s result"})
    void recordsAFileThatASideScriptReadsOrLinks(String text) throws Exception {
        Path panel = Files.writeString(directory.resolve("panel.txt"), "1");
        Path script = Files.writeString(directory.resolve("run.sh"), text.formatted(panel));
        Command command = Command.create("sh", "run.sh").withSideFiles(script.toString());
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .keyByLong(number -> number)
                                .pipeByKey(
                                        command,
                                        String.class,
                                        (_, _, call, output) -> {
                                            call.runCommand();
                                            call.readFile("result", LINES, output);
                                        })
                                .writeText("lines", line -> line);

        try (RecordingJob recording = new RecordingJob(JobLoader.loadJob(job, Map.of()))) {
            assertThat(TestJobs.runJob(recording, TestJobs.LARGE_BUDGET).partitions())
                    .map(partition -> partition.getSideOutput().getDependencies())
                    .flatMap(summary -> recording.mergeRecords(summary).getDependenciesList())
                    .map(Dependency::getName)
                    .contains(panel.toString())
                    .noneMatch(name -> name.endsWith("run.sh"));
        }
    }

    @Test
    void runsSeveralStepsThatReplaceTheirInput() throws Exception {
        assertThat(
                        runGroup(
                                createScript("eval \"$1\""),
                                (_, _, call, output) -> {
                                    call.createFile("text").write("b\na\n".getBytes(UTF_8));
                                    call.runCommand(
                                            "sort text >sorted; rm text; mkdir done; touch done/log; chmod a-w done");
                                    call.runCommand("gzip sorted");
                                    call.readFile("sorted.gz", LINES, output);
                                }))
                .containsExactly("a", "b");
    }

    @Test
    void failsTaskEvenIfFunctionCatchesFailureOfCommand() {
        TaskFailedException failure =
                catchFailure(
                        createScript("echo bad index >&2; exit 3"),
                        (_, _, call, output) -> {
                            try {
                                call.runCommand();
                            } catch (RuntimeException _) {
                                output.emit("ignored");
                            }
                        });

        assertThat(failure).hasMessageContainingAll("status 3", "bad index");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_TASK);
        assertThat(failure.getFailure().getInput()).contains("with key 0");
        assertThat(failure.getFailure().getOperatorName())
                .startsWith("pipeByKey at PipeByKeyTest.java");
    }

    @Test
    void namesMissingOutputFileAndExistingOnes() {
        TaskFailedException failure =
                catchFailure(
                        Command.create("touch", "calls.bcf"),
                        (_, _, call, output) -> {
                            call.runCommand();
                            call.readFile("calls.vcf", LINES, output);
                        });

        assertThat(failure)
                .hasMessageContaining("has no file \"calls.vcf\"; its files are [calls.bcf]");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_TASK);
    }

    @Test
    void reportsDamagedInputFileAsFaultOfWorker() {
        TaskFailedException failure =
                catchFailure(
                        createScript("printf X 1<>values"),
                        (_, numbers, call, _) -> {
                            call.writeLines("values", numbers, String::valueOf);
                            call.runCommand();
                        });

        assertThat(failure).hasMessageContaining("has modified an input file");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    @Test
    void reportsDamagedOutputFileAsFaultOfWorker() {
        TaskFailedException failure =
                catchFailure(
                        createScript("printf 31 >depth; printf %s \"$PWD/depth\""),
                        (_, _, call, _) -> {
                            call.runCommand();
                            byte[] path = call.openFile("-").readAllBytes();
                            Files.writeString(Path.of(new String(path, UTF_8)), "71");
                            call.openFile("depth").readAllBytes();
                        });

        assertThat(failure).hasMessageContaining("is damaged");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ".", "../stdout", "a/../../b", "/tmp/values"})
    void rejectsFileNameOutsideWorkingDirectory(String fileName) {
        assertThat(
                        catchFailure(
                                Command.create("true"),
                                (_, _, call, _) -> call.createFile(fileName)))
                .hasMessageContaining("must be a relative path within the working directory");
    }

    @Test
    void rejectsWriteAfterCommandHasRun() {
        assertThat(
                        catchFailure(
                                Command.create("true"),
                                (_, _, call, _) -> {
                                    OutputStream file = call.createFile("late");
                                    call.runCommand();
                                    file.write(1);
                                }))
                .hasMessageContaining("written after its close or after runCommand");
    }

    @Test
    void killsProcessAfterItsTimeout() {
        TaskFailedException failure =
                catchFailure(
                        createScript("echo loading >&2; sleep 1000")
                                .withTimeout(Duration.ofMillis(300)),
                        (_, _, call, _) -> call.runCommand());

        assertThat(failure).hasMessageContaining("was killed after its timeout of 0.3 s");
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_TASK);
    }

    @Test
    void killsPipeThatDoesNotReadAfterItsTimeout() {
        Command command = Command.create("sleep", "1000").withTimeout(Duration.ofMillis(300));
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .pipe(command, _ -> "x".repeat(1 << 20))
                                .writeText("lines", line -> line);

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("its timeout of 0.3 s");
    }

    @Test
    void countsNoTimeInWhichTaskPreparesInput() {
        CommandTimer timer = new CommandTimer(Duration.ofNanos(1));
        waitUntilClockAdvances();
        timer.addSample();
        assertThat(timer.hasExpired()).isFalse();

        timer.setTaskWaiting(true);
        waitUntilClockAdvances();
        timer.addSample();
        assertThat(timer.hasExpired()).isTrue();
    }

    @Test
    void plansSeparateStagesForCommandsWithResources() {
        Command plain = Command.create("cat");
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .keyByLong(number -> number)
                                .pipeByKey(plain, String.class, (_, _, _, _) -> {})
                                .pipe(plain, line -> line)
                                .pipe(plain, line -> line)
                                .pipe(plain.withCores(4), line -> line)
                                .pipe(plain.withMemoryBytes(12), line -> line)
                                .writeText("lines", line -> line);

        assertThat(planJob(job).getStagesList())
                .extracting(
                        stage ->
                                stage.getCommandResources().getCoreCount()
                                        + "/"
                                        + stage.getCommandResources().getMemoryBytes())
                .containsExactly("0/0", "0/0", "0/0", "4/0", "1/12");
    }

    /** The value is that of release 0.2.0. */
    @Test
    void keepsResourcesOutOfFingerprint() {
        Command command =
                Command.create("cat")
                        .withCores(2)
                        .withMemoryBytes(1)
                        .withTimeout(Duration.ofHours(1));
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .pipe(command, String::valueOf)
                                .writeText("lines", line -> line);

        assertThat(planJob(job).getFingerprint()).isEqualTo("f58f291ca6042de1a3e3986b3920f5d1");
    }

    private static void waitUntilClockAdvances() {
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < 1000; ) {
            Thread.onSpinWait();
        }
    }

    private static StageGraph planJob(Job job) {
        try (LoadedJob loaded = JobLoader.loadJob(job, Map.of())) {
            return loaded.getStageGraph();
        } catch (InvalidJobException exception) {
            throw new AssertionError(exception);
        }
    }

    private static Command createScript(String script) {
        return Command.create("sh", "-ec", script, "sh");
    }

    private static TaskFailedException catchFailure(
            Command command, GroupCommandFunction<Long, Long, String> function) {
        return catchThrowableOfType(TaskFailedException.class, () -> runGroup(command, function));
    }

    private static List<String> runGroup(
            Command command, GroupCommandFunction<Long, Long, String> function) throws Exception {
        Job job =
                pipeline ->
                        pipeline.range(3)
                                .keyByLong(_ -> 0)
                                .pipeByKey(command, String.class, function)
                                .writeText("lines", line -> line);
        return TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("lines");
    }
}
