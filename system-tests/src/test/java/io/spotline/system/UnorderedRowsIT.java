package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.system.jobs.UnorderedRowsJob;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers share a task whose records have another order on each of their JVMs. */
class UnorderedRowsIT {
    @TempDir private Path directory;

    @ParameterizedTest
    @ValueSource(strings = {"map", "pipe"})
    void completesWithEveryRowOnce(String step) throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "unorderedRows-" + step, 3, 1)) {
            String jobId =
                    cluster.submitJob(
                            UnorderedRowsJob.class, Map.of("step", step), TestCluster.OUTPUT_URI);

            JobReport report = cluster.awaitState(jobId, JobStates.COMPLETED);

            assertThat(report.getSplitCount()).isPositive();
            assertThat(cluster.readOutput().lines())
                    .hasSize(UnorderedRowsJob.ROW_COUNT)
                    .doesNotHaveDuplicates();
        }
    }
}
