package io.spotline.execution.division;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.DeepCopiers;
import io.spotline.format.codec.HeapSizes;
import java.time.DayOfWeek;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CopyBudgetTest {
    private static final int ROW_COUNT = 2_000;
    private static final long FREE_BYTES = 10_000_000;

    record Gene(int start, DayOfWeek day, byte[] bases) {}

    record Row(int index, String text, List<Gene> genes) {}

    @ParameterizedTest
    @MethodSource("listRowsWithSharedValues")
    void endsAtTheSameRecordForSharedValuesAndTheirCopies(IntFunction<Row> createRow) {
        long copyCount = countCopies(createRow);

        assertThat(copyCount).isStrictlyBetween(0L, (long) ROW_COUNT);
        assertThat(
                        countCopies(
                                index ->
                                        DeepCopiers.getCopier(Row.class)
                                                .apply(createRow.apply(index))))
                .isEqualTo(copyCount);
    }

    static Stream<IntFunction<Row>> listRowsWithSharedValues() {
        String text = "A".repeat(200_000);
        byte[] bases = new byte[200_000];
        List<List<Gene>> geneLists =
                IntStream.range(0, 25).mapToObj(CopyBudgetTest::createGenes).toList();
        List<Gene> shortList = createGenes(0).subList(0, 100);
        return Stream.of(
                index -> new Row(index, "", shortList),
                index -> new Row(index, text, null),
                index -> new Row(index, null, List.of(new Gene(index, null, bases))),
                index -> new Row(index, "", geneLists.get(index % geneLists.size())));
    }

    @ParameterizedTest
    @MethodSource("listRowsWithoutLargeSharedValues")
    void copiesAllDistinctOrSmallValues(IntFunction<?> createRow) {
        assertThat(countCopies(createRow)).isEqualTo(ROW_COUNT);
    }

    static Stream<IntFunction<?>> listRowsWithoutLargeSharedValues() {
        String header = "A".repeat(100_000);
        return Stream.of(
                _ -> new Row(0, "text", List.of()),
                _ -> new Row(0, "A".repeat(8_000), List.of(new Gene(0, null, new byte[4_000]))),
                index -> new Row(index, "", createGenes(index).subList(0, 100)),
                index -> new Row(index, header, createGenes(index)),
                index -> {
                    double[] weights = new double[25_000];
                    weights[index] = 2;
                    return weights;
                });
    }

    private static List<Gene> createGenes(int firstStart) {
        return IntStream.range(firstStart, firstStart + 2_500)
                .mapToObj(start -> new Gene(start, DayOfWeek.MONDAY, new byte[1]))
                .toList();
    }

    private static long countCopies(IntFunction<?> createRow) {
        CopyBudget budget = new CopyBudget(FREE_BYTES);
        return IntStream.range(0, ROW_COUNT)
                .mapToObj(createRow)
                .filter(row -> budget.admitRecord(row, HeapSizes.extrapolateBytes(row)))
                .count();
    }
}
