package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.createDataset;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.Dataset;
import io.spotline.api.Descending;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The rows, keys and assertions with which tests compare operators with collections. */
final class OperatorFixtures {
    record Row(long id, long key, int rank, String text) {}

    private record WideKey(String padding, long key) {}

    record RankOrder(@Descending int rank) {}

    /** The kinds of key take different paths through the entry format. All are injective. */
    enum KeyKind {
        COMPONENT,
        DERIVED_LONG,
        STRING,
        WIDE_RECORD
    }

    private OperatorFixtures() {}

    static Dataset<Long> createNumbers(Pipeline pipeline, int count, int taskCount) {
        return createDataset(
                pipeline, Long.class, LongStream.range(0, count).boxed().toList(), taskCount);
    }

    /** A quarter of the rows have key 0, and some texts share a long prefix. */
    static List<Row> generateRows(Random random, int rowCount, int keyCount) {
        List<Row> rows = new ArrayList<>();
        for (int id = 0; id < rowCount; id++) {
            long key = random.nextInt(4) == 0 ? 0 : random.nextInt(keyCount) - keyCount / 2;
            String text = "t".repeat(pickOne(random, 0, 0, 9, 40, 300)) + random.nextInt(500);
            rows.add(new Row(id, key, random.nextInt(10) - 5, text));
        }
        return rows;
    }

    static int pickOne(Random random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    @SuppressWarnings("unchecked")
    static KeyedDataset<Object, Row> keyRows(Dataset<Row> rows, KeyKind kind) {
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

    static String listIds(Iterable<Row> rows) {
        List<Long> ids = new ArrayList<>();
        rows.forEach(row -> ids.add(row.id));
        return ids.toString();
    }

    static List<String> formatAll(Stream<?> values) {
        return values.map(Object::toString).toList();
    }

    static void assertLines(Result result, String outputName, Stream<?> expected) {
        assertThat(result.getLines(outputName).stream().sorted().toList())
                .as(outputName)
                .isEqualTo(expected.map(Object::toString).sorted().toList());
    }
}
