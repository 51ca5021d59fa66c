package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.keyRows;
import static io.spotline.execution.operator.OperatorFixtures.listIds;
import static io.spotline.execution.operator.OperatorFixtures.pickOne;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.ComparedByAccessor;
import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.operator.OperatorFixtures.KeyKind;
import io.spotline.execution.operator.OperatorFixtures.RankOrder;
import io.spotline.execution.operator.OperatorFixtures.Row;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares groups and aggregations with collections, and their bytes across memory budgets. */
class AggregationTest {
    /** The polynomial hash of a sequence: its merge is associative but not commutative. */
    private record SequenceHash(long hash, long scale) {
        static SequenceHash hashRow(Row row) {
            return new SequenceHash(row.id(), 31);
        }

        static long hashRows(List<Row> rows) {
            return rows.stream()
                    .map(SequenceHash::hashRow)
                    .reduce(SequenceHash::appendHash)
                    .orElseThrow()
                    .hash;
        }

        SequenceHash appendHash(SequenceHash next) {
            return new SequenceHash(hash * next.scale + next.hash, scale * next.scale);
        }
    }

    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void groupsAndAggregatesInDatasetOrder(@ForAll long seed, @ForAll KeyKind kind)
            throws Exception {
        Random random = new Random(seed);
        List<Row> rows =
                generateRows(
                        random, pickOne(random, 0, 300, 30_000), pickOne(random, 1, 50, 1 << 20));
        int taskCount = pickOne(random, 1, 5);
        Comparator<Row> byRank = Comparator.comparingInt(Row::rank);

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Row> input =
                                    createDataset(pipeline, Row.class, rows, taskCount);
                            KeyedDataset<?, Row> shared = keyRows(input, kind);
                            shared.groupByKey(
                                            String.class,
                                            (_, values, output) ->
                                                    output.emit(listIds(values) + listIds(values)))
                                    .writeTsv("group");
                            shared.getValues().writeText("values", Row::toString);
                            shared.orderValuesBy(RankOrder.class, row -> new RankOrder(row.rank()))
                                    .groupByKey(
                                            String.class,
                                            (_, values, output) -> output.emit(listIds(values)))
                                    .writeTsv("ordered");
                            hashByKey(shared).writeTsv("shared");
                            hashByKey(keyRows(input, kind)).writeTsv("combined");
                            keyRows(input, kind)
                                    .topByKey(1, byRank)
                                    .writeText("top1", Row::toString);
                            keyRows(input, kind)
                                    .topByKey(3, byRank)
                                    .writeText("top3", Row::toString);
                            keyRows(input, kind)
                                    .reduceByKey((_, last) -> last)
                                    .writeText("last", Row::toString);
                            input.keyBy(String.class, row -> "k" + row.key())
                                    .countByKey(String.class, (key, count) -> key + "=" + count)
                                    .writeTsv("count");
                            input.map(String.class, Row::text).distinct().writeTsv("texts");
                            input.map(Long.class, Row::key).distinct().writeTsv("keys");
                        });

        Collection<List<Row>> groups = rows.stream().collect(groupingBy(Row::key)).values();
        assertLines(result, "group", groups.stream().map(group -> listIds(group) + listIds(group)));
        assertLines(result, "values", rows.stream());
        assertLines(
                result,
                "ordered",
                groups.stream()
                        .map(group -> listIds(group.stream().sorted(byRank.reversed()).toList())));
        for (String name : List.of("shared", "combined")) {
            assertLines(result, name, groups.stream().map(SequenceHash::hashRows));
        }
        assertLines(
                result,
                "top1",
                groups.stream().flatMap(group -> group.stream().sorted(byRank).limit(1)));
        assertLines(
                result,
                "top3",
                groups.stream().flatMap(group -> group.stream().sorted(byRank).limit(3)));
        assertLines(result, "last", groups.stream().map(List::getLast));
        assertLines(
                result,
                "count",
                groups.stream().map(group -> "k" + group.getFirst().key() + "=" + group.size()));
        assertLines(result, "texts", rows.stream().map(Row::text).distinct());
        assertLines(result, "keys", rows.stream().map(Row::key).distinct());
    }

    /** The keys are first unique, then few, then more than the combiner's table holds. */
    @Test
    void combinesIdenticallyThroughBypassesAndFlushes() throws Exception {
        Function<Long, Long> getKey =
                id -> id < 50_000 ? id : id < 250_000 ? id % 100 : id / 3 % 60_000;
        List<Row> rows =
                LongStream.range(0, 500_000)
                        .mapToObj(id -> new Row(id, getKey.apply(id), 0, ""))
                        .toList();

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Row> input = createDataset(pipeline, Row.class, rows, 1);
                            hashByKey(input.keyByLong(Row::key)).writeTsv("hashes");
                            input.keyByLong(Row::key)
                                    .aggregateByKey(
                                            Double.class,
                                            row -> 1.0 / (row.id() + 1),
                                            Double::sum,
                                            Double.class,
                                            (_, sum) -> sum)
                                    .writeTsv("sums");
                        });

        assertLines(
                result,
                "hashes",
                rows.stream().collect(groupingBy(Row::key)).values().stream()
                        .map(SequenceHash::hashRows));
    }

    private static Dataset<Long> hashByKey(KeyedDataset<?, Row> rows) {
        return rows.aggregateByKey(
                SequenceHash.class,
                SequenceHash::hashRow,
                SequenceHash::appendHash,
                Long.class,
                (_, sequence) -> sequence.hash);
    }

    record Name(@ComparedByAccessor String text) {
        @Override
        public String text() {
            return text.toLowerCase(Locale.ROOT);
        }
    }

    @Test
    void distinctKeepsTheFieldsThatAnAccessorHides() throws Exception {
        List<Name> names = List.of(new Name("Alpha"), new Name("ALPHA"), new Name("Beta"));

        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createDataset(pipeline, Name.class, names, 2)
                                        .distinct()
                                        .writeText("names", Name::toString));

        assertThat(result.getLines("names"))
                .containsExactlyInAnyOrder("Name[text=Alpha]", "Name[text=Beta]");
    }
}
