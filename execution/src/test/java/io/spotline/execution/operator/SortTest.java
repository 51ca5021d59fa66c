package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static io.spotline.execution.operator.OperatorFixtures.formatAll;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.pickOne;
import static java.util.Comparator.comparing;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.operator.OperatorFixtures.RankOrder;
import io.spotline.execution.operator.OperatorFixtures.Row;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares sorts with collections, and their bytes across memory budgets. */
class SortTest {
    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void sortsStably(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<Row> rows =
                generateRows(
                        random, pickOne(random, 0, 3, 40_000), pickOne(random, 1, 50, 1 << 20));
        Function<Row, Long> getSpreadKey = row -> row.key() % 3 == 0 ? row.key() : row.key() << 43;

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Row> input = createDataset(pipeline, Row.class, rows, 7);
                            input.sortByLong(getSpreadKey::apply).writeText("long", Row::toString);
                            input.sortBy(String.class, Row::text).writeText("text", Row::toString);
                            input.sortBy(RankOrder.class, row -> new RankOrder(row.rank()))
                                    .writeText("rank", Row::toString);
                        });

        BiFunction<List<Row>, Comparator<Row>, List<String>> sortRows =
                (input, order) -> input.stream().sorted(order).map(Row::toString).toList();
        assertThat(result.getLines("long"))
                .isEqualTo(sortRows.apply(rows, comparing(getSpreadKey)));
        assertThat(result.getLines("text")).isEqualTo(sortRows.apply(rows, comparing(Row::text)));
        assertThat(result.getLines("rank"))
                .isEqualTo(sortRows.apply(rows, Comparator.comparingInt(Row::rank).reversed()));
    }

    @Test
    void spreadsOneSortKeyOverTasks() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createNumbers(pipeline, 400_000, 16)
                                        .sortByLong(_ -> 7)
                                        .writeTsv("sorted"));

        int sinkIndex = result.partitions().getLast().getKey().getStageIndex();
        assertThat(result.getLines("sorted"))
                .isEqualTo(formatAll(LongStream.range(0, 400_000).boxed()));
        assertThat(result.partitions())
                .filteredOn(info -> info.getKey().getStageIndex() == sinkIndex)
                .allMatch(info -> info.getRecordCount() < 150_000);
    }

    @Test
    void shufflesRecordsThatExceedEveryBuffer() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                pipeline.range(3)
                                        .map(
                                                byte[].class,
                                                number -> new byte[(int) (3_000_000 - number)])
                                        .distinct()
                                        .sortBy(byte[].class, bytes -> bytes)
                                        .writeText(
                                                "lengths",
                                                bytes -> Integer.toString(bytes.length)));

        assertThat(result.getLines("lengths")).containsExactly("2999998", "2999999", "3000000");
    }
}
