package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.GatedJob;
import io.spotline.system.jobs.MisbehavingJob.Fault;
import io.spotline.system.jobs.ShutdownHookJob;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A job leaves nothing behind in a worker. */
class JobLeakIT extends WorkerFaultFixture {
    private void runJob(Fault fault) throws Exception {
        cluster.awaitState(submitFault(fault), JobStates.COMPLETED);
    }

    @Test
    void removesThreadLocalsThreadsAndProcessesWithoutARestart() throws Exception {
        startClusterWithOneWorker("--memory=256m");
        List<String> workerIds = listWorkerIds();

        runJob(Fault.FUTURE_WITH_TIMEOUT);
        // Together, their thread-local values are twice the heap.
        for (int jobIndex = 0; jobIndex < 16; jobIndex++) {
            runJob(Fault.THREAD_LOCAL);
        }
        runJob(Fault.INTERRUPTIBLE_THREAD);
        waitUntil("the thread is interrupted", () -> Files.exists(getControlFile("interrupted")));
        runJob(Fault.CHILD_PROCESS);
        awaitExit(Long.parseLong(Files.readString(getControlFile("child")).strip()));

        assertThat(listWorkerIds()).isEqualTo(workerIds);
        assertThat(readWorkerLog(FIRST_WORKER)).doesNotContain("ignore interrupts");
    }

    @Test
    void keepsItsJvmAfterABatchOfCancellations() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();

        for (int jobIndex = 0; jobIndex < 8; jobIndex++) {
            String jobId = submitFault(Fault.INTERRUPTIBLE_TASK);
            waitUntil("the task runs", () -> Files.deleteIfExists(getControlFile("started")));
            cluster.client.cancelJob(jobId);
        }
        // This job's thread is interrupted by a check for leaks.
        for (int checkIndex = 0; checkIndex < 2; checkIndex++) {
            runJob(Fault.NONE);
            Files.deleteIfExists(getControlFile("interrupted"));
            runJob(Fault.INTERRUPTIBLE_THREAD);
            waitUntil(
                    "the thread is interrupted", () -> Files.exists(getControlFile("interrupted")));
        }

        assertThat(listWorkerIds()).isEqualTo(workerIds);
    }

    @Test
    void replacesIdleJvmAfterACancelledEndlessLoop() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();
        String jobId = submitFault(Fault.ENDLESS_LOOP);
        waitUntil("the task loops", () -> Files.exists(getControlFile("looping")));

        cluster.client.cancelJob(jobId);

        awaitReplacement(workerIds);
        runJob(Fault.NONE);
    }

    @Test
    void replacesJvmWhoseClassLoadersCannotBeCollected() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();

        for (int jobIndex = 0; jobIndex < 4; jobIndex++) {
            runJob(Fault.SHUTDOWN_HOOK);
        }

        awaitReplacement(workerIds);
        assertThat(readWorkerLog(FIRST_WORKER)).contains("4 class loaders");
    }

    @Test
    void replacesJvmWhoseCommonPoolAnEndedJobBlocks() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();
        startJobWithHeldUpload();

        runJob(Fault.BLOCKED_COMMON_POOL);

        awaitReplacement(workerIds);
        assertThat(readWorkerLog(FIRST_WORKER)).contains("jobs left 16 threads");
    }

    @Test
    void letsARunningTaskFinishBesideIdleLeakedThreads() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();
        String jobId = cluster.submitJob(ShutdownHookJob.class, Map.of(), TestCluster.OUTPUT_URI);
        waitUntil("the task runs", () -> Files.exists(getControlFile("started")));

        runJob(Fault.IDLE_THREADS);
        waitUntil(
                "the leak is detected",
                () -> readWorkerLog(FIRST_WORKER).contains("ignore interrupts"));
        // This job's thread is interrupted by a later check, so the JVM has survived the leak's.
        runJob(Fault.INTERRUPTIBLE_THREAD);
        waitUntil("the thread is interrupted", () -> Files.exists(getControlFile("interrupted")));

        assertThat(listWorkerIds()).isEqualTo(workerIds);
        Files.createFile(getControlFile("released"));
        awaitNumbers(jobId, 1);
    }

    @Test
    void replacesBusyJvmWithoutSuspectsAndKeepsItsPartitions() throws Exception {
        startClusterWithOneWorker();
        List<String> workerIds = listWorkerIds();
        String jobId = startJobWithHeldUpload();

        runJob(Fault.ENDLESS_THREAD);

        awaitReplacement(workerIds);
        releaseUpload();
        assertThat(cluster.awaitCorrectOutput(jobId).getRevocationCount()).isZero();
        assertThat(cluster.countAttempts(0)).isEqualTo(GatedJob.SEED_COUNT);
        assertThat(readWorkerLog(FIRST_WORKER)).contains("suspectCount=0: a planned restart");
    }
}
