package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;
import static io.spotline.execution.operator.OperatorFixtures.formatAll;
import static io.spotline.execution.operator.OperatorFixtures.generateRows;
import static io.spotline.execution.operator.OperatorFixtures.keyRows;
import static io.spotline.execution.operator.OperatorFixtures.listIds;
import static io.spotline.execution.operator.OperatorFixtures.pickOne;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.operator.OperatorFixtures.KeyKind;
import io.spotline.execution.operator.OperatorFixtures.Row;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares joins and lookups with collections, and their bytes across memory budgets. */
class JoinTest {
    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void joinsLikeNestedLoops(@ForAll long seed, @ForAll KeyKind kind) throws Exception {
        Random random = new Random(seed);
        List<Row> leftRows = generateRows(random, pickOne(random, 0, 100, 20_000), 5000);
        List<Row> rightRows =
                new ArrayList<>(generateRows(random, pickOne(random, 0, 5, 4000), 5000));
        rightRows.removeIf(row -> row.key() == 0 && row.id() > 10);

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Object, Row> left =
                                    keyRows(createDataset(pipeline, Row.class, leftRows, 3), kind);
                            KeyedDataset<Object, Row> right =
                                    keyRows(createDataset(pipeline, Row.class, rightRows, 2), kind);
                            writeJoins("shuffle", left, right);
                            writeJoins("broadcast", left, right.broadcast());
                            left.coGroup(
                                            right,
                                            String.class,
                                            (_, lefts, rights, output) ->
                                                    output.emit(listIds(lefts) + listIds(rights)))
                                    .writeTsv("cogroup");
                        });

        Map<Long, List<Row>> lefts = leftRows.stream().collect(groupingBy(Row::key));
        Map<Long, List<Row>> rights = rightRows.stream().collect(groupingBy(Row::key));
        List<String> pairs =
                leftRows.stream()
                        .flatMap(
                                row ->
                                        rights.getOrDefault(row.key(), List.of()).stream()
                                                .map(match -> formatPair(row, match)))
                        .toList();
        List<Row> unmatched =
                leftRows.stream().filter(row -> !rights.containsKey(row.key())).toList();
        for (String mode : List.of("shuffle", "broadcast")) {
            assertLines(result, mode + "-inner", pairs.stream());
            assertLines(
                    result,
                    mode + "-left",
                    Stream.concat(
                            pairs.stream(), unmatched.stream().map(row -> formatPair(row, null))));
            assertLines(result, mode + "-anti", unmatched.stream());
        }
        assertThat(result.getLines("broadcast-inner")).isEqualTo(pairs);
        Set<Long> keys = new HashSet<>(lefts.keySet());
        keys.addAll(rights.keySet());
        assertLines(
                result,
                "cogroup",
                keys.stream()
                        .map(
                                key ->
                                        listIds(lefts.getOrDefault(key, List.of()))
                                                + listIds(rights.getOrDefault(key, List.of()))));
    }

    @Test
    void joinsOneKeyThatExceedsMemoryOnBothSides() throws Exception {
        List<Row> rows =
                IntStream.range(0, 200)
                        .mapToObj(id -> new Row(id, 1, 0, "x".repeat(2000)))
                        .toList();

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Row> keyed =
                                    createDataset(pipeline, Row.class, rows, 2).keyByLong(Row::key);
                            keyed.join(keyed, Long.class, JoinTest::computePairId).writeTsv("join");
                            keyed.groupByKey(
                                            Long.class,
                                            (_, values, output) -> emitPairIds(values, output))
                                    .writeTsv("nested");
                        });

        assertThat(result.getSpilledBytes()).isPositive();
        assertThat(result.getLines("join"))
                .isEqualTo(formatAll(LongStream.range(0, 40_000).boxed()));
        assertThat(result.getLines("nested")).isEqualTo(result.getLines("join"));
    }

    @Test
    void looksUpOrderedValuesInHeapAndMappedTables() throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Long, Long> table =
                                    createNumbers(pipeline, 3000, 2)
                                            .keyByLong(number -> number % 1000)
                                            .orderValuesBy(Long.class, number -> -number);
                            createDataset(pipeline, Long.class, List.of(7L, 1000L), 2)
                                    .flatMapWithLookup(
                                            table,
                                            String.class,
                                            (key, lookup, output) ->
                                                    output.emit(
                                                            lookup.getAll(key)
                                                                    + " "
                                                                    + lookup.getFirst(
                                                                            key.longValue())))
                                    .writeTsv("found");
                        });

        assertThat(result.getLines("found")).containsExactly("[2007, 1007, 7] 2007", "[] null");
    }

    private static <K> void writeJoins(
            String mode, KeyedDataset<K, Row> left, KeyedDataset<K, Row> right) {
        left.join(right, String.class, JoinTest::formatPair).writeTsv(mode + "-inner");
        left.leftJoin(right, String.class, JoinTest::formatPair).writeTsv(mode + "-left");
        left.antiJoin(right).writeText(mode + "-anti", Row::toString);
    }

    private static String formatPair(Row left, Row right) {
        return left.id() + "/" + (right == null ? "none" : right.id());
    }

    private static void emitPairIds(Iterable<Row> rows, Emitter<Long> output) {
        rows.forEach(left -> rows.forEach(right -> output.emit(computePairId(left, right))));
    }

    private static long computePairId(Row left, Row right) {
        return 200 * left.id() + right.id();
    }
}
