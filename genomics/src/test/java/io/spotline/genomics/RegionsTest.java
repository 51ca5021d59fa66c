package io.spotline.genomics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegionsTest {
    @ParameterizedTest
    @CsvSource({
        "a, 0, 10, false",
        "a, 0, 11, true",
        "a, 24, 25, true",
        "a, 25, 999, false",
        "a, 25, 1000, true",
        "a, 5000000000, 5000000001, true",
        "a, 12, 12, false",
        "HLA-A*01:01, 0, 1, true",
        "b, 0, 99, false"
    })
    void convertsOneBasedRangesAndJoinsThem(String contig, long start, long end, boolean overlaps) {
        Regions regions = Regions.parseRegions("a:15-25", "a:1,000-", "a:11-20", "HLA-A*01:01");

        assertThat(regions.overlapsInterval(contig, start, end)).isEqualTo(overlaps);
    }

    @Test
    void rejectsReversedRange() {
        assertThatThrownBy(() -> Regions.parseRegions("a:9-5")).hasMessageContaining("a:9-5");
    }
}
