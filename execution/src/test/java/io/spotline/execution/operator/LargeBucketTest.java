package io.spotline.execution.operator;

import static io.spotline.execution.TestJobs.runAtBothBudgets;
import static io.spotline.execution.operator.OperatorFixtures.assertLines;
import static io.spotline.execution.operator.OperatorFixtures.createNumbers;

import io.spotline.api.Dataset;
import io.spotline.api.KeyedDataset;
import io.spotline.api.Pipeline;
import io.spotline.execution.TestJobs.Result;
import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.format.codec.Codecs;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * All keys are in two adjacent buckets. The large memory budget sorts each at once, and the tiny
 * one merges runs.
 */
class LargeBucketTest {
    private static final int KEY_COUNT = 20_000;
    private static final int BUCKET_PAIR_SHIFT = Long.SIZE - 9;
    private static final long[] LONG_KEYS = selectKeys(/* isText= */ false);
    private static final long[] TEXT_KEYS = selectKeys(/* isText= */ true);

    private record Item(long key, long id, byte[] padding) {}

    @ParameterizedTest
    @CsvSource({"false, 1", "false, 90", "true, 90"})
    void groupsTheValuesOfEachKeyInOrder(boolean isText, int paddingLimit) throws Exception {
        Result result =
                runAtBothBudgets(
                        pipeline ->
                                createItems(
                                                pipeline,
                                                6 * KEY_COUNT,
                                                KEY_COUNT,
                                                isText,
                                                paddingLimit)
                                        .groupByKey(
                                                String.class,
                                                (_, items, output) -> {
                                                    List<Long> ids = new ArrayList<>();
                                                    items.forEach(item -> ids.add(item.id));
                                                    output.emit(ids.toString());
                                                })
                                        .writeTsv("result"));

        assertLines(
                result,
                "result",
                IntStream.range(0, KEY_COUNT)
                        .mapToObj(
                                first ->
                                        IntStream.range(0, 6)
                                                .mapToObj(index -> first + index * KEY_COUNT)
                                                .toList()));
    }

    @ParameterizedTest
    @CsvSource({"false, 1, 15000", "false, 1, 20000", "false, 90, 20000", "true, 20, 20000"})
    void joinsEachRecordWithAllRowsOfItsKey(boolean isText, int paddingLimit, int rightCount)
            throws Exception {
        int rightKeyCount = 15_000;
        Result result =
                runAtBothBudgets(
                        pipeline -> {
                            KeyedDataset<Object, Item> left =
                                    createItems(
                                            pipeline, KEY_COUNT, KEY_COUNT, isText, paddingLimit);
                            KeyedDataset<Object, Item> right =
                                    createItems(
                                            pipeline,
                                            rightCount,
                                            rightKeyCount,
                                            isText,
                                            paddingLimit);
                            left.join(right, String.class, (item, row) -> item.id + " " + row.id)
                                    .writeTsv("matched");
                            left.leftJoin(
                                            right,
                                            Long.class,
                                            (item, row) -> row == null ? item.id : -1)
                                    .filter(id -> id >= 0)
                                    .writeTsv("unmatched");
                        });

        assertLines(
                result,
                "matched",
                IntStream.range(0, rightCount).mapToObj(id -> id % rightKeyCount + " " + id));
        assertLines(result, "unmatched", IntStream.range(rightKeyCount, KEY_COUNT).boxed());
    }

    @SuppressWarnings("unchecked")
    private static KeyedDataset<Object, Item> createItems(
            Pipeline pipeline, int count, int keyCount, boolean isText, int paddingLimit) {
        long[] keys = isText ? TEXT_KEYS : LONG_KEYS;
        Dataset<Item> items =
                createNumbers(pipeline, count, 3)
                        .map(
                                Item.class,
                                id ->
                                        new Item(
                                                keys[(int) (id % keyCount)],
                                                id,
                                                new byte[(int) (id % paddingLimit)]));
        KeyedDataset<?, Item> keyed =
                isText
                        ? items.keyBy(String.class, item -> Long.toString(item.key))
                        : items.keyByLong(Item::key);
        return (KeyedDataset<Object, Item>) keyed;
    }

    private static long[] selectKeys(boolean isText) {
        EntryBuilder entry = new EntryBuilder(new EntryLayout(!isText, true, false));
        return LongStream.iterate(0, key -> key + 1)
                .filter(
                        key -> {
                            if (isText) {
                                entry.setEncodedKey(
                                        Codecs.getKeyEncoder(String.class), Long.toString(key));
                            } else {
                                entry.setLongKey(key);
                            }
                            return entry.getPrefix() >>> BUCKET_PAIR_SHIFT == 300;
                        })
                .limit(KEY_COUNT)
                .toArray();
    }
}
