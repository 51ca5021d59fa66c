package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.cli.option.WaitOptions;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.local.LocalRunner;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.AttemptPage;
import io.spotline.protocol.message.AttemptReport;
import io.spotline.protocol.message.CacheMiss;
import io.spotline.protocol.message.CacheReport;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.SampleBranchesJob;
import io.spotline.system.jobs.SharedTableJob;
import io.spotline.testsupport.TestEnvironments;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BranchesIT {
    private static final JobOptions CACHE_OPTIONS =
            JobOptions.newBuilder().setCacheName("nightly").build();

    private static final String SPOT_CHECK_REASON = "it is a spot check of the cache's entries";
    private static final String DAMAGE_REASON = "a file of its entry is absent or damaged";

    @TempDir private Path directory;

    /**
     * Writes the input of {@code samples}, and returns the arguments of a {@link
     * SampleBranchesJob}.
     */
    private Map<String, String> createArguments(List<String> samples) throws IOException {
        Path input = Files.createDirectories(directory.resolve("input"));
        Files.writeString(input.resolve("reference.txt"), "reference\n");
        for (String sample : samples) {
            Files.writeString(
                    input.resolve(sample + ".txt"),
                    LongStream.range(0, countLines(sample))
                            .mapToObj(number -> number == 3 ? "\n" : number + "\n")
                            .collect(Collectors.joining()));
        }
        return Map.of("input", input.toString(), "samples", String.join(",", samples));
    }

    private Map<String, String> runLocally(Map<String, String> jobArguments) throws Exception {
        return runLocally(jobArguments, 0);
    }

    private Map<String, String> runLocally(Map<String, String> jobArguments, int failedCount)
            throws Exception {
        Map<String, String> arguments = new HashMap<>(jobArguments);
        arguments.put("control", Files.createTempDirectory(directory, "control").toString());
        Path output = Files.createTempDirectory(directory, "local");
        assertThat(
                        LocalRunner.listFailedBranches(
                                LocalRunner.runJob(
                                        new SampleBranchesJob(),
                                        arguments,
                                        LocalRunner.Options.createDefault()
                                                .withMaxFailedBranchCount(failedCount),
                                        output)))
                .hasSize(failedCount);
        return readFiles(output);
    }

    private Map<String, String> downloadFiles(TestCluster cluster, String outputUri)
            throws IOException {
        Path output = Files.createTempDirectory(directory, "download");
        new OutputReader(cluster.store).downloadOutput(outputUri, output);
        return readFiles(output);
    }

    private static Map<String, String> readFiles(Path output) throws IOException {
        Map<String, String> textsByPath = new TreeMap<>();
        try (Stream<Path> files = Files.walk(output)) {
            for (Path file :
                    files.filter(Files::isRegularFile)
                            .filter(file -> !file.getParent().equals(output))
                            .toList()) {
                textsByPath.put(output.relativize(file).toString(), Files.readString(file));
            }
        }
        return textsByPath;
    }

    @Test
    void givesOutputOfLocalRunnerAfterLossOfLeaderAndAllWorkers() throws Exception {
        List<String> samples = List.of("s1", "gated", "s22", "s333", "s4", "s5");
        Map<String, String> arguments = createArguments(samples);
        try (TestCluster cluster = new TestCluster(directory, "branches")) {
            cluster.holdStage(0);
            cluster.holdStage(1);
            String jobId =
                    cluster.submitJob(
                            SampleBranchesJob.class, arguments, TestCluster.OUTPUT_URI, "adaptive");
            cluster.awaitReport(
                    jobId,
                    "no branch waits for the gated one",
                    job -> job.getBranchCounts().getCompletedCount() == samples.size() - 1);
            cluster.revokeLeader(TestCluster.listWorkerNames());
            cluster.startWorkers();
            cluster.releaseStage(0);
            cluster.awaitStageStart(1);
            cluster.revokeWorkers();
            cluster.startWorkers();
            cluster.releaseStage(1);

            JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
            assertThat(downloadFiles(cluster, TestCluster.OUTPUT_URI))
                    .isEqualTo(runLocally(arguments))
                    .containsKeys("rows/gated.tsv", "sums/s1/part-00000.tsv");
            assertThat(report.getRejectedRecordCount()).isEqualTo(samples.size());
            assertThat(report.getStagesList())
                    .filteredOn(stage -> stage.getRejectedRecordCount() > 0)
                    .singleElement()
                    .satisfies(
                            stage -> {
                                assertThat(stage.getBranchCounts().getCompletedCount())
                                        .isEqualTo(samples.size());
                                assertThat(stage.getCountersMap())
                                        .isEqualTo(report.getCountersMap())
                                        .isNotEmpty();
                            });
        }
    }

    @Test
    void publishesOutputOfJobWithoutFailedBranches() throws Exception {
        Map<String, String> arguments =
                createArguments(List.of("s1", "truncated", "gated", "crashing", "s22"));
        // The start of a gzip header.
        Files.write(directory.resolve("input/truncated.txt"), new byte[] {0x1f, (byte) 0x8b, 8, 0});
        try (TestCluster cluster = new TestCluster(directory, "failedBranches")) {
            cluster.holdStage(0);
            String jobId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            JobOptions.newBuilder().setMaxFailedBranchCount(2).build());
            cluster.awaitReport(
                    jobId, "two branches have failed", job -> job.getFailedBranchesCount() == 2);
            cluster.revokeLeader(TestCluster.listWorkerNames());
            cluster.startWorkers();
            cluster.releaseStage(0);

            JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
            assertThat(downloadFiles(cluster, TestCluster.OUTPUT_URI))
                    .isEqualTo(runLocally(arguments, 2))
                    .isEqualTo(runLocally(createArguments(List.of("s1", "gated", "s22"))));
            assertThatThrownBy(() -> runLocally(arguments, 1))
                    .isInstanceOf(TaskFailedException.class);
            assertThat(report.getFailedBranchesList())
                    .extracting(Failure::getBranchName)
                    .containsExactly("truncated", "crashing");
            assertThat(report.getRejectedRecordCount()).isEqualTo(3);
            assertThat(report.getCountersMap())
                    .isEqualTo(
                            Map.of(
                                    "numbers",
                                    Stream.of("s1", "gated", "s22")
                                            .mapToLong(BranchesIT::countLines)
                                            .sum()));
            assertThat(WaitOptions.getExitCode(report).getNumber()).isEqualTo(10);
            assertThat(
                            OutputManifest.findManifest(cluster.store, TestCluster.OUTPUT_URI)
                                    .orElseThrow()
                                    .failedBranches())
                    .satisfiesExactly(
                            branch -> assertThat(branch.cause()).contains("truncated.txt"),
                            branch -> assertThat(branch.cause()).contains("signal 11"));
        }
    }

    @Test
    void excludesNoBranchWhoseKilledProcessHasAnotherStatus() throws Exception {
        Map<String, String> arguments = new HashMap<>(createArguments(List.of("s1", "crashing")));
        arguments.put("crash", "(sh -c 'kill -KILL $$' | false) 2> /dev/null");
        try (TestCluster cluster = new TestCluster(directory, "killedProcess")) {
            String jobId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            JobOptions.newBuilder()
                                    .setMaxFailedBranchCount(1)
                                    .setRetentionSeconds(0)
                                    .build());
            assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                    .contains("exited with status 1.");
        }
    }

    @Test
    void namesTheMissingProgramThatPreventsAnExclusion() throws Exception {
        Map<String, String> arguments = new HashMap<>(createArguments(List.of("s1", "crashing")));
        arguments.put("crash", "env absent-program 2> /dev/null || false");
        try (TestCluster cluster = new TestCluster(directory, "missingProgram")) {
            String jobId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            JobOptions.newBuilder().setMaxFailedBranchCount(1).build());
            assertThat(cluster.awaitState(jobId, JobStates.FAILED).getFailure().getMessage())
                    .contains("exited with status 1.", "had status 127", "command -v");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "command -v absent-program || false, completed",
        "sleep 60 & kill $!; wait $!; exit 1, completed",
        "sleep 60 & kill -KILL $!; wait $!; echo Killed >&2; exit 1, completed",
        "timeout 0.1 sleep 60; exit 1, failed"
    })
    void excludesBranchThatKillsItsHelperButNotAfterATimeout(String script, String expectedState)
            throws Exception {
        Map<String, String> arguments = new HashMap<>(createArguments(List.of("s1", "crashing")));
        arguments.put("crash", script);
        try (TestCluster cluster = new TestCluster(directory, "killedHelper")) {
            String jobId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            JobOptions.newBuilder().setMaxFailedBranchCount(1).build());

            assertThat(cluster.awaitState(jobId, expectedState).getFailedBranchesCount())
                    .isEqualTo(expectedState.equals(JobStates.COMPLETED) ? 1 : 0);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesNoBranchForATableThatIsTruncatedBeforeTheLossOfAllWorkers(boolean losesLeader)
            throws Exception {
        Path table = Files.writeString(directory.resolve("table"), "first\nsecond\n");
        try (TestCluster cluster = new TestCluster(directory, "truncatedTable")) {
            cluster.holdStage(0);
            String jobId =
                    cluster.submitJob(
                            SharedTableJob.class,
                            Map.of("table", table.toString()),
                            TestCluster.OUTPUT_URI,
                            JobOptions.newBuilder().setMaxFailedBranchCount(1).build());
            cluster.awaitReport(
                    jobId,
                    "the first branch has completed",
                    job -> job.getBranchCounts().getCompletedCount() == 1);
            if (losesLeader) {
                cluster.revokeLeader(TestCluster.listWorkerNames());
            } else {
                cluster.revokeWorkers();
            }
            Files.writeString(table, "first\n");
            cluster.releaseStage(0);
            cluster.startWorkers();

            JobReport report =
                    cluster.awaitReport(
                            jobId,
                            "the job has ended",
                            job -> JobStates.isTerminal(job.getState()));
            assertThat(report.getState()).isEqualTo(JobStates.FAILED);
            assertThat(report.getFailure().getMessage()).contains(table + " has shrunk");
        }
    }

    private JobReport runWithCache(
            TestCluster cluster, Map<String, String> arguments, String outputName)
            throws Exception {
        String outputUri = TestCluster.OUTPUT_URI + outputName;
        JobReport report =
                cluster.awaitState(
                        cluster.submitJob(
                                SampleBranchesJob.class, arguments, outputUri, CACHE_OPTIONS),
                        JobStates.COMPLETED);
        assertThat(downloadFiles(cluster, outputUri)).isEqualTo(runLocally(arguments));
        assertThat(report.getRejectedRecordCount())
                .isEqualTo(arguments.get("samples").split(",").length);
        return report;
    }

    private static Map<String, List<String>> listMisses(JobReport report) {
        return report.getCacheMissesList().stream()
                .collect(Collectors.toMap(CacheMiss::getReason, CacheMiss::getBranchNamesList));
    }

    @Test
    void reusesUnchangedBranchesOfCache() throws Exception {
        Map<String, String> arguments =
                new HashMap<>(
                        createArguments(List.of("s1", "s22", "s333", "s4", "gated", "crashing")));
        Path input = Path.of(arguments.get("input"));
        try (TestCluster cluster = new TestCluster(directory, "cache")) {
            String cachesUri =
                    new StoreLayout(cluster.client.getClusterStatus().getStoreUri()).getCachesUri();
            // The job fails only once the other branches have completed.
            Path crashSignal = directory.resolve("crash");
            arguments.put("crash", "until [ -e " + crashSignal + " ]; do sleep 0.1; done; exit 1");
            arguments.put("samples", "s1,s22,s333,crashing");
            String failedId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            CACHE_OPTIONS);
            cluster.awaitReport(
                    failedId,
                    "three branches have completed",
                    job -> job.getBranchCounts().getCompletedCount() == 3);
            assertThatThrownBy(() -> cluster.client.deleteCache("nightly"))
                    .hasMessageContaining(failedId);
            Files.createFile(crashSignal);
            cluster.awaitState(failedId, JobStates.FAILED);
            cluster.client.deleteRetainedData(failedId);
            cluster.revokeWorkers();
            cluster.startWorkers();

            Files.writeString(input.resolve("s22.txt"), "1000\n", StandardOpenOption.APPEND);
            arguments.put("samples", "s4,s333,s22,s1");
            JobReport second = runWithCache(cluster, arguments, "2");
            assertThat(listMisses(second))
                    .containsEntry("the cache has no branch of this name", List.of("s4"))
                    .containsEntry("its input or side files have changed", List.of("s22"))
                    .containsKey(SPOT_CHECK_REASON)
                    .hasSize(3);
            assertThat(second.getBranchCounts().getCachedCount()).isEqualTo(1);
            assertThat(second.getCountersMap())
                    .containsEntry(
                            "numbers",
                            1
                                    + Stream.of("s4", "s333", "s22", "s1")
                                            .mapToLong(BranchesIT::countLines)
                                            .sum());

            JobReport unchanged = runWithCache(cluster, arguments, "3");
            assertThat(unchanged.getBranchCounts().getCachedCount()).isEqualTo(3);
            checkOnlySpotCheckRan(cluster, unchanged);

            // A new leader takes the same entries, and computes the branches with damaged files.
            for (ObjectInfo object : cluster.store.listObjects(cachesUri + "nightly/0/data/")) {
                cluster.store.putBytes(object.uri(), new byte[(int) object.length()]);
            }
            arguments.put("samples", "s1,gated,s4,s22");
            cluster.holdStage(0);
            String damagedId =
                    cluster.submitJob(
                            SampleBranchesJob.class,
                            arguments,
                            TestCluster.OUTPUT_URI,
                            CACHE_OPTIONS);
            cluster.awaitStageStart(0);
            cluster.revokeLeader(TestCluster.listWorkerNames());
            cluster.startWorkers();
            cluster.releaseStage(0);
            List<String> damagedNames =
                    listMisses(cluster.awaitState(damagedId, JobStates.COMPLETED))
                            .get(DAMAGE_REASON);
            assertThat(damagedNames).hasSize(2);
            assertThat(downloadFiles(cluster, TestCluster.OUTPUT_URI))
                    .isEqualTo(runLocally(arguments));

            // That job has saved them again.
            arguments.put("samples", String.join(",", damagedNames));
            assertThat(listMisses(runWithCache(cluster, arguments, "5")))
                    .containsOnlyKeys(SPOT_CHECK_REASON);
            arguments.put("samples", "s1,s4");

            Files.writeString(input.resolve("reference.txt"), "another reference\n");
            assertThat(listMisses(runWithCache(cluster, arguments, "6")))
                    .isEqualTo(Map.of("its input or side files have changed", List.of("s1", "s4")));

            assertThat(cluster.client.listCaches().getCachesList())
                    .extracting(CacheReport::getName)
                    .containsExactly("nightly");
            cluster.client.deleteCache("nightly");
            assertThat(cluster.store.listObjects(cachesUri)).isEmpty();
        }
    }

    /**
     * The only attempts of branches are those of the spot check, and they bound the recomputed
     * time.
     */
    private static void checkOnlySpotCheckRan(TestCluster cluster, JobReport report)
            throws Exception {
        assertThat(listMisses(report)).containsOnlyKeys(SPOT_CHECK_REASON);
        assertThat(listMisses(report).get(SPOT_CHECK_REASON)).hasSize(1);
        AttemptPage page = cluster.client.listAttempts(report.getJobId(), 0);
        assertThat(page.getHasMore()).isFalse();
        assertThat(page.getCompleteSinceEpochSeconds())
                .isLessThanOrEqualTo(report.getSubmittedEpochSeconds());
        assertThat(
                        page.getAttemptsList().stream()
                                .map(AttemptReport::getBranchName)
                                .filter(name -> !name.isEmpty())
                                .distinct())
                .isEqualTo(listMisses(report).get(SPOT_CHECK_REASON));
        assertThat(report.getRebuiltPartitionCount()).isZero();
        // Only a task with several attempts can have repeated any work. A cancelled attempt ends
        // later on its worker.
        double repeatedSeconds =
                page.getAttemptsList().stream()
                        .collect(
                                Collectors.groupingBy(
                                        attempt ->
                                                List.of(
                                                        attempt.getStageIndex(),
                                                        attempt.getPartitionIndex())))
                        .values()
                        .stream()
                        .filter(attempts -> attempts.size() > 1)
                        .flatMap(List::stream)
                        .mapToDouble(
                                attempt ->
                                        (attempt.getOutcome().equals("succeeded")
                                                        ? attempt.getEndSeconds()
                                                        : report.getWallSeconds())
                                                - attempt.getLeaseSeconds())
                        .sum();
        assertThat(report.getRecomputedSeconds()).isLessThanOrEqualTo(repeatedSeconds);
    }

    private static void recoverGroup(TestCluster cluster) throws Exception {
        cluster.recoverWithoutWorkers();
        cluster.startWorkers();
    }

    @Test
    void keepsEntriesOfConcurrentJobsAndDeletionsAcrossRecoveries() throws Exception {
        Map<String, String> arguments =
                new HashMap<>(createArguments(List.of("s1", "s22", "gated", "s4")));
        try (TestCluster cluster = new TestCluster(directory, "cacheRecovery")) {
            cluster.holdStage(0);
            Map<String, Map<String, String>> argumentsByJobId = new HashMap<>();
            for (String samples : List.of("s1,gated,s22", "s22,gated,s4")) {
                arguments.put("samples", samples);
                argumentsByJobId.put(
                        cluster.submitJob(
                                SampleBranchesJob.class,
                                arguments,
                                TestCluster.OUTPUT_URI + samples,
                                CACHE_OPTIONS),
                        Map.copyOf(arguments));
            }
            cluster.releaseStage(0);
            for (Map.Entry<String, Map<String, String>> job : argumentsByJobId.entrySet()) {
                assertThat(
                                downloadFiles(
                                        cluster,
                                        cluster.awaitState(job.getKey(), JobStates.COMPLETED)
                                                .getOutputUri()))
                        .isEqualTo(runLocally(job.getValue()));
            }
            recoverGroup(cluster);
            arguments.put("samples", "s4,s22,s1");
            checkOnlySpotCheckRan(cluster, runWithCache(cluster, arguments, "2"));

            // The objects return, as if the leader had died before it deleted them.
            String cachesUri =
                    new StoreLayout(cluster.client.getClusterStatus().getStoreUri()).getCachesUri();
            Map<String, byte[]> contentsByUri = new HashMap<>();
            for (ObjectInfo object : cluster.store.listObjects(cachesUri)) {
                try {
                    contentsByUri.put(object.uri(), cluster.store.readBytes(object.uri()));
                } catch (ObjectNotFoundException _) {
                    // The leader has deleted an entry that the concurrent job superseded.
                }
            }
            assertThat(contentsByUri.keySet())
                    .filteredOn(uri -> uri.contains("/entries/"))
                    .hasSizeGreaterThanOrEqualTo(4);
            cluster.client.deleteCache("nightly");
            for (Map.Entry<String, byte[]> object : contentsByUri.entrySet()) {
                cluster.store.putBytes(object.getKey(), object.getValue());
            }
            recoverGroup(cluster);
            assertThat(cluster.client.listCaches().getCachesList()).isEmpty();
            assertThat(listMisses(runWithCache(cluster, arguments, "3")))
                    .containsOnlyKeys("the cache has no branch of this name");
        }
    }

    @Test
    void reusesBranchesWithAnEnvironmentOnNewWorkers() throws Exception {

        Map<String, String> arguments = new HashMap<>(createArguments(List.of("s1", "s22", "s4")));

        try (TestCluster cluster = new TestCluster(directory, "cacheEnvironment")) {
            for (String version : List.of("1", "2")) {
                arguments.put(
                        "environment",
                        TestEnvironments.packCondaEnvironment(
                                        directory,
                                        Map.of(
                                                "bin/sign",
                                                "#!/bin/sh\ncat; echo version " + version + "\n"))
                                .toString());
                assertThat(
                                runWithCache(cluster, arguments, version)
                                        .getBranchCounts()
                                        .getCachedCount())
                        .isZero();
            }
            cluster.revokeWorkers();
            cluster.startWorkers();
            checkOnlySpotCheckRan(cluster, runWithCache(cluster, arguments, "3"));
        }
    }

    private static long countLines(String sample) {
        return 100L + Math.floorMod(sample.hashCode(), 100);
    }
}
