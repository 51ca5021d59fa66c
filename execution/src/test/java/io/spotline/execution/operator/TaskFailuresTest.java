package io.spotline.execution.operator;

import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_CANCELLED;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_FATAL;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_TASK;
import static io.spotline.protocol.message.FailureKind.FAILURE_KIND_WORKER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.api.Job;
import io.spotline.execution.CorruptInputException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.TestJobs;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.partition.PartitionFile;
import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.StageLayout;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskFailuresTest {
    @TempDir Path directory;

    private record Environment(
            Path outputFile, List<MemorySegment> segments, BooleanSupplier cancellation)
            implements TaskEnvironment {
        @Override
        public List<MemorySegment> getInputSegments(int inputIndex) {
            return segments;
        }

        @Override
        public InputStream openSource(InputSplit split, long offset) throws IOException {
            throw new IOException("The store is unreachable");
        }

        @Override
        public TableBudget getTableBudget() {
            return new TableBudget(1, getMemoryBudgetBytes());
        }

        @Override
        public long getMemoryBudgetBytes() {
            return 1 << 20;
        }

        @Override
        public Path getScratchDirectory() {
            return outputFile.getParent();
        }

        @Override
        public Path getOutputFile() {
            return outputFile;
        }

        @Override
        public boolean isCancelled() {
            return cancellation.getAsBoolean();
        }
    }

    @Test
    void namesOperatorFileAndRecordOfUserException() throws IOException {
        Path file = Files.writeString(directory.resolve("numbers.txt"), "1\nseven\n3\n");

        TaskFailedException exception =
                runFailingJob(
                        pipeline ->
                                pipeline.readText(file.toString())
                                        .map(String.class, String::strip)
                                        .map(Long.class, Long::parseLong)
                                        .named("parse")
                                        .writeTsv("numbers"));

        assertThat(exception.getKind()).isEqualTo(FAILURE_KIND_TASK);
        assertThat(exception.getFailure().getOperatorName()).isEqualTo("parse");
        assertThat(exception.getFailure().getInput()).endsWith("numbers.txt, record seven");
        assertThat(exception.getFailure().getStackTrace()).contains("Long.parseLong");
    }

    @Test
    void failsEvenIfAnEarlierFunctionCatchesTheException() {
        TaskFailedException exception =
                runFailingJob(
                        pipeline ->
                                pipeline.range(1)
                                        .flatMap(
                                                Long.class,
                                                (number, output) -> {
                                                    try {
                                                        output.emit(number);
                                                    } catch (RuntimeException _) {
                                                        output.emit(1L);
                                                    }
                                                })
                                        .map(Long.class, number -> 1 / number)
                                        .writeTsv("inverses"));

        assertThat(exception.getFailure().getOperatorName())
                .startsWith("map at TaskFailuresTest.java:");
        assertThat(exception).hasCauseInstanceOf(ArithmeticException.class);
    }

    @Test
    void attributesCombinerFailureToTheAggregation() {
        TaskFailedException exception =
                runFailingJob(
                        pipeline ->
                                pipeline.range(5000)
                                        .keyByLong(_ -> 0)
                                        .reduceByKey(
                                                (_, _) -> {
                                                    throw new UncheckedIOException(
                                                            new IOException("of the job"));
                                                })
                                        .named("merge")
                                        .writeTsv("merged"));

        assertThat(exception.getKind()).isEqualTo(FAILURE_KIND_TASK);
        assertThat(exception.getFailure().getOperatorName()).isEqualTo("merge");
    }

    @Test
    void refusesNullRecordsAndKeys() {
        assertThat(
                        runFailingJob(
                                pipeline ->
                                        pipeline.range(1)
                                                .map(String.class, _ -> null)
                                                .writeTsv("a")))
                .hasMessageContaining("records must not be null");
        assertThat(
                        runFailingJob(
                                pipeline ->
                                        pipeline.range(1)
                                                .sortBy(String.class, _ -> null)
                                                .writeTsv("a")))
                .hasMessageContaining("keys must not be null");
    }

    @Test
    void refusesValuesAfterTheirCall() {
        List<Iterable<Long>> retainedValues = new ArrayList<>();

        TaskFailedException exception =
                runFailingJob(
                        pipeline ->
                                pipeline.range(2)
                                        .keyByLong(number -> number)
                                        .groupByKey(
                                                Long.class,
                                                (_, values, output) -> {
                                                    retainedValues.add(values);
                                                    retainedValues.getFirst().forEach(output::emit);
                                                })
                                        .writeTsv("values"));

        assertThat(exception).hasMessageContaining("valid only during the call");
        assertThat(exception.getFailure().getInput()).contains("with key");
    }

    @Test
    void refusesOversizedRecordWithoutRetry() {
        TaskFailedException exception =
                runFailingJob(
                        pipeline ->
                                pipeline.range(1)
                                        .map(
                                                byte[].class,
                                                _ -> new byte[ByteWriter.MAX_RECORD_BYTES])
                                        .repartition()
                                        .writeTsv("bytes"));

        assertThat(exception.getKind()).isEqualTo(FAILURE_KIND_FATAL);
        assertThat(exception).hasMessageContaining("exceeds the limit of 67108864");
    }

    @Test
    void namesTheSegmentOfEveryFlippedByte() throws Exception {
        LoadedJob job =
                loadJob(
                        pipeline ->
                                pipeline.range(3)
                                        .keyByLong(_ -> 1)
                                        .reduceByKey(Long::sum)
                                        .writeTsv("sum"));
        Path file = directory.resolve("partition");
        job.runTask(createTask(0, 1024).build(), new Environment(file, List.of(), () -> false));
        MemorySegment content = MemorySegment.ofArray(Files.readAllBytes(file));
        MemorySegment blocks = PartitionFile.readIndex(content).sliceBuckets(content, 0, 1024);
        TaskSpec task =
                createTask(1, 1)
                        .addInputs(InputRange.newBuilder().setEndPartition(2).setEndBucket(1024))
                        .build();

        for (int offset = 0; offset < blocks.byteSize(); offset++) {
            byte[] flipped = blocks.toArray(ValueLayout.JAVA_BYTE);
            flipped[offset] ^= 0x10;
            Environment environment =
                    new Environment(
                            file, List.of(blocks, MemorySegment.ofArray(flipped)), () -> false);

            TaskFailedException exception = runFailingTask(job, task, environment);

            assertThat(exception.getKind()).isEqualTo(FAILURE_KIND_WORKER);
            assertThat(exception.getCause())
                    .isInstanceOfSatisfying(
                            CorruptInputException.class,
                            cause -> assertThat(cause.getSegmentIndex()).isEqualTo(1));
        }
    }

    @Test
    void reportsStorageErrorsAsTransient() throws Exception {
        LoadedJob job = loadJob(pipeline -> pipeline.readText("input").writeTsv("lines"));
        InputSplit split =
                InputSplit.newBuilder()
                        .setUri("file:///input")
                        .setObjectLength(9)
                        .setEndOffset(9)
                        .build();
        TaskSpec task = createTask(0, 1).addSplits(split).build();

        for (String outputName : List.of("part", "missing/part")) {
            TaskFailedException exception =
                    runFailingTask(
                            job,
                            task,
                            new Environment(directory.resolve(outputName), List.of(), () -> false));

            assertThat(exception.getKind()).isEqualTo(FAILURE_KIND_WORKER);
            assertThat(exception).hasCauseInstanceOf(IOException.class);
        }
    }

    @Test
    void stopsAnEndlessTaskOnCancellation() throws Exception {
        LoadedJob job =
                loadJob(
                        pipeline ->
                                pipeline.range(Long.MAX_VALUE).filter(_ -> false).writeTsv("none"));
        int[] pollCount = {0};
        Environment environment =
                new Environment(directory.resolve("part"), List.of(), () -> ++pollCount[0] > 5);

        assertThat(runFailingTask(job, createTask(0, 1).build(), environment).getKind())
                .isEqualTo(FAILURE_KIND_CANCELLED);
    }

    private static LoadedJob loadJob(Job job) throws Exception {
        return JobLoader.loadJob(job, Map.of());
    }

    private static TaskSpec.Builder createTask(int stageIndex, int bucketCount) {
        return TaskSpec.newBuilder()
                .setKey(PartitionKey.newBuilder().setStageIndex(stageIndex))
                .setLayout(StageLayout.newBuilder().setTaskCount(1).setBucketCount(bucketCount));
    }

    private static TaskFailedException runFailingTask(
            LoadedJob job, TaskSpec task, Environment environment) {
        return catchThrowableOfType(
                TaskFailedException.class, () -> job.runTask(task, environment));
    }

    private static TaskFailedException runFailingJob(Job job) {
        return catchThrowableOfType(
                TaskFailedException.class, () -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET));
    }
}
