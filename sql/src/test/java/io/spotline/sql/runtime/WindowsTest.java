package io.spotline.sql.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class WindowsTest {
    record Read(String bases) {}

    @Test
    void buffersOnlyAPartitionOfFewBytes() {
        List<Object> shortRows = Collections.nCopies(1000, List.of(new Read("ACGT")));
        List<Object> longRows = Collections.nCopies(10, List.of(new Read("A".repeat(640_000))));

        assertThat(Windows.bufferIfSmall(shortRows, Values::estimateBytes))
                .isNotSameAs(shortRows)
                .isEqualTo(shortRows);
        assertThat(Windows.bufferIfSmall(longRows, Values::estimateBytes))
                .isInstanceOf(longRows.getClass());
    }
}
