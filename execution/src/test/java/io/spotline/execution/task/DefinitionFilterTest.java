package io.spotline.execution.task;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.DefinitionSet;
import io.spotline.protocol.message.HeaderDefinition;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class DefinitionFilterTest {
    @Test
    void reportsAnOverflowThatMattersOnlyForAnotherFile() {
        DefinitionFilter filter = new DefinitionFilter();
        List<HeaderDefinition> reported = new ArrayList<>();
        HeaderDefinition.Builder definition =
                HeaderDefinition.newBuilder()
                        .setFileUri("b.sam")
                        .setValue("length 1")
                        .setIsInLaterHeader(true);
        for (int index = 0; index < 100_000; index++) {
            filter.filterDefinition(definition.setName("contig " + index).build())
                    .ifPresent(reported::add);
        }

        assertThat(reported.stream().mapToInt(HeaderDefinition::getSerializedSize).sum())
                .isLessThan(DefinitionFilter.MAX_LATER_HEADER_BYTES + 100);
        assertThat(DefinitionSet.findConflict(reported)).isEmpty();

        reported.add(
                definition
                        .setFileUri("c.sam")
                        .setValue("length 2")
                        .setIsInLaterHeader(false)
                        .build());
        assertThat(DefinitionSet.findConflict(reported).orElseThrow())
                .contains("too many definitions", "b.sam", "c.sam");
    }
}
