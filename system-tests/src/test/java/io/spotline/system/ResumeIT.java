package io.spotline.system;

import static io.spotline.system.ResumeFixture.createOptions;
import static io.spotline.system.ResumeFixture.createResumeOptions;
import static io.spotline.system.ResumeFixture.findStage;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.cli.client.JobSubmission;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.output.OutputReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a resumed job reuses, and that it reuses nothing stale. The tests share one cluster. */
@Execution(ExecutionMode.SAME_THREAD)
class ResumeIT {
    private static final String TEXT_SINK = "values.writeText(\"values\", ";
    private static final String FILE_SINK =
            "values.toFilePerKey(\"values\", value -> \"\" + value % 2).writeText(";

    @TempDir static Path directory;
    private static TestCluster cluster;
    private ResumeFixture fixture;
    private ResumableJob job;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = new TestCluster(directory, "ResumeIT");
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    @BeforeEach
    void createJob() throws IOException {
        fixture = new ResumeFixture(cluster, directory);
        job = fixture.job;
    }

    @Test
    void reusesNamedFilesOnlyWhileTheyAreComplete() throws Exception {
        // Only one key waits and fails, so that the parts of a divided task leave slots for the
        // files.
        Path failingJar =
                job.buildJar(
                        TEXT_SINK,
                        FILE_SINK,
                        "while (Files",
                        "while (total.group() == 0 && Files",
                        ResumableJob.BUG,
                        "total.sum() / Long.signum(total.group())");
        JobReport failed = fixture.failJob(failingJar, createOptions("lineage"));
        Path jar = job.buildJar(TEXT_SINK, FILE_SINK, ResumableJob.BUG, ResumableJob.FIX);

        JobReport resumed =
                fixture.completeJob(jar, createResumeOptions(failed, "format"), Map.of());
        checkNamedFiles(resumed);
        assertThat(resumed.getStagesList())
                .filteredOn(stage -> !stage.getReused())
                .containsExactly(findStage(resumed, "format"));

        cluster.store.deleteObjects(
                fixture.listObjects(failed).stream()
                        .map(ObjectInfo::uri)
                        .filter(uri -> uri.endsWith("/1.txt"))
                        .toList());
        JobReport rewritten =
                fixture.completeJob(jar, createResumeOptions(failed, "format"), Map.of());
        checkNamedFiles(rewritten);
        // Also the stages that compress and assemble the files.
        assertThat(rewritten.getStagesList()).filteredOn(stage -> !stage.getReused()).hasSize(3);
    }

    @Test
    void completedJobRetainsTheInputOfNamedFiles() throws Exception {
        Path jar = job.buildJar(TEXT_SINK, FILE_SINK, ResumableJob.BUG, ResumableJob.FIX);
        JobReport completed =
                fixture.completeJob(
                        jar, createOptions("lineage").setRetainsCompleted(true), Map.of());

        JobReport resumed = fixture.completeJob(jar, createResumeOptions(completed), Map.of());

        checkNamedFiles(resumed);
        StageReport tool = findStage(resumed, "tool");
        assertThat(tool.getReused()).isTrue();
        StageReport hash = findStage(resumed, "hash");
        assertThat(hash.getRebuiltTaskCount()).isLessThan(hash.getTaskCount());
        assertThat(resumed.getStagesList())
                .extracting(StageReport::getReuseDescription)
                .doesNotContain("it had not completed");
    }

    /** The stages "hash" and "format" join one table. */
    private Path buildLookupJar(long broadcastLimitBytes, String lastKey) throws Exception {
        return job.buildJar(
                ResumableJob.BUG,
                ResumableJob.FIX,
                "long salt =",
                "pipeline.setBroadcastLimit(%d); var table = pipeline.range(9).keyByLong(id -> id).broadcast(); long salt ="
                        .formatted(broadcastLimitBytes),
                ".map(Long.class, line -> hash",
                ".keyByLong(line -> 0).semiJoin(table).map(Long.class, line -> hash",
                "Total::new)",
                "Total::new).keyByLong(total -> %s).semiJoin(table).named(\"last join\")"
                        .formatted(lastKey));
    }

