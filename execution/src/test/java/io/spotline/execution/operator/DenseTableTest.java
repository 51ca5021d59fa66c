package io.spotline.execution.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DenseTableTest {
    private static final int RANGE = 1000;

    @ParameterizedTest
    @ValueSource(longs = {0, -500, Long.MIN_VALUE, Long.MAX_VALUE - RANGE + 1})
    void findsExactlyItsKeys(long firstKey) {
        Random random = new Random(firstKey);
        List<Long> keys =
                LongStream.range(0, RANGE)
                        .filter(index -> index % (RANGE - 1) == 0 || random.nextInt(3) == 0)
                        .mapToObj(index -> firstKey + index)
                        .collect(Collectors.toList());
        Collections.shuffle(keys, random);

        DenseTable<String> table = Objects.requireNonNull(createBuilder(keys).tryBuildTable());

        EntryBuilder entry = new EntryBuilder(new EntryLayout(true, true, false));
        for (long shift : new long[] {0, 1L << 37, 1L << 38, Long.MIN_VALUE}) {
            for (long index = -200; index < RANGE + 200; index++) {
                long key = firstKey + shift + index;
                entry.setLongKey(key);
                assertThat(table.findValues(entry))
                        .isEqualTo(keys.contains(key) ? List.of("value " + key) : List.of());
            }
        }
    }

    @Test
    void refusesNoKeysRepeatedKeysAndWideRanges() {
        for (List<Long> keys :
                List.of(
                        List.<Long>of(),
                        List.of(1L, 2L, 1L),
                        List.of(1L, 1000L),
                        List.of(Long.MIN_VALUE, Long.MAX_VALUE))) {
            assertThat(createBuilder(keys).tryBuildTable()).as("keys=%s", keys).isNull();
        }
    }

    private static DenseTable.Builder<String> createBuilder(List<Long> keys) {
        DenseTable.Builder<String> builder = new DenseTable.Builder<>();
        keys.forEach(key -> builder.addRow(key, "value " + key));
        return builder;
    }
}
