package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static io.spotline.execution.operator.OperatorFixtures.formatAll;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Emitter;
import io.spotline.api.PartitionProcessor;
import io.spotline.execution.TestJobs.Result;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The operators whose output depends on the order or the partitioning of their input. */
class OrderDependentOperatorsTest {
    @Test
    void runsOrderDependentOperatorsDeterministically() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Long> numbers = createNumbers(pipeline, 200_000, 5);
                            numbers.repartition()
                                    .mapWithIndex(Long.class, (index, _) -> index)
                                    .writeTsv("indexes");
                            numbers.repartition().writeTsv("repartitioned");
                            numbers.sample(0.1, 1).writeTsv("sample1");
                            numbers.sample(0.1, 2).writeTsv("sample2");
                            Dataset<Long> few = pipeline.range(3);
                            few.union(numbers.filter(number -> number == 9))
                                    .union(few.union(pipeline.range(0)))
                                    .writeTsv("union");
                            numbers.mapPartitions(String.class, Counter::new).writeTsv("counts");
                        });

        assertThat(result.getLines("indexes"))
                .isEqualTo(formatAll(LongStream.range(0, 200_000).boxed()));
        assertLines(result, "repartitioned", LongStream.range(0, 200_000).boxed());
        assertThat(result.getLines("sample1"))
                .hasSizeBetween(19_000, 21_000)
                .isNotEqualTo(result.getLines("sample2"));
        assertThat(result.getLines("union")).containsExactly("0", "1", "2", "9", "0", "1", "2");
        assertThat(result.getLines("counts"))
                .containsExactly("0:40000", "1:40000", "2:40000", "3:40000", "4:40000");
    }

    private static final class Counter implements PartitionProcessor<Long, String> {
        private final int partitionIndex;
        private int count;

        Counter(int partitionIndex) {
            this.partitionIndex = partitionIndex;
        }

        @Override
        public void process(Long record, Emitter<String> output) {
            count++;
        }

        @Override
        public void finish(Emitter<String> output) {
            output.emit(partitionIndex + ":" + count);
        }
    }
}