    @Test
    void fixOfTheLastJoinReusesAnEarlierJoinOfTheBroadcastTable() throws Exception {
        JobReport previous = completeRetainedJob(buildLookupJar(1 << 20, "total.group()"));
        Path jar = buildLookupJar(1 << 20, "total.group() + 5");

        JobReport resumed = resumeChangedJob(previous, jar, Map.of(), "last join");
        assertThat(findStage(resumed, "tool").getReused()).isTrue();

        resumed = resumeChangedJob(previous, jar, Map.of(), "write values");
        assertThat(resumed.getStagesList().getLast().getReuseDescription())
                .isEqualTo("the code of its functions has changed");
    }

    @Test
    void rerunOfAJoinIncludesTheStageThatPartitionedItsTable() throws Exception {
        JobReport previous = completeRetainedJob(buildLookupJar(0, "total.group()"));
        Path jar = buildLookupJar(0, "total.group() + 5");

        assertThat(
                        findStage(resumeChangedJob(previous, jar, Map.of(), "format"), "tool")
                                .getReused())
                .isTrue();
        assertThat(resumeChangedJob(previous, jar, Map.of(), "last join").getStagesList())
                .filteredOn(stage -> stage.getName().endsWith("(table)"))
                .extracting(StageReport::getReuseDescription)
                .containsExactly("--rerun names it");
    }

    private void checkNamedFiles(JobReport report) throws Exception {
        Path output = Files.createTempDirectory(directory, "output");
        new OutputReader(cluster.store).downloadOutput(report.getOutputUri(), output);
        String values =
                Files.readString(output.resolve("values/0.txt"))
                        + Files.readString(output.resolve("values/1.txt"));
        assertThat((values + TestFiles.concatenateParts(output)).lines().sorted())
                .containsExactlyElementsOf(ResumableJob.computeExpectedLines());
    }

