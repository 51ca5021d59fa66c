package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.MisbehavingJob.Fault;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store's credentials in the worker's own stdout and stderr. */
class WorkerLogRedactionIT extends WorkerFaultFixture {
    @Test
    @ExpectedToFail("StandardStreams wraps System.out and System.err, not descriptors 1 and 2")
    void redactsTheOutputOfAProcessThatInheritsStdout() throws Exception {
        startClusterWithOneWorker();

        cluster.awaitState(submitFault(Fault.SECRET_ON_INHERITED_STDOUT), JobStates.COMPLETED);

        assertThat(readWorkerLog(FIRST_WORKER))
                .doesNotContain(cluster.processes.getS3Config().accessKey().secret());
    }
}
