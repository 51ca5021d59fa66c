package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.MisbehavingJob.Fault;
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
}
