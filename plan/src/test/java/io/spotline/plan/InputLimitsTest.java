package io.spotline.plan;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_BROADCAST;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_CONDITION;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InputLimitsTest {
    private static final long LIMIT_BYTES = 256 << 20;

    @ParameterizedTest
    @CsvSource({
        "true, 0, 268435456, 16777216",
        "true, 1, 268435456, 33554432",
        "true, 3, 268435456, 134217728",
        "true, 4, 268435456, 134217728",
        "true, 1000, 2147483648, 134217728",
        "true, 1001, 2147483648, 134217728",
        "true, 30000, 4294967296, 134217728",
        "false, 30000, 268435456, 134217728"
    })
    void raisesTheLimitsOfJoinFiltersAndTheDefaultOfLookupTables(
            boolean isDefault,
            long sourceGigabytes,
            long expectedLimitBytes,
            long expectedFilterBytes) {
        StageGraph.Builder graph = StageGraph.newBuilder().setHasDefaultBroadcastLimit(isDefault);
        graph.addStagesBuilder()
                .getSourceBuilder()
                .addTasksBuilder()
                .setEstimatedBytes(sourceGigabytes * 1_000_000_000);
        Stage.Builder stage = graph.addStagesBuilder();
        stage.addInputsBuilder().setKind(INPUT_KIND_SHUFFLE).setBroadcastLimitBytes(16 << 20);
        stage.addInputsBuilder().setKind(INPUT_KIND_BROADCAST);
        stage.addInputsBuilder().setKind(INPUT_KIND_BROADCAST).setBroadcastLimitBytes(LIMIT_BYTES);
        stage.addInputsBuilder().setKind(INPUT_KIND_CONDITION).setBroadcastLimitBytes(LIMIT_BYTES);

        InputLimits.scaleLimits(graph);

        assertThat(graph.getStages(1).getInputsList())
                .map(StageInput::getBroadcastLimitBytes)
                .containsExactly(expectedFilterBytes, 0L, expectedLimitBytes, expectedLimitBytes);
        assertThat(graph.getStages(1).getInputs(1).hasBroadcastLimitBytes()).isFalse();
    }
}
