package io.spotline.coordinator.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Command;
import io.spotline.api.CsvOptions;
import io.spotline.api.Lookup;
import io.spotline.api.Pipeline;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CacheLookup;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.Resumption;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.DoubleStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobUpgraderTest {
    @TempDir private Path directory;

    record Row(String text) {}

    static final class Unaffected {
        static void writeLines(Pipeline pipeline) {
            pipeline.readText("input")
                    .map(Double.class, line -> StrictMath.log(Math.sqrt(line.length())))
                    .writeTsv("output");
        }
    }

    static final class ParallelSum {
        static final double SUM = DoubleStream.of(1).parallel().sum();
    }

    static final class ParallelLookupSum {
        static double sumValues(Lookup<Long, Double> table) {
            return table.getAll(1L).parallelStream().mapToDouble(Double::doubleValue).sum();
        }
    }

    static final class CsvReader {
        static Object readRows(Pipeline pipeline) {
            return pipeline.readCsv("input", Row.class, CsvOptions.DEFAULT);
        }
    }

    static final class CommandUser {
        static final Command COMMAND = Command.create("cat");
    }

    static final class FileWriter {
        static void writeFile(Pipeline pipeline) {
            pipeline.readText("input").toFile("output").writeTsv();
        }
    }

    static final class DistinctLines {
        static Object readLines(Pipeline pipeline) {
            return pipeline.readText("input").distinct();
        }
    }

    static final class BroadcastTable {
        static Object readTable(Pipeline pipeline) {
            return pipeline.range(1).keyByLong(number -> number).broadcast();
        }
    }

    static final class MathCall {
        static final double POWER = Math.pow(2, 0.1);
    }

    static final class MathReference {
        static final DoubleUnaryOperator FUNCTION = Math::log10;
    }

    static final class MathLiteral {
        static final Class<?> TYPE = Math.class;
    }

    static final class MathName {
        static final String NAME = "java.lang.Math";
    }

    static final class Gaussian {
        static final double SAMPLE = new SplittableRandom(1).nextGaussian();
    }

    @ParameterizedTest
    @CsvSource({
        "ParallelSum, 0, 3, COMMON_POOL_SIZE",
        "ParallelLookupSum, 5, 6, LOOKUP_LISTS",
        "CsvReader, 3, 4, TABLE_FORMATS",
        "CommandUser, 3, 4, COMMAND_OUTPUT",
        "FileWriter, 3, 4, NAMED_FILES",
        "DistinctLines, 5, 6, DERIVED_OPERATORS",
        "MathCall, 4, 5, MATH_INTRINSICS",
        "MathReference, 4, 5, MATH_INTRINSICS",
        "MathLiteral, 4, 5, MATH_INTRINSICS",
        "MathName, 4, 5, MATH_INTRINSICS",
        "Gaussian, 4, 5, MATH_INTRINSICS"
    })
    void restartsOnlyJobsOfAffectedReleases(
            String className, int affectedVersion, int laterVersion, RestartReason reason)
            throws IOException {
        JarReferences code = scanClass(className, "");

        assertThat(listReasons(createSubmission(affectedVersion), code))
                .contains(reason.description);
        assertThat(listReasons(createSubmission(laterVersion), code))
                .doesNotContain(reason.description);
    }

    @Test
    void continuesAnUnaffectedJobOfTheFirstRelease() throws IOException {
        assertThat(listReasons(createSubmission(0), scanClass("Unaffected", ""))).isEmpty();
    }

    @Test
    void restartsAJobWithRejectsOrReusedStages() throws IOException {
        JobSubmitted.Builder submission =
                createSubmission(3).setResumption(Resumption.getDefaultInstance());
        submission.getGraphBuilder().setRejectsOutput(RejectsOutput.getDefaultInstance());

        assertThat(listReasons(submission, scanClass("Unaffected", "")))
                .contains(
                        RestartReason.REJECTED_RECORDS.description,
                        RestartReason.REUSED_STAGES.description);
    }

    @Test
    void restartsAJobThatMayHoldAWrongResultOfRelease5() throws IOException {
        JarReferences code = scanClass("Unaffected", "");
        JobSubmitted.Builder submission = createSubmission(5);
        InputSplit.Builder split =
                submission
                        .getGraphBuilder()
                        .addBranchesBuilder()
                        .addSourcesBuilder()
                        .addTasksBuilder()
                        .addSplitsBuilder();
        assertThat(listReasons(submission, code)).isEmpty();

        split.setRangeBytes(1 << 24);
        submission.getGraphBuilder().addStageIdentitiesBuilder().setHasCommand(true);
        submission.getOptionsBuilder().setMaxFailedBranchCount(1);
        submission.setCacheLookup(CacheLookup.getDefaultInstance());

        assertThat(listReasons(submission, code))
                .containsExactly(
                        RestartReason.REUSED_STAGES.description,
                        RestartReason.BRANCH_TABLES.description,
                        RestartReason.SIGNALLED_COMMANDS.description,
                        RestartReason.EXCLUDED_BRANCHES.description);
    }

    @Test
    void restartsAJobThatCallsAKeyFunctionTwiceOnlyIfItHasCounters() throws IOException {
        JarReferences code = scanClass("BroadcastTable", "");
        JobSubmitted.Builder submission = createSubmission(5);
        assertThat(listReasons(submission, code)).isEmpty();

        submission.getGraphBuilder().addCounterNames("rows");

        assertThat(listReasons(submission, code)).singleElement().asString().contains("counter");
    }

    @Test
    void restartsAJobWithATableFormatOnlyIfItReadsFiles() throws IOException {
        JarReferences code = scanClass("CsvReader", "");
        JobSubmitted.Builder submission = createSubmission(5);
        assertThat(listReasons(submission, code)).isEmpty();

        submission.getGraphBuilder().addStagesBuilder().getSourceBuilder().setGlob("input");

        assertThat(listReasons(submission, code))
                .containsExactly(RestartReason.TABLE_COLUMNS.description);
    }

    @Test
    void restartsAJobWithCodeOutsideItsJarOnlyOnce() throws IOException {
        JarReferences code = scanClass("Unaffected", "library.jar");

        assertThat(listReasons(createSubmission(4), code))
                .contains(RestartReason.MATH_INTRINSICS.description);
        assertThat(
                        listReasons(
                                createSubmission(0)
                                        .setUpgradedProtocolVersion(Releases.PROTOCOL_VERSION),
                                code))
                .isEmpty();
    }

    /** It publishes again if an operator deletes that output. */
    @Test
    void restartsARestoredJobWhoseOutputWasFound() throws InterruptedException {
        StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory));
        JobSubmitted.Builder submission =
                createSubmission(5).setResumption(Resumption.getDefaultInstance());
        submission.getDefinitionBuilder().setJarUri(layout.getJarUri(0, "absent"));
        JobMetadata job =
                new JobMetadata(
                        Stream.of(
                                        MetadataRecord.newBuilder().setJobSubmitted(submission),
                                        MetadataRecord.newBuilder().setOutputFound(true))
                                .map(record -> StateRecord.newBuilder().setRecord(record).build())
                                .toList());
        JarRepository jars = new JarRepository(new DirectoryObjectStore(), layout, directory);

        assertThat(
                        new JobUpgrader(jars, layout)
                                .planUpgrade(job)
                                .orElseThrow()
                                .getRestartReasonsList())
                .contains(RestartReason.REUSED_STAGES.description);
    }

    private static JobSubmitted.Builder createSubmission(int planVersion) {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().setPlanVersion(planVersion);
        return submission;
    }

    private static List<String> listReasons(JobSubmitted.Builder submission, JarReferences code) {
        return JobUpgrader.createUpgrade(new EarlierJob(submission.build(), code))
                .getRestartReasonsList();
    }

    private JarReferences scanClass(String className, String classPath) throws IOException {
        Manifest manifest = new Manifest();
        manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
        manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
        String entryName = "JobUpgraderTest$" + className + ".class";
        Path jar = directory.resolve("job.jar");
        try (JarOutputStream output = new JarOutputStream(Files.newOutputStream(jar), manifest);
                InputStream input = JobUpgraderTest.class.getResourceAsStream(entryName)) {
            output.putNextEntry(new JarEntry(entryName));
            input.transferTo(output);
        }
        return JarReferences.scanJar(jar);
    }
}
