package io.spotline.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PackedFile;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageGraph;
import java.util.List;
import org.junit.jupiter.api.Test;

class BranchPlansTest {
    private static final Source SOURCE = Source.newBuilder().setGlob("s3://bucket/reads").build();

    @Test
    void unpacksTheSplitsOfABranchOnlyForItsStages() {
        PackedFile file =
                PackedFile.newBuilder()
                        .setObject(
                                InputSplit.newBuilder()
                                        .setUri(SOURCE.getGlob())
                                        .setObjectLength(300)
                                        .setEndOffset(300))
                        .setSplitCount(3)
                        .setSplitBytes(100)
                        .build();
        Source packed =
                SOURCE.toBuilder()
                        .setPackedTasks(SourceTasks.packFiles(SOURCE, List.of(file), 3))
                        .build();
        StageGraph.Builder graph = StageGraph.newBuilder();
        graph.addStagesBuilder().setIsTemplate(true);
        graph.addScattersBuilder().setBranchCount(1).setTemplateCount(1);
        graph.addBranchShapesBuilder().addStagesBuilder().setSourceIndex(0);
        graph.addBranchesBuilder().addSources(packed);
        BranchPlans plans = new BranchPlans(graph.build());

        assertThat(plans.createStages(0).getFirst().getSource().getTasksList())
                .map(task -> task.getSplits(0))
                .map(
                        split ->
                                split.getUri()
                                        + " "
                                        + split.getStartOffset()
                                        + " "
                                        + split.getEndOffset())
                .containsExactly(
                        "s3://bucket/reads 0 100",
                        "s3://bucket/reads 100 200",
                        "s3://bucket/reads 200 300");
        assertThat(plans.createPackedStages(0).getFirst().getSource()).isEqualTo(packed);
        assertThat(plans.describeTask(1).getSource()).isEqualTo(SOURCE);
    }
}
