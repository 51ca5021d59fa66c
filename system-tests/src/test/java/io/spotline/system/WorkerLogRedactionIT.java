package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.MisbehavingJob.Fault;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** The store's credentials in the worker's own stdout and stderr. */
class WorkerLogRedactionIT extends WorkerFaultFixture {
    @Test
    void redactsTheOutputOfAProcessThatInheritsStdout() throws Exception {
        startClusterWithOneWorker();

        cluster.awaitState(submitFault(Fault.SECRET_ON_INHERITED_STDOUT), JobStates.COMPLETED);

        waitUntil(
                "the log has the redacted line",
                () -> readWorkerLog(FIRST_WORKER).contains("[redacted]"));
        assertThat(readWorkerLog(FIRST_WORKER))
                .doesNotContain(cluster.processes.getS3Config().accessKey().secret());
    }

    @Test
    void truncatesALongLineAndRotatesTheLog() throws Exception {
        startClusterWithOneWorker();
        Path log =
                cluster.processes.getProcesses().getLogDirectory().resolve(FIRST_WORKER + ".log");
        Path rotatedLog = Path.of(log + ".1");

        cluster.awaitState(submitFault(Fault.EXCESSIVE_INHERITED_STDOUT), JobStates.COMPLETED);

        waitUntil(
                "the log is rotated", () -> Files.exists(rotatedLog) && Files.size(log) < 10 << 20);
        assertThat(
                        Files.readAllLines(rotatedLog).stream()
                                .filter(line -> line.startsWith("0000") && line.length() != 999)
                                .map(line -> line.replace("0", "")))
                .containsOnlyOnce(" [truncated]")
                .isSubsetOf("", " [truncated]");
    }
}
