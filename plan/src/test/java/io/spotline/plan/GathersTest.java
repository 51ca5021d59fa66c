package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageLayout;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GathersTest {
    @ParameterizedTest
    @CsvSource({"256, 1, 1", "256, 4, 4", "257, 1, 2", "100000, 1, 391", "1024, 2, 8"})
    void boundsTheInputsOfEachTask(int branchCount, int partitionCount, int expectedTaskCount) {
        StageLayouts.InputShape smallInput =
                new StageLayouts.InputShape(
                        StageLayout.newBuilder().setTaskCount(partitionCount).build(),
                        0,
                        List.of());

        StageLayout layout =
                Gathers.chooseLayout(
                        Stage.getDefaultInstance(),
                        List.of(),
                        Collections.nCopies(branchCount, smallInput));

        assertThat(layout.getTaskCount()).isEqualTo(expectedTaskCount);
    }
}
