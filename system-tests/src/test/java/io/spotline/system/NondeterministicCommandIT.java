package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.DatedToolJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A tool that writes the time, whose results are lost between its two consumers. */
class NondeterministicCommandIT extends WorkerFaultFixture {
    private static final String OPTION = "withNondeterministicOutput()";

    @Test
    void completesADeclaredCommandAndWarnsOfAnUndeclaredOne() throws Exception {
        cluster =
                new TestCluster(directory, getClass().getSimpleName(), TestCluster.WORKER_COUNT, 3);
        Path gate = directory.resolve("gate");
        String declaredJobId =
                submitSideJob(
                        DatedToolJob.class, Map.of("gate", gate.toString(), "declared", "true"));
        String undeclaredJobId =
                submitSideJob(
                        DatedToolJob.class, Map.of("gate", gate.toString(), "declared", "false"));
        cluster.awaitReport(
                declaredJobId,
                "the first output is written",
                job -> job.getStages(1).getFinishedTaskCount() == 2);
        cluster.awaitReport(
                undeclaredJobId,
                "the job has a warning",
                job -> job.getStages(0).getAdvice().contains(OPTION));

        cluster.revokeLeader(TestCluster.listWorkerNames());
        Files.createFile(gate);
        cluster.startWorkers();

        JobReport report = cluster.awaitState(declaredJobId, JobStates.COMPLETED);
        List<String> lines = cluster.readOutput(report.getOutputUri()).lines().toList();
        assertThat(lines).hasSize(4);
        assertThat(lines.subList(2, 4)).isEqualTo(lines.subList(0, 2));
        assertThat(report.getStages(0).getRebuiltTaskCount()).isZero();
        assertThat(cluster.awaitState(undeclaredJobId, JobStates.FAILED).getFailure().getMessage())
                .contains("nondeterministic function", OPTION);
    }
}
