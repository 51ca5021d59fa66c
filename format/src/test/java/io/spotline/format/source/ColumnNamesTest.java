package io.spotline.format.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.ColumnName;
import java.util.List;
import org.junit.jupiter.api.Test;

class ColumnNamesTest {
    record Counts(String sampleId, @ColumnName("CD4+") long positiveCount) {}

    record Statistics(@ColumnName("t") Double statistic, @ColumnName("T") Double temperature) {}

    @Test
    void matchesThePunctuationOfAnExplicitName() {
        RowParser<Counts> parser = new RowParser<>(Counts.class);
        assertThat(parser.findFieldIndexes(List.of("CD4-", " cd4+", "Sample ID")))
                .containsExactly(2, 1);
        assertThatThrownBy(() -> parser.findFieldIndexes(List.of("sample_id", "CD4-")))
                .hasMessageContaining("no column \"CD4+\"");
    }

    @Test
    void neverMatchesTheExactNameOfAnotherComponent() {
        assertThat(ColumnNames.findName(Statistics.class.getRecordComponents()[1], List.of("t")))
                .isEmpty();
    }
}
