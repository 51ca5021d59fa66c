package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Descending;
import io.spotline.api.Emitter;
import io.spotline.api.KeyedDataset;
import io.spotline.api.PartitionProcessor;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Compares the operators with collections, and their bytes across memory budgets. */
class OperatorsTest {
    private record Row(long id, long key, int rank, String text) {}

    private record WideKey(String padding, long key) {}

    private record RankOrder(@Descending int rank) {}

    /** The kinds of key take different paths through the entry format. All are injective. */
    enum KeyKind {
        COMPONENT,
        DERIVED_LONG,
        STRING,
        WIDE_RECORD
    }

    /** The polynomial hash of a sequence: its merge is associative but not commutative. */
    private record SequenceHash(long hash, long scale) {
        static SequenceHash hashRow(Row row) {
            return new SequenceHash(row.id, 31);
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
                            shared.orderValuesBy(RankOrder.class, row -> new RankOrder(row.rank))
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
                            input.keyBy(String.class, row -> "k" + row.key)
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
            assertLines(
                    result,
                    name,
                    groups.stream()
                            .map(
                                    group ->
                                            group.stream()
                                                    .map(SequenceHash::hashRow)
                                                    .reduce(SequenceHash::appendHash)
                                                    .orElseThrow()
                                                    .hash));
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
                groups.stream().map(group -> "k" + group.getFirst().key + "=" + group.size()));
        assertLines(result, "texts", rows.stream().map(Row::text).distinct());
        assertLines(result, "keys", rows.stream().map(Row::key).distinct());
    }

    @Property(tries = 12, shrinking = ShrinkingMode.OFF)
    void joinsLikeNestedLoops(@ForAll long seed, @ForAll KeyKind kind) throws Exception {
        Random random = new Random(seed);
        List<Row> leftRows = generateRows(random, pickOne(random, 0, 100, 20_000), 5000);
        List<Row> rightRows =
                new ArrayList<>(generateRows(random, pickOne(random, 0, 5, 4000), 5000));
        rightRows.removeIf(row -> row.key == 0 && row.id > 10);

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
                                        rights.getOrDefault(row.key, List.of()).stream()
                                                .map(match -> formatPair(row, match)))
                        .toList();
        List<Row> unmatched =
                leftRows.stream().filter(row -> !rights.containsKey(row.key)).toList();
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

    @Property(tries = 10, shrinking = ShrinkingMode.OFF)
    void sortsStably(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<Row> rows =
                generateRows(
                        random, pickOne(random, 0, 3, 40_000), pickOne(random, 1, 50, 1 << 20));
        Function<Row, Long> getSpreadKey = row -> row.key % 3 == 0 ? row.key : row.key << 43;

        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            Dataset<Row> input = createDataset(pipeline, Row.class, rows, 7);
                            input.sortByLong(getSpreadKey::apply).writeText("long", Row::toString);
                            input.sortBy(String.class, Row::text).writeText("text", Row::toString);
                            input.sortBy(RankOrder.class, row -> new RankOrder(row.rank))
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
                            keyed.join(keyed, Long.class, (left, right) -> 200 * left.id + right.id)
                                    .writeTsv("join");
                            keyed.groupByKey(
                                            Long.class,
                                            (_, values, output) ->
                                                    values.forEach(
                                                            left ->
                                                                    values.forEach(
                                                                            right ->
                                                                                    output.emit(
                                                                                            200
                                                                                                            * left.id
                                                                                                    + right.id))))
                                    .writeTsv("nested");
                        });

        assertThat(result.getSpilledBytes()).isPositive();
        assertThat(result.getLines("join"))
                .isEqualTo(formatAll(LongStream.range(0, 40_000).boxed()));
        assertThat(result.getLines("nested")).isEqualTo(result.getLines("join"));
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
                                            row -> 1.0 / (row.id + 1),
                                            Double::sum,
                                            Double.class,
                                            (_, sum) -> sum)
                                    .writeTsv("sums");
                        });

        assertLines(
                result,
                "hashes",
                rows.stream().collect(groupingBy(Row::key)).values().stream()
                        .map(
                                group ->
                                        group.stream()
                                                .map(SequenceHash::hashRow)
                                                .reduce(SequenceHash::appendHash)
                                                .orElseThrow()
                                                .hash));
    }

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

    private static Dataset<Long> createNumbers(Pipeline pipeline, int count, int taskCount) {
        return createDataset(
                pipeline, Long.class, LongStream.range(0, count).boxed().toList(), taskCount);
    }

    /** A quarter of the rows have key 0, and some texts share a long prefix. */
    private static List<Row> generateRows(Random random, int rowCount, int keyCount) {
        List<Row> rows = new ArrayList<>();
        for (int id = 0; id < rowCount; id++) {
            long key = random.nextInt(4) == 0 ? 0 : random.nextInt(keyCount) - keyCount / 2;
            String text = "t".repeat(pickOne(random, 0, 0, 9, 40, 300)) + random.nextInt(500);
            rows.add(new Row(id, key, random.nextInt(10) - 5, text));
        }
        return rows;
    }

    private static int pickOne(Random random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    @SuppressWarnings("unchecked")
    private static KeyedDataset<Object, Row> keyRows(Dataset<Row> rows, KeyKind kind) {
        KeyedDataset<?, Row> keyed =
                switch (kind) {
                    case COMPONENT -> rows.keyByLong(Row::key);
                    case DERIVED_LONG -> rows.keyBy(Long.class, row -> 3 * row.key);
                    case STRING -> rows.keyBy(String.class, row -> Long.toString(row.key));
                    case WIDE_RECORD ->
                            rows.keyBy(
                                    WideKey.class,
                                    row ->
                                            new WideKey(
                                                    "p".repeat(235 + (int) (row.key & 15)),
                                                    row.key));
                };
        return (KeyedDataset<Object, Row>) keyed;
    }

    private static Dataset<Long> hashByKey(KeyedDataset<?, Row> rows) {
        return rows.aggregateByKey(
                SequenceHash.class,
                SequenceHash::hashRow,
                SequenceHash::appendHash,
                Long.class,
                (_, sequence) -> sequence.hash);
    }

    private static <K> void writeJoins(
            String mode, KeyedDataset<K, Row> left, KeyedDataset<K, Row> right) {
        left.join(right, String.class, OperatorsTest::formatPair).writeTsv(mode + "-inner");
        left.leftJoin(right, String.class, OperatorsTest::formatPair).writeTsv(mode + "-left");
        left.antiJoin(right).writeText(mode + "-anti", Row::toString);
    }

    private static String formatPair(Row left, Row right) {
        return left.id + "/" + (right == null ? "none" : right.id);
    }

    private static String listIds(Iterable<Row> rows) {
        List<Long> ids = new ArrayList<>();
        rows.forEach(row -> ids.add(row.id));
        return ids.toString();
    }

    private static List<String> formatAll(Stream<?> values) {
        return values.map(Object::toString).toList();
    }

    private static void assertLines(Result result, String outputName, Stream<?> expected) {
        assertThat(result.getLines(outputName).stream().sorted().toList())
                .as(outputName)
                .isEqualTo(expected.map(Object::toString).sorted().toList());
    }
}
