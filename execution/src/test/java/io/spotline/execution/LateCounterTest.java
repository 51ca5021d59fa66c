package io.spotline.execution;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Counter;
import io.spotline.api.Job;
import org.junit.jupiter.api.Test;

class LateCounterTest {
    @Test
    void refusesCountsInASortKeyThatWasDefinedBeforeItsCounter() {
        Job job =
                pipeline -> {
                    Counter[] counter = new Counter[1];
                    pipeline.range(10)
                            .sortByLong(
                                    number -> {
                                        counter[0].increment();
                                        return number;
                                    })
                            .writeText("rows", String::valueOf);
                    counter[0] = pipeline.getCounter("calls");
                };

        assertThatThrownBy(() -> TestJobs.runJob(job, TestJobs.LARGE_BUDGET))
                .hasMessageContaining("The counter \"calls\" cannot count each record once");
    }
}
