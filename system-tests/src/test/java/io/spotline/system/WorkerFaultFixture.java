package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Job;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobLogEntry;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.WorkerStatus;
import io.spotline.system.jobs.MisbehavingJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testsupport.Conditions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A {@link TestCluster}, and access to the processes of its workers. */
abstract class WorkerFaultFixture {
    static final String FIRST_WORKER = LocalCluster.getWorkerName(0);
    static final String EXTRA_WORKER = "extra-worker";

    @TempDir Path directory;
    TestCluster cluster;

    @AfterEach
    void stopCluster() {
        if (cluster != null) {
            cluster.close();
        }
    }

    void startCluster(String... workerArguments) throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), workerArguments);
    }

    void startClusterWithOneWorker(String... workerArguments) throws Exception {
        cluster = new TestCluster(directory, getClass().getSimpleName(), 1, 2, workerArguments);
    }

    List<String> createWorkerArguments() throws Exception {
        return List.of(
                "worker",
                "--cores=2",
                "--memory=512m",
                "--data-directory=" + directory.resolve(EXTRA_WORKER),
                "--coordinators=" + cluster.processes.formatCoordinatorAddresses(),
                "--credentials=" + cluster.processes.loadCredentials().getDirectory());
    }

    /** An empty value in {@code variables} unsets the variable. */
    void startExtraWorker(Map<String, String> variables, String... commandPrefix) throws Exception {
        List<String> command = new ArrayList<>(List.of(commandPrefix));
        command.add(Installation.getLauncher().toString());
        command.addAll(createWorkerArguments());
        Map<String, String> environment = new HashMap<>(cluster.getStoreVariables());
        environment.put("AWS_EC2_METADATA_DISABLED", "true");
        environment.putAll(variables);
        cluster.processes.getProcesses().startProcess(EXTRA_WORKER, command, environment);
    }

    List<String> listWorkerIds() throws Exception {
        return cluster.client.getClusterStatus().getWorkersList().stream()
                .map(WorkerStatus::getWorkerId)
                .toList();
    }

    void awaitWorkerCount(int workerCount) throws Exception {
        waitUntil(
                workerCount + " workers are registered",
                () -> listWorkerIds().size() == workerCount);
    }

    /** Waits until the only worker is another than the one in {@code previousIds}. */
    void awaitReplacement(List<String> previousIds) throws Exception {
        waitUntil(
                "a new JVM has registered",
                () -> listWorkerIds().stream().anyMatch(id -> !previousIds.contains(id)));
    }

    ProcessHandle getSupervisor(String name) throws Exception {
        return cluster.processes.getProcesses().findProcess(name).orElseThrow();
    }

    ProcessHandle getJvm(String name) throws Exception {
        return getSupervisor(name).children().findFirst().orElseThrow();
    }

    /** An orphan can stay a zombie, which {@link ProcessHandle#isAlive} reports as alive. */
    static void awaitExit(long pid) throws Exception {
        waitUntil(
                "process " + pid + " has exited",
                () -> !Files.exists(Path.of("/proc/" + pid + "/exe")));
    }

    String readWorkerLog(String name) throws Exception {
        return Files.readString(
                cluster.processes.getProcesses().getLogDirectory().resolve(name + ".log"));
    }

    List<String> readJobLog(String jobId) throws Exception {
        return cluster.client.getJobLog(jobId).getEntriesList().stream()
                .map(JobLogEntry::getMessage)
                .toList();
    }

    Path getControlFile(String name) {
        return directory.resolve("control").resolve(name);
    }

    /** Submits a job whose output the test does not read. */
    String submitSideJob(Class<? extends Job> jobClass, Map<String, String> arguments)
            throws Exception {
        return cluster.submitJob(
                jobClass, arguments, TestCluster.OUTPUT_URI + "-" + UUID.randomUUID());
    }

    /** Runs a gated job up to the upload of its output, which holds a file but no slot. */
    String startJobWithHeldUpload() throws Exception {
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/totals/", FaultRule.Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));
        String jobId = cluster.submitGatedJob("lineage");
        cluster.storeFaults.awaitHeldRequest(Conditions.TIMEOUT);
        return jobId;
    }

    void releaseUpload() throws Exception {
        cluster.storeFaults.clearRules();
        cluster.storeFaults.releaseAllRequests();
    }

    String submitFault(MisbehavingJob.Fault fault) throws Exception {
        return submitSideJob(MisbehavingJob.class, Map.of("fault", fault.name()));
    }

    /** Waits for a job that writes the numbers below {@code count}, and checks its output. */
    JobReport awaitNumbers(String jobId, int count) throws Exception {
        JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);
        assertThat(cluster.readOutput().lines().map(Long::valueOf))
                .containsExactlyElementsOf(LongStream.range(0, count).boxed().toList());
        return report;
    }
}