    @Test
    void fixOfTheLastStageRepeatsOnlyThatStageAndSamples() throws Exception {
        job.writeFile("slow", "");
        JobReport failed = fixture.failJob(createOptions("adaptive"));
        Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());
        Path output = job.directory.resolve("output");
        // The fix also moves every line, and adds a lambda ahead of the others.
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "String prefix =",
                        "Runnable unused = () -> {};\nString prefix =");
        List<Object> command =
                new ArrayList<>(
                        List.of(
                                "submit",
                                jar,
                                ResumableJob.CLASS_NAME,
                                "--arg",
                                "directory=" + job.directory,
                                "--output",
                                output,
                                "--wait",
                                "--json",
                                "--resume",
                                failed.getJobId()));

        String jobId =
                launcher.checkCommand(command.toArray()).parseJson().get("job_id").getAsString();

        JobReport resumed = cluster.client.getJob(jobId);
        assertThat(TestFiles.concatenateParts(output).lines().sorted())
                .containsExactlyElementsOf(ResumableJob.computeExpectedLines());
        assertThat(resumed.getStagesList())
                .filteredOn(stage -> !stage.getReused())
                .containsExactly(findStage(resumed, "format"));
        StageReport hash = findStage(resumed, "hash");
        assertThat(10 * hash.getRebuiltTaskCount()).isPositive().isLessThan(hash.getTaskCount());
        assertThat(resumed.getRestoredPartitionCount()).isZero();
        assertThat(resumed.getReusedComputeSeconds())
                .isGreaterThanOrEqualTo(findStage(failed, "hash").getComputeSeconds());
        assertThat(launcher.checkCommand("explain", jobId).output())
                .contains(
                        "resumes job " + failed.getJobId(),
                        "gave the same records",
                        "the code of its functions has changed");

        assertThat(launcher.checkCommand("retained", "list").output())
                .contains(failed.getJobId())
                .doesNotContain(jobId);
        assertThat(fixture.listWorkerFiles(failed)).isNotEmpty();
        assertThat(launcher.checkCommand("report", failed.getJobId()).output())
                .contains("add --resume");
        launcher.checkCommand("retained", "delete", failed.getJobId());
        assertThat(launcher.checkCommand("report", failed.getJobId()).output())
                .doesNotContain("add --resume");
        assertThat(fixture.findRetainedJob(failed)).isEmpty();
        awaitDeletion(failed);
    }

    private void awaitDeletion(JobReport report) throws Exception {
        waitUntil(
                "the data is deleted",
                () ->
                        fixture.listObjects(report).isEmpty()
                                && fixture.listWorkerFiles(report).isEmpty());
    }

    private JobReport completeRetainedJob(Path jar) throws Exception {
        return fixture.completeJob(
                jar, createOptions("lineage").setRetainsCompleted(true), Map.of());
    }

    /**
     * Checks the resumed job's bytes against a job that reuses nothing, and against the old ones.
     */
    private JobReport resumeChangedJob(
            JobReport previous, Path jar, Map<String, String> arguments, String... rerunStages)
            throws Exception {
        JobReport resumed =
                fixture.completeJob(jar, createResumeOptions(previous, rerunStages), arguments);
        JobReport fresh = fixture.completeJob(jar, createOptions("lineage"), arguments);
        assertThat(cluster.readOutput(resumed.getOutputUri()))
                .isEqualTo(cluster.readOutput(fresh.getOutputUri()))
                .isNotEqualTo(cluster.readOutput(previous.getOutputUri()));
        return resumed;
    }

    private static void checkRerun(JobReport report, String operatorName, String reason) {
        assertThat(findStage(report, operatorName).getReused()).isFalse();
        assertThat(findStage(report, operatorName).getReuseDescription()).contains(reason);
    }

    @Test
    void changedArgumentsRerunTheStagesThatTheyReach() throws Exception {
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "com.vendor.library.Library.getOffset()",
                        "0");
        JobReport previous = completeRetainedJob(jar);

        checkRerun(
                resumeChangedJob(previous, jar, Map.of("salt", "2")),
                "hash",
                "a value that its functions capture");

        JobReport resumed = resumeChangedJob(previous, jar, Map.of("prefix", "group "));
        checkRerun(resumed, "format", "a value that its functions capture");
        assertThat(findStage(resumed, "tool").getReused()).isTrue();

        job.writeFile("factor.txt", "3\n");
        resumed = resumeChangedJob(previous, jar, Map.of());
        checkRerun(resumed, "tool", "static field");
        assertThat(findStage(resumed, "hash").getReused()).isTrue();
    }

    @Test
    void changedArgumentRerunsAStageThatUsesALibraryAlthoughRerunOmitsIt() throws Exception {
        Path jar = fixture.buildFixedJar();
        JobReport previous = completeRetainedJob(jar);

        checkRerun(
                resumeChangedJob(previous, jar, Map.of("prefix", "group ")),
                "hash",
                "through a library");
        checkRerun(
                resumeChangedJob(previous, jar, Map.of("prefix", "group "), "format"),
                "hash",
                "through a library");
    }

    @Test
    void stageWithAnUnreadableValueRunsAgainWithoutAnyChange() throws Exception {
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "static long hash(",
                        "static final java.text.Collator ORDER = java.text.Collator.getInstance(); static long hash(",
                        "31 * number",
                        "31 * number + ORDER.compare(line, line)");
        JobReport previous = completeRetainedJob(jar);

        checkRerun(
                fixture.completeJob(jar, createResumeOptions(previous), Map.of()),
                "hash",
                "holds a value that cannot be compared");
    }

    @Test
    void changedSideFileAndInputRerunTheirReaders() throws Exception {
        Path jar = fixture.buildFixedJar();
        JobReport previous = completeRetainedJob(jar);

        job.writeFile("offset.txt", "5\n");
        JobReport resumed = resumeChangedJob(previous, jar, Map.of());
        checkRerun(resumed, "tool", "is not reused");
        assertThat(resumed.getStagesList())
                .anyMatch(stage -> stage.getReuseDescription().contains("side files have changed"));
        assertThat(findStage(resumed, "hash").getReused()).isTrue();

        job.writeFile("offset.txt", "0\n");
        job.writeInput(39, 900);
        checkRerun(
                resumeChangedJob(previous, jar, Map.of()),
                "hash",
                "its input or side files have changed");
    }

    @Test
    void changedFunctionRunsAgainAlthoughRerunOmitsIt() throws Exception {
        JobReport previous = completeRetainedJob(fixture.buildFixedJar());
        // A sample would not notice this.
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "31 * number",
                        "(number == 123 ? 0 : 31 * number)");

        checkRerun(
                resumeChangedJob(previous, jar, Map.of(), "format"),
                "hash",
                "code of its functions has changed");
        assertThatThrownBy(
                        () ->
                                fixture.submitJob(
                                        jar, createResumeOptions(previous, "fromat"), Map.of()))
                .hasMessageContaining("'fromat' names no stage");
    }

    @Test
    void changedLibraryRunsAgainAlthoughRerunOmitsIt() throws Exception {
        JobReport previous = completeRetainedJob(fixture.buildFixedJar());
        Path jar = job.buildJar(ResumableJob.BUG, ResumableJob.FIX, "return 0;", "return 4;");

        checkRerun(resumeChangedJob(previous, jar, Map.of(), "format"), "hash", "a library");
    }

    @Test
    void changedFileThatAFunctionReadsRerunsItsStage() throws Exception {
        job.writeFile("outlier", "");
        // A sample would not notice this.
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "31 * number",
                        "31 * number + (number == 123 ? Path.of(directory, \"outlier\").toFile().length() : 0)");
        JobReport previous = completeRetainedJob(jar);
        JobReport resumed = fixture.completeJob(jar, createResumeOptions(previous), Map.of());
        assertThat(findStage(resumed, "hash").getReused()).isTrue();
        job.writeFile("outlier", "1");

        checkRerun(resumeChangedJob(previous, jar, Map.of()), "hash", "outlier has changed");
    }

    @Test
    void stageThatListsADirectoryRunsAgain() throws Exception {
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "31 * number",
                        "31 * number + (number == 123 ? Path.of(directory).toFile().list().length : 0)");
        JobReport previous = completeRetainedJob(jar);
        job.writeFile("added", "");

        checkRerun(resumeChangedJob(previous, jar, Map.of()), "hash", "such as a directory");
    }

    @Test
    void functionThatReadsTheClockFailsTheSample() throws Exception {
        job.writeFile("slow", "");
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "31 * number",
                        "31 * number + System.currentTimeMillis()");
        JobReport previous = completeRetainedJob(jar);

        String jobId = fixture.submitJob(jar, createResumeOptions(previous), Map.of());

        JobReport stale = cluster.awaitState(jobId, JobStates.FAILED);
        assertThat(stale.getFailure().getMessage())
                .contains("gave other records")
                .endsWith("--rerun 0");
        assertThatThrownBy(() -> fixture.submitJob(jar, createResumeOptions(stale), Map.of()))
                .hasMessageContaining("resume job " + previous.getJobId());
        cluster.awaitState(
                fixture.submitJob(jar, createResumeOptions(previous, "0"), Map.of()),
                JobStates.COMPLETED);
    }

    @Test
    void changedProgramRerunsItsStageAndTheDescendants() throws Exception {
        Path jar = fixture.buildFixedJar();
        JobReport previous = completeRetainedJob(jar);
        job.writeProgram("$((value == 32 ? 0 : value))");

        JobReport resumed = resumeChangedJob(previous, jar, Map.of());

        checkRerun(resumed, "tool", "tool.sh has changed");
        assertThat(resumed.getStages(findStage(resumed, "tool").getStageIndex() + 1).getReused())
                .isFalse();
        assertThat(findStage(resumed, "hash").getReused()).isTrue();
    }

    @Test
    void untracedCommandRunsAgain() throws Exception {
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "\"/tool.sh\")",
                        "\"/tool.sh\").withoutTracing()");

        JobReport resumed =
                fixture.completeJob(jar, createResumeOptions(completeRetainedJob(jar)), Map.of());

        checkRerun(resumed, "tool", "withoutTracing");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3600})
    void onlyAJobWithRetentionDigestsTheFilesOfItsCommands(int retentionSeconds) throws Exception {
        String jobId =
                fixture.startHeldJob(
                        fixture.buildFixedJar(),
                        createOptions("lineage").setRetentionSeconds(retentionSeconds));

        boolean hasRecords =
                fixture.listObjects(JobReport.newBuilder().setJobId(jobId).build()).stream()
                        .anyMatch(object -> object.uri().contains("/dependencies/"));

        fixture.releaseHeldJob();
        fixture.checkFixedOutput(cluster.awaitState(jobId, JobStates.COMPLETED));
        assertThat(hasRecords).isEqualTo(retentionSeconds > 0);
    }

    @Test
    void resumedJobWithoutRetentionChecksItsPrograms() throws Exception {
        Path jar = fixture.buildFixedJar();
        JobOptions.Builder options =
                createResumeOptions(completeRetainedJob(jar)).setRetentionSeconds(0);
        JobReport resumed = fixture.completeJob(jar, options, Map.of());
        assertThat(findStage(resumed, "tool").getReused()).isTrue();
        fixture.checkFixedOutput(resumed);

        job.writeProgram("$((value == 32 ? 0 : value))");
        checkRerun(fixture.completeJob(jar, options, Map.of()), "tool", "tool.sh has changed");
    }

    @Test
    void changedProgramInTheArgumentsOfRunCommandRerunsItsStage() throws Exception {
        Path jar =
                job.buildJar(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "Command.create(directory + \"/tool.sh\")",
                        "Command.create(\"sh\")",
                        "value -> value).getValues()",
                        "value -> value % 3)",
                        ".pipe(command, value -> value.toString())",
                        """
                        .pipeByKey(command, String.class, (key, numbers, call, output) -> {
                            call.writeLines("-", numbers, Object::toString);
                            call.runCommand(directory + "/tool.sh");
                            call.readFile("-", format, output);
                        })""",
                        "long salt =",
                        "var format = pipeline.createTextFormat(); long salt =");
        JobReport previous = completeRetainedJob(jar);
        JobReport resumed = fixture.completeJob(jar, createResumeOptions(previous), Map.of());
        assertThat(findStage(resumed, "tool").getReused()).isTrue();
        job.writeProgram("$((value == 32 ? 0 : value))");

        checkRerun(resumeChangedJob(previous, jar, Map.of()), "tool", "tool.sh has changed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void secondResumptionUsesTheRecordsOfTheFirstJobUntilTheyAreLost(boolean isDeleted)
            throws Exception {
        Path jar = fixture.buildFixedJar();
        JobReport first = completeRetainedJob(jar);
        JobReport second =
                fixture.completeJob(
                        jar, createResumeOptions(first).setRetainsCompleted(true), Map.of());
        cluster.client.deleteRetainedData(first.getJobId());
        JobReport third = fixture.completeJob(jar, createResumeOptions(second), Map.of());
        assertThat(findStage(third, "tool").getReused()).isTrue();

        for (ObjectInfo object : fixture.listObjects(first)) {
            if (!object.uri().contains("/dependencies/")) {
                continue;
            }
            if (isDeleted) {
                cluster.store.deleteObject(object.uri());
            } else {
                cluster.store.putBytes(object.uri(), new byte[(int) object.length()]);
            }
        }

        JobReport fourth = fixture.completeJob(jar, createResumeOptions(second), Map.of());
        checkRerun(fourth, "tool", "is missing or damaged");
        fixture.checkFixedOutput(fourth);
    }

    @Test
    void countersAndRejectsOfReusedStagesAreThoseOfAFreshJob() throws Exception {
        List<String> edits =
                List.of(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "long salt =",
                        "pipeline.allowBadRecords(5, \"rejects\"); Counter lines = pipeline.getCounter(\"lines\"); long salt =",
                        ".named(\"hash\")",
                        ".filter(value -> { lines.add(1); if (value == 32) { throw new MalformedRecordException(\"bad\"); } return true; })");
        JobReport previous = completeRetainedJob(job.buildJar(edits.toArray(String[]::new)));
        Path jar =
                job.buildJar(
                        Stream.concat(
                                        edits.stream(),
                                        Stream.of(
                                                "long salt =",
                                                "\nlong salt =",
                                                "prefix + format",
                                                "prefix + 1 + format"))
                                .toArray(String[]::new));

        JobReport resumed = resumeChangedJob(previous, jar, Map.of(), "format");

        assertThat(findStage(resumed, "tool").getReused()).isTrue();
        assertThat(resumed.getCountersMap()).containsExactly(Map.entry("lines", 200L));
        assertThat(resumed.getRejectedRecordCount()).isEqualTo(1);
    }

    @Test
    void rerunOfAnAggregationOrANamedFileIncludesTheStagesThatRunItsFunctions() throws Exception {
        Path jar =
                job.buildJar(
                        TEXT_SINK,
                        FILE_SINK,
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "Total::new)",
                        "Total::new).named(\"sum\")");
        JobReport previous = completeRetainedJob(jar);

        JobReport resumed =
                fixture.completeJob(
                        jar, createResumeOptions(previous, "sum", "write values"), Map.of());

        StageReport combiner = resumed.getStages(findStage(resumed, "sum").getStageIndex() - 1);
        assertThat(combiner.getReuseDescription()).contains("--rerun names it");
        assertThat(resumed.getStagesList())
                .filteredOn(stage -> stage.getOperatorNamesList().toString().contains("(encode"))
                .isNotEmpty()
                .noneMatch(StageReport::getReused);
        assertThat(findStage(resumed, "hash").getReused()).isTrue();
    }

    @Test
    void rejectsKeepTheirOperatorWhenALineIsWrapped() throws Exception {
        List<String> edits =
                List.of(
                        ResumableJob.BUG,
                        ResumableJob.FIX,
                        "long salt =",
                        "pipeline.allowBadRecords(5, \"rejects\"); long salt =",
                        ".named(\"hash\")",
                        ".filter(value -> true)/*wrap*/.filter(value -> { if (value == 32) { throw new MalformedRecordException(\"bad\"); } return true; })");
        JobReport previous = completeRetainedJob(job.buildJar(edits.toArray(String[]::new)));
        Path jar =
                job.buildJar(
                        Stream.concat(edits.stream(), Stream.of("/*wrap*/", "\n"))
                                .toArray(String[]::new));

        // The comparison with a job without reuse includes the rejects output.
        assertThat(resumeChangedJob(previous, jar, Map.of(), "format").getRejectedRecordCount())
                .isEqualTo(1);
    }

    @Test
    void verifiedJobReusesNoUnverifiedStage() throws Exception {
        Path jar = fixture.buildFixedJar();
        JobOptions options = createResumeOptions(completeRetainedJob(jar)).build();
        JobReport report =
                JobSubmission.planJob(
                                jar,
                                ResumableJob.CLASS_NAME,
                                Map.of("directory", job.directory.toString()),
                                job.directory.resolve("output").toString(),
                                options)
                        .editRequest(request -> request.setVerifyDeterminism(true))
                        .submitJob(cluster.client);
        cluster.client.cancelJob(report.getJobId());

        checkRerun(report, "hash", "--verify-determinism");
    }

    @Test
    void deletedPartsAreWrittenAgain() throws Exception {
        JobReport failed = fixture.failJob(createOptions("lineage"));
        cluster.store.deletePrefix(failed.getOutputUri());

        JobReport resumed =
                fixture.completeJob(
                        fixture.buildFixedJar(), createResumeOptions(failed, "format"), Map.of());

        fixture.checkFixedOutput(resumed);
        assertThat(resumed.getStagesList())
                .extracting(StageReport::getReuseDescription)
                .contains("its files have been deleted");
    }

    @Test
    void expiredDataIsDeletedAndCannotBeResumed() throws Exception {
        JobReport failed = fixture.failJob(createOptions("checkpoint-all").setRetentionSeconds(1));

        assertThat(failed.getRetainedUntilEpochSeconds()).isPositive();
        awaitDeletion(failed);
        assertThat(fixture.findRetainedJob(failed)).isEmpty();
        assertThatThrownBy(
                        () ->
                                fixture.submitJob(
                                        fixture.buildFixedJar(),
                                        createResumeOptions(failed, "format"),
                                        Map.of()))
                .hasMessageContaining("has expired");
    }
}
