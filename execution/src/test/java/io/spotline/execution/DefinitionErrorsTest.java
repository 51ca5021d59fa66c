package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Job;
import org.junit.jupiter.api.Test;

class DefinitionErrorsTest {
    @Test
    void namesGetCounterIfAFunctionCallsIt() {
        Job job =
                pipeline ->
                        pipeline.range(1)
                                .writeText("rows", _ -> pipeline.getCounter("rows").toString());

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("Call getCounter in Job.define");
    }

    @Test
    void namesTheNullGlobOfAnEmptyCell() {
        Job job = pipeline -> pipeline.readText(null).writeText("rows", line -> line);
        Job pairJob = pipeline -> pipeline.readPairs("a.fastq", null, null);

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("glob is null or empty");
        assertThatThrownBy(() -> TestJobs.runJob(pairJob, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("mateGlob is null or empty");
    }
}
