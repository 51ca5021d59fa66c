package io.spotline.execution.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.Value;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.JobJars;
import io.spotline.execution.TestJobs;
import io.spotline.execution.capture.CapturingJobs.LegitimateJob;
import io.spotline.execution.capture.CapturingJobs.OperatorJob;
import io.spotline.execution.capture.CapturingJobs.SourceJob;
import io.spotline.execution.capture.CapturingJobs.ValueJob;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.OperatorCapture;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.Logger;

class CapturedValuesTest {
    private Path jar;

    @BeforeEach
    void createJar(@TempDir Path directory) throws IOException {
        jar =
                JobJars.createJar(
                        directory,
                        CapturingJobs.class,
                        Logger.class,
                        Hashing.class,
                        Value.class,
                        Failure.class);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "string",
                "array",
                "map",
                "swappedValues",
                "listOrder",
                "linkedMapOrder",
                "cycle",
                "enum",
                "instant",
                "uuid",
                "path",
                "pattern",
                "random",
                "splittableRandom",
                "bits",
                "buffer",
                "atomic",
                "negation",
                "comparator",
                "collector",
                "threadLocal"
            })
    void detectsDifferenceInsideValue(String kind) throws Exception {
        assertDifference(
                ValueJob.class, Map.of("kind", kind), "The operator \"salted\" captures value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "read",
                "readWithFunction",
                "filter",
                "flatMap",
                "mapPartitions",
                "mapWithIndex",
                "lookup",
                "lookupKey",
                "pipe",
                "pipeFormat",
                "keyBy",
                "keyByLong",
                "keyWithOrder",
                "orderValuesBy",
                "sortBy",
                "sortByLong",
                "join",
                "leftJoin",
                "broadcastJoin",
                "broadcastLeftKey",
                "broadcastRightKey",
                "coGroup",
                "groupByKey",
                "topByKey",
                "reduceByKey",
                "aggregateByKey",
                "countByKey",
                "writeText"
            })
    void coversEveryFunctionParameter(String operator) throws Exception {
        assertDifference(OperatorJob.class, Map.of("operator", operator), "captures salt (long)");
    }

    @ParameterizedTest
    @CsvSource({
        "variable, captures salt (long)",
        "field, captures this.settings.salt (long)",
        "anonymous, captures salt (long)",
        "constant, reads the static field $SourceJob.SALT",
        "assigned, reads the static field $SourceJob.assignedSalt",
        "configured, reads the static field $SourceJob$Configured.SALT",
        "holder, reads the static field $SourceJob$Holder.TABLE",
        "indirect, reads the static field $SourceJob$Holder.TABLE",
        "constructor, reads the static field $SourceJob.SALT",
        "choice, has a function or format that differs"
    })
    void namesOperatorAndValue(String source, String expectedText) throws Exception {
        assertDifference(
                SourceJob.class,
                Map.of("source", source),
                "The operator \"salted\" "
                        + expectedText.replace(" $", " " + CapturingJobs.class.getName() + "$"));
    }

    @Test
    void acceptsStateThatDoesNotAffectResults() throws Exception {
        JobStart start = createJobStart(LegitimateJob.class, Map.of(), 1);

        try (LoadedJob job = loadOnWorker(start, 2)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out"))
                    .containsExactly("task <0>", "task <1>", "task <4>", "task <9>");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "library, 1, false",
        "library, 2, true",
        "message, 1, false",
        "ownMessage, 1, false",
        "largeCycle, 1, true",
        "failingIterator, 1, true"
    })
    void requestsVerificationOnlyIfComparisonIsInconclusive(
            String kind, long workerSalt, boolean isInconclusive) throws Exception {
        JobStart start = createJobStart(ValueJob.class, Map.of("kind", kind), 1);

        try (LoadedJob job = loadOnWorker(start, workerSalt)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).partitions())
                    .extracting(PartitionInfo::hasUnverifiedOperatorIndex)
                    .containsExactly(isInconclusive);
        }
    }

    @ParameterizedTest
    @ValueSource(
            classes = {CapturingJobs.RandomLibraryJob.class, CapturingJobs.RandomConstantJob.class})
    void refusesRandomSaltInLibraryObject(Class<?> jobClass) throws Exception {
        JobStart start = createJobStart(jobClass, Map.of(), 1);

        assertThatThrownBy(() -> loadOnWorker(start, 1))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining("is defined with random numbers from java.util.");
    }

    @Test
    void leavesInitializerThatDependsOnTaskToVerification() throws Exception {
        JobStart start = createJobStart(SourceJob.class, Map.of("source", "late"), 1);

        try (LoadedJob job = loadOnWorker(start, 1)) {
            TestJobs.Result result = TestJobs.runJob(job, TestJobs.LARGE_BUDGET);

            assertThat(result.getLines("out")).containsExactly("10");
            assertThat(result.partitions().getFirst().getUnverifiedOperatorIndex()).isEqualTo(2);
        }
    }

    @Test
    void runsSubmissionWithoutDigests() throws Exception {
        JobStart.Builder start =
                createJobStart(SourceJob.class, Map.of("source", "variable"), 1).toBuilder();
        start.getGraphBuilder().clearCapturedState();

        try (LoadedJob job = loadOnWorker(start.build(), 2)) {
            assertThat(TestJobs.runJob(job, TestJobs.LARGE_BUDGET).getLines("out"))
                    .containsExactly("2");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"variable", "constant"})
    void changesOnlyTheDigestsOfTheAffectedOperator(String source) throws Exception {
        List<OperatorCapture> first = listCaptures(source, 1);
        List<OperatorCapture> second = listCaptures(source, 2);

        assertThat(second)
                .hasSize(4)
                .filteredOn(capture -> !first.contains(capture))
                .containsExactly(second.get(2));
    }

    private List<OperatorCapture> listCaptures(String source, long salt) throws Exception {
        return createJobStart(SourceJob.class, Map.of("source", source), salt)
                .getGraph()
                .getCapturedState()
                .getOperatorsList();
    }

    private void assertDifference(
            Class<?> jobClass, Map<String, String> arguments, String expectedText)
            throws Exception {
        JobStart start = createJobStart(jobClass, arguments, 1);

        loadOnWorker(start, 1).close();
        assertThatThrownBy(() -> loadOnWorker(start, 2))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(expectedText);
    }

    private JobStart createJobStart(Class<?> jobClass, Map<String, String> arguments, long salt)
            throws InvalidJobException {
        setSalt(salt);
        return JobJars.createJobStart(jar, jobClass, arguments);
    }

    private LoadedJob loadOnWorker(JobStart start, long salt) throws InvalidJobException {
        setSalt(salt);
        return JobLoader.loadSubmittedJob(jar, start);
    }

    private static void setSalt(long salt) {
        System.setProperty(
                CapturingJobs.SALT_PROPERTY + Thread.currentThread().threadId(),
                String.valueOf(salt));
    }
}
