package io.spotline.protocol;

import static io.spotline.protocol.message.InputKind.INPUT_KIND_BROADCAST;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_CONDITION;
import static io.spotline.protocol.message.InputKind.INPUT_KIND_SHUFFLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BroadcastLimitsTest {
    private static final long LIMIT_BYTES = 256 << 20;

    @ParameterizedTest
    @CsvSource({
        "true, 10, 268435456",
        "true, 1000, 2000000000",
        "true, 30000, 4294967296",
        "false, 30000, 268435456"
    })
    void raisesOnlyTheDefaultLimitOfLookupTables(
            boolean isDefault, long sourceGigabytes, long expectedLimitBytes) {
        StageGraph.Builder graph = StageGraph.newBuilder().setHasDefaultBroadcastLimit(isDefault);
        graph.addStagesBuilder()
                .getSourceBuilder()
                .addTasksBuilder()
                .setEstimatedBytes(sourceGigabytes * 1_000_000_000);
        Stage.Builder stage = graph.addStagesBuilder();
        stage.addInputsBuilder().setKind(INPUT_KIND_SHUFFLE).setBroadcastLimitBytes(LIMIT_BYTES);
        stage.addInputsBuilder().setKind(INPUT_KIND_BROADCAST);
        stage.addInputsBuilder().setKind(INPUT_KIND_BROADCAST).setBroadcastLimitBytes(LIMIT_BYTES);
        stage.addInputsBuilder().setKind(INPUT_KIND_CONDITION).setBroadcastLimitBytes(LIMIT_BYTES);

        ConditionalStages.scaleDefaultLimit(graph);

        assertThat(graph.getStages(1).getInputsList())
                .map(StageInput::getBroadcastLimitBytes)
                .containsExactly(LIMIT_BYTES, 0L, expectedLimitBytes, expectedLimitBytes);
        assertThat(graph.getStages(1).getInputs(1).hasBroadcastLimitBytes()).isFalse();
    }
}
