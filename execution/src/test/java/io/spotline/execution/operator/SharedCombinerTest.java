package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.keyRows;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.operator.OperatorFixtures.KeyKind;
import io.spotline.execution.operator.OperatorFixtures.Row;
import io.spotline.protocol.message.PartitionInfo;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SharedCombinerTest {
    @Test
    void combinesASumAndACountOfOneKeyedDataset() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> numbers =
                                    pipeline.range(30_000).keyByLong(number -> number % 3);
                            numbers.reduceByKey(Long::sum).writeTsv("sums");
                            numbers.countByKey(Long.class, (_, count) -> count).writeTsv("counts");
                        });

        assertThat(result.getLines("sums"))
                .containsExactlyInAnyOrder("149985000", "149995000", "150005000");
        assertThat(result.getLines("counts")).containsExactly("10000", "10000", "10000");
        assertThat(result.partitions())
                .map(PartitionInfo::getRecordCount)
                .allMatch(recordCount -> recordCount <= 3);
    }

    @Test
    void addsLittleToTheShuffleOfKeysThatDoNotRepeat() throws Exception {
        int rowCount = 100_000;
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> numbers =
                                    createNumbers(pipeline, rowCount, 1).keyByLong(n -> n);
                            numbers.reduceByKey(Long::sum).writeTsv("sums");
                            numbers.reduceByKey(Long::max).writeTsv("maxima");
                        });

        assertLines(result, "maxima", LongStream.range(0, rowCount).boxed());
        // Without a combiner, an entry has 9 bytes.
        assertThat(result.partitions().getFirst().getRawBytes()).isLessThan(11L * rowCount);
    }

    /** With 1,000,000 keys, the combiner bypasses its table. */
    @ParameterizedTest
    @CsvSource({"COMPONENT,7", "STRING,1000", "DERIVED_LONG,1000000"})
    void keepsTheValueOrderOfEachAggregation(KeyKind kind, int keyCount) throws Exception {
        List<Row> rows = generateRows(new Random(keyCount), 40_000, keyCount);
        if (keyCount > rows.size()) {
            // Each key then occurs in the table of one task, and in the bypass of another.
            rows.replaceAll(row -> new Row(row.id(), row.id() % 9000, row.rank(), row.text()));
        }
        Comparator<Row> order = Comparator.comparingInt(Row::rank);

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Object, Row> keyed =
                                    keyRows(createDataset(pipeline, Row.class, rows, 3), kind);
                            keyed.topByKey(3, order).map(Long.class, Row::id).writeTsv("top");
                            keyed.reduceByKey((_, last) -> last)
                                    .map(Long.class, Row::id)
                                    .writeTsv("last");
                            keyed.countByKey(Long.class, (_, count) -> count).writeTsv("counts");
                            keyed.aggregateByKey(
                                            long[].class,
                                            row -> new long[] {row.id()},
                                            (first, _) -> first,
                                            Long.class,
                                            (_, id) -> id[0])
                                    .writeTsv("first");
                        });

        Collection<List<Row>> groups = rows.stream().collect(groupingBy(Row::key)).values();
        assertLines(
                result,
                "top",
                groups.stream()
                        .flatMap(group -> group.stream().sorted(order).limit(3))
                        .map(Row::id));
        assertLines(result, "last", groups.stream().map(group -> group.getLast().id()));
        assertLines(result, "first", groups.stream().map(group -> group.getFirst().id()));
        assertLines(result, "counts", groups.stream().map(List::size));
    }
}
