package io.spotline.execution.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.spotline.api.Sketches;
import io.spotline.execution.TestJobs;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ApproximateAggregatesTest {
    @Test
    void estimatesSmallAndLargeCounts() throws Exception {
        List<String> lines =
                TestJobs.runAtBothBudgets(
                                pipeline ->
                                        pipeline.range(4)
                                                .flatMap(
                                                        Long.class,
                                                        (part, output) ->
                                                                LongStream.range(
                                                                                100_000 * part,
                                                                                100_000
                                                                                        * (part
                                                                                                + 1))
                                                                        .forEach(output::emit))
                                                .keyBy(
                                                        Integer.class,
                                                        number ->
                                                                List.of(3, 1000, 50_000)
                                                                        .get((int) (number % 3)))
                                                .estimateDistinctCountByKey(
                                                        String.class,
                                                        number ->
                                                                "read"
                                                                        + number
                                                                                / 3
                                                                                % List.of(
                                                                                                3,
                                                                                                1000,
                                                                                                50_000)
                                                                                        .get(
                                                                                                (int)
                                                                                                        (number
                                                                                                                % 3)),
                                                        String.class,
                                                        (key, count) -> key + " " + count)
                                                .writeText("counts", line -> line))
                        .getLines("counts");

        assertThat(lines)
                .hasSize(3)
                .allSatisfy(
                        line ->
                                assertThat(Long.valueOf(line.split(" ", -1)[1]))
                                        .isCloseTo(
                                                Long.valueOf(line.split(" ", -1)[0]),
                                                withinPercentage(5)));
    }

    @Test
    void roundsQuantilesTowardZero() throws Exception {
        TestJobs.Result result =
                TestJobs.runAtBothBudgets(
                        pipeline ->
                                pipeline.range(100)
                                        .keyByLong(number -> number % 2)
                                        .estimateQuantilesByKey(
                                                number ->
                                                        number % 2 == 0
                                                                ? (double) number
                                                                : -1001.0 * (double) number,
                                                List.of(0.0, 0.5, 1.0),
                                                String.class,
                                                (key, values) -> key + " " + values)
                                        .writeText("quantiles", line -> line));

        assertThat(result.getLines("quantiles"))
                .containsExactlyInAnyOrder(
                        "0 [0.0, 48.0, 98.0]", "1 [-98816.0, -50944.0, -1000.0]");
    }

    @ParameterizedTest
    @ValueSource(doubles = {Double.MIN_VALUE, 1e-312, -5.1e-311, 1.9e-308, Double.MIN_NORMAL})
    void keepsThePrecisionOfSubnormalValues(double value) {
        assertThat(Sketches.getQuantileCell(value) / value).isBetween(0.992, 1.0);
    }
}
