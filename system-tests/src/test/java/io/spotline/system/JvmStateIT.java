package io.spotline.system;

import static io.spotline.system.jobs.JvmStateJob.CHANGED_LINE;
import static io.spotline.system.jobs.JvmStateJob.DEFAULT_LINE;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.Installation;
import io.spotline.protocol.JobStates;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.JvmStateJob;
import io.spotline.system.jobs.JvmStateJob.Action;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Neither the machine nor another job changes the state of the JVM that a job sees. */
class JvmStateIT extends WorkerFaultFixture {
    private record Submission(String jobId, String outputUri, int lineCount) {}

    private Submission submitAction(Action action, int lineCount) throws Exception {
        String outputUri = TestCluster.OUTPUT_URI + "-" + UUID.randomUUID();
        Map<String, String> arguments =
                Map.of("action", action.name(), "count", String.valueOf(lineCount));
        // A striped attempt publishes runs long before it ends.
        String policy = action == Action.SHUFFLE_SLOWLY ? "adaptive-grid" : "lineage";
        return new Submission(
                cluster.submitJob(JvmStateJob.class, arguments, outputUri, policy),
                outputUri,
                lineCount);
    }

    /** Returns once a task of the job waits for {@link #releaseAction}. */
    private Submission submitHeldAction(Action action, int lineCount) throws Exception {
        Files.createFile(getControlFile("gate-" + action));
        Submission submission = submitAction(action, lineCount);
        waitUntil("a task runs", () -> Files.exists(getControlFile("started-" + action)));
        return submission;
    }

    private void releaseAction(Action action) throws Exception {
        Files.delete(getControlFile("gate-" + action));
    }

    private void assertOutput(Submission submission, String expectedLine) throws Exception {
        cluster.awaitState(submission.jobId(), JobStates.COMPLETED);
        Path output = Files.createTempDirectory(directory, "output");
        new OutputReader(cluster.store).downloadOutput(submission.outputUri(), output);
        assertThat(TestFiles.concatenateParts(output))
                .isEqualTo((expectedLine + "\n").repeat(submission.lineCount()));
    }

    private void awaitLogMessage(Submission submission, String text) throws Exception {
        waitUntil(
                "the job's log has " + text,
                () ->
                        readJobLog(submission.jobId()).stream()
                                .anyMatch(line -> line.contains(text)));
    }

    @Test
    void ignoresTheLocaleTimeZoneCharsetAndWebhookOfTheWorker() throws Exception {
        startCluster();
        cluster.revokeWorkers();
        awaitWorkerCount(0);
        startExtraWorker(
                Map.of(
                        "TZ", "Asia/Tokyo",
                        "SPOTLINE_WEBHOOK_URL", "http://127.0.0.1:9/secret",
                        "LANG", "de_DE.UTF-8",
                        "SPOTLINE_JVM_OPTIONS", "-Duser.language=de -Dfile.encoding=ISO-8859-1"));

        assertOutput(submitAction(Action.NONE, 4), DEFAULT_LINE);
        assertOutput(submitAction(Action.READ_WEBHOOK_URL, 1), "url=null");
    }

    @Test
    void restoresTheSettingsForALaterJob() throws Exception {
        startClusterWithOneWorker();

        Submission changingJob = submitAction(Action.CHANGE_IN_DEFINE, 4);

        assertOutput(changingJob, CHANGED_LINE);
        assertOutput(submitAction(Action.NONE, 4), DEFAULT_LINE);
        awaitLogMessage(changingJob, "Settings refers to java.util.Locale.setDefault");
    }

    @ParameterizedTest
    @EnumSource(names = {"CHANGE_IN_DEFINE", "CHANGE_IN_TASK_AND_RESTORE"})
    void keepsTheSettingsOfAConcurrentJob(Action action) throws Exception {
        startCluster();
        Submission otherJob = submitHeldAction(Action.NONE, 1);

        Submission changingJob = submitAction(action, 8);

        awaitLogMessage(changingJob, "dedicated JVMs");
        assertOutput(changingJob, CHANGED_LINE);
        releaseAction(Action.NONE);
        assertOutput(otherJob, DEFAULT_LINE);
    }

    @Test
    void waitsForTheOnlyWorkerWhileAnOlderJobUsesIt() throws Exception {
        startClusterWithOneWorker();
        Submission otherJob = submitHeldAction(Action.NONE, 1);

        Submission changingJob = submitAction(Action.CHANGE_IN_DEFINE, 1);

        awaitLogMessage(changingJob, "waits for a worker");
        releaseAction(Action.NONE);
        assertOutput(otherJob, DEFAULT_LINE);
        assertOutput(changingJob, CHANGED_LINE);
    }

    @Test
    void repeatsTheAttemptsBesideAChangeByReflection() throws Exception {
        startClusterWithOneWorker();
        Submission otherJob = submitHeldAction(Action.NONE, 1);

        Submission changingJob = submitAction(Action.CHANGE_BY_REFLECTION, 1);

        awaitLogMessage(changingJob, "dedicated JVMs");
        releaseAction(Action.NONE);
        assertOutput(otherJob, DEFAULT_LINE);
        assertOutput(changingJob, "01 Jan. 00:00 1.234,5 UTF-8 null");
    }

