package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.DOUBLE;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.CacheMiss;
import io.spotline.protocol.message.CacheReport;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.JointCallsJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;

/** A hit must give what its branch would compute at the moment at which it could start. */
@EnabledOnOs(architectures = "amd64")
class CacheFreshnessIT {
    private static TestCluster cluster;

    /** Runs {@link JointCallsJob} with one cache. */
    private static final class CachedRuns {
        final JobOptions.Builder options = JobOptions.newBuilder();
        private final Path directory;
        private int runCount;

        CachedRuns(Path directory, String cacheName) throws Exception {
            this.directory = directory;
            options.setCacheName(cacheName);
            writeSample("old");
        }

        void writeSample(String line) throws Exception {
            Files.writeString(directory.resolve("sample.txt"), line + "\n");
        }

        JobReport runJob(String label, String expectedOutput) throws Exception {
            String outputUri = TestCluster.OUTPUT_URI + "-" + options.getCacheName() + ++runCount;
            Map<String, String> arguments =
                    Map.of(
                            "directory", directory.toString(),
                            "label", label,
                            "clientPid", Long.toString(ProcessHandle.current().pid()));
            JobReport report =
                    cluster.awaitState(
                            cluster.submitJob(
                                    JointCallsJob.class, arguments, outputUri, options.build()),
                            JobStates.COMPLETED);
            assertThat(cluster.readOutput(outputUri)).isEqualTo(expectedOutput);
            return report;
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) throws Exception {
        cluster = new TestCluster(directory, "cacheFreshness", 1, 2);
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static List<String> listMissedNames(JobReport report) {
        return report.getCacheMissesList().stream()
                .map(CacheMiss::getBranchNamesList)
                .flatMap(List::stream)
                .toList();
    }

    @Test
    void noticesAFileThatAnEarlierScatterRewrites(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "rewritten");
        runs.runJob("a", "a\nold\n");
        assertThat(listMissedNames(runs.runJob("a", "a\nold\n"))).isEmpty();

        runs.writeSample("new");

        runs.runJob("a", "a\nnew\n");
    }

    @Test
    void noticesAFileThatDefineRewrites(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "defined");
        runs.runJob("a", "a\nold\n");

        assertThat(listMissedNames(runs.runJob("b", "b\nold\n"))).containsExactly("joint");
    }

    @Test
    void rerunExcludesTheNamedBranchesAndThoseAfterThem(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "rerun");
        runs.options.setRetainsCompleted(true).setRetentionSeconds(3600);
        String jobId = runs.runJob("a", "a\nold\n").getJobId();

        runs.options.setResumedJobId(jobId).addRerunStages("join");
        assertThat(listMissedNames(runs.runJob("a", "a\nold\n"))).containsExactly("joint");
        runs.options.setRerunStages(0, "call");
        assertThat(listMissedNames(runs.runJob("a", "a\nold\n")))
                .containsExactly("sample", "joint");
    }

    @Test
    void resumedJobReusesAStageAfterUnchangedBranches(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "resumed");
        runs.options.setRetainsCompleted(true).setRetentionSeconds(3600);
        runs.options.setResumedJobId(runs.runJob("a", "a\nold\n").getJobId());

        assertThat(runs.runJob("a", "a\nold\n").getStagesList())
                .anyMatch(stage -> stage.getName().startsWith("sortBy") && stage.getReused());

        // The first scatter gives the same path, and the second one another line.
        runs.writeSample("new");
        assertThat(runs.runJob("a", "a\nnew\n").getStagesList())
                .anyMatch(stage -> stage.getName().startsWith("sortBy") && stage.getReused());

        runs.options.addRerunStages("call");
        assertThat(runs.runJob("a", "a\nnew\n").getStagesList())
                .noneMatch(stage -> stage.getName().startsWith("sortBy") && stage.getReused());
    }

    @Test
    void countsTheExpiryFromTheEndOfTheJob(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "renewed");
        runs.options.setCacheTtlSeconds(3600);

        JobReport report = runs.runJob("a", "a\nold\n");

        assertThat(cluster.client.listCaches().getCachesList())
                .filteredOn(cache -> cache.getName().equals("renewed"))
                .singleElement()
                .extracting(CacheReport::getExpiryEpochSeconds, DOUBLE)
                .isGreaterThan(
                        report.getSubmittedEpochSeconds() + report.getWallSeconds() / 2 + 3600);
    }

    @Test
    void usesNoEntryAfterItsExpiry(@TempDir Path directory) throws Exception {
        CachedRuns runs = new CachedRuns(directory, "expired");
        runs.options.setCacheTtlSeconds(0.001);
        runs.runJob("a", "a\nold\n");

        assertThat(listMissedNames(runs.runJob("a", "a\nold\n")))
                .containsExactly("sample", "joint");
    }
}
