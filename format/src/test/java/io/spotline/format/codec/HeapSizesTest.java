package io.spotline.format.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The estimates decide when a combiner flushes, so an unfinished job needs the same ones. */
class HeapSizesTest {
    record Point(int x, double y) {}

    record Row(
            long id,
            Integer count,
            String text,
            byte[] bytes,
            int[] numbers,
            BigDecimal price,
            LocalDate date,
            DayOfWeek day,
            Point point,
            List<String> names) {}

    @Test
    void addsTheEstimatesOfAllComponents() {
        Row row =
                new Row(
                        1,
                        2,
                        "abc",
                        new byte[5],
                        new int[7],
                        new BigDecimal("655.36"),
                        LocalDate.EPOCH,
                        DayOfWeek.MONDAY,
                        new Point(1, 2),
                        List.of("a", "bc"));
        long expectedBytes = 104 + 24 + 51 + 29 + 80 + 74 + 24 + 24 + 40 + 163;

        assertThat(HeapSizes.getEstimator(Row.class).estimateBytes(row, /* samplesLists= */ false))
                .isEqualTo(expectedBytes);
        assertThat(HeapSizes.estimateBytes(row)).isEqualTo(expectedBytes);
    }

    @Test
    void countsNothingForNull() {
        Row row = new Row(1, null, null, null, null, null, null, null, null, null);

        assertThat(HeapSizes.estimateBytes(row)).isEqualTo(104);
        assertThat(
                        HeapSizes.getEstimator(Point.class)
                                .estimateBytes(null, /* samplesLists= */ false))
                .isZero();
    }

    @Test
    void givesTypesOfAFixedSizeTheirShallowSize() {
        assertThat(HeapSizes.estimateBytes(new Point(1, 2))).isEqualTo(40);
        assertThat(HeapSizes.getEstimator(Long.class).estimateBytes(1L, /* samplesLists= */ false))
                .isEqualTo(24);
    }
}