    @Test
    void separatesAJobThatRestoresItsChangeByReflection() throws Exception {
        startCluster();
        Submission otherJob = submitHeldAction(Action.NONE, 1);

        Submission changingJob = submitAction(Action.CHANGE_BY_REFLECTION_AND_RESTORE, 1);

        awaitLogMessage(changingJob, "ReflectiveSettings calls java.util.Locale.setDefault");
        releaseAction(Action.NONE);
        assertOutput(otherJob, DEFAULT_LINE);
        assertOutput(changingJob, "01 Jan. 00:00 1.234,5 UTF-8 null");
    }

    @Test
    void separatesAJobThatRestoresAPrivateFieldOfTheJdk() throws Exception {
        startCluster();
        Submission otherJob = submitHeldAction(Action.NONE, 1);

        Submission changingJob = submitAction(Action.CHANGE_FIELD_AND_RESTORE, 1);

        awaitLogMessage(changingJob, "gets private access to");
        releaseAction(Action.NONE);
        assertOutput(otherJob, DEFAULT_LINE);
        assertOutput(changingJob, "1,5");
    }

    @Test
    void publishesNoRunAfterAChangeByReflection() throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), 3, 2);
        awaitWorkerCount(3);
        submitHeldAction(Action.CHANGE_BY_REFLECTION_AND_WAIT, 1);
        Submission otherJob = submitHeldAction(Action.SHUFFLE_SLOWLY, 100_000);

        releaseAction(Action.CHANGE_BY_REFLECTION_AND_WAIT);

        // No attempt of either job ends before the next release.
        awaitLogMessage(otherJob, "a change of the default locale");
        releaseAction(Action.SHUFFLE_SLOWLY);
        assertOutput(otherJob, DEFAULT_LINE);
    }

    @Test
    void loadsTheSameNativeLibraryInConsecutiveAndConcurrentJobs() throws Exception {
        startClusterWithOneWorker();
        Files.copy(
                Path.of(System.getProperty("java.home"), "lib", "libsyslookup.so"),
                getControlFile("library.so"));

        assertOutput(submitAction(Action.LOAD_LIBRARY, 2), DEFAULT_LINE);
        for (Submission job :
                List.of(
                        submitAction(Action.LOAD_LIBRARY, 2),
                        submitAction(Action.LOAD_LIBRARY, 2))) {
            assertOutput(job, DEFAULT_LINE);
        }
    }

    @Test
    void readsGzipAfterAJobThatBundlesLibdeflate() throws Exception {
        startClusterWithOneWorker();
        Path input = directory.resolve("words.gz");
        try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(input))) {
            output.write("word\n".getBytes(StandardCharsets.UTF_8));
        }
        Launcher launcher = new Launcher(directory, cluster.processes.getDirectory());

        for (int index = 0; index < 2; index++) {
            assertOutput(submitAction(Action.LOAD_LIBDEFLATE, 1), DEFAULT_LINE);
            String jobId =
                    launcher.checkCommand(
                                    "submit",
                                    Installation.getExamplesJar(),
                                    "io.spotline.examples.WordCount",
                                    "--input=" + input,
                                    "--output=counts-" + index)
                            .output()
                            .strip();
            cluster.awaitState(jobId, JobStates.COMPLETED);
        }
    }

    @Test
    void findsTheJdbcDriverOfEachJob() throws Exception {
        startClusterWithOneWorker();

        assertOutput(submitAction(Action.LIST_DRIVERS, 1), "1 drivers");
        assertOutput(submitAction(Action.LIST_DRIVERS, 1), "1 drivers");
    }

    @Test
    void findsTheProvidersOfTheJobInTheCommonPool() throws Exception {
        startClusterWithOneWorker();

        assertOutput(submitAction(Action.FIND_PROVIDER_IN_COMMON_POOL, 8), "1 providers");
    }

    @Test
    void failsOnlyTheJobWhoseInitializationEndsTheJvm() throws Exception {
        startCluster();
        Submission healthyJob = submitHeldAction(Action.NONE, 8);

        Submission faultyJob = submitAction(Action.KILL_IN_INITIALIZER, 8);

        assertThat(
                        cluster.awaitState(faultyJob.jobId(), JobStates.FAILED)
                                .getFailure()
                                .getMessage())
                .contains("crashed with signal 9");
        releaseAction(Action.NONE);
        assertOutput(healthyJob, DEFAULT_LINE);
    }

    @Test
    void completesAJobBesideAStaticCacheThatFillsTheHeap() throws Exception {
        startClusterWithOneWorker();
        Submission healthyJob = submitHeldAction(Action.ALLOCATE, 1);
        // Its upload is held, so it keeps the cache without a slot.
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/lines/", FaultRule.Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));
        Submission cachingJob = submitAction(Action.FILL_HEAP, 1);
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        cluster.storeFaults.clearRules();

        releaseAction(Action.ALLOCATE);

        assertOutput(healthyJob, DEFAULT_LINE);
        releaseUpload();
        assertOutput(cachingJob, DEFAULT_LINE);
    }
}
