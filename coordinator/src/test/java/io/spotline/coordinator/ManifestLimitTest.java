package io.spotline.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.BranchShape;
import io.spotline.protocol.message.InputKind;
import io.spotline.protocol.message.OutputKind;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StageInput;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.manifest.FileLists;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A job whose parts cannot fit its manifest is refused before it runs. */
class ManifestLimitTest extends SingleMemberFixture {
    private String namePrefix = "S";

    @Test
    void refusesAJobWithTooManyParts() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output");
        Stage.Builder sink =
                request.getGraph().getStages(0).toBuilder()
                        .setSource(Source.newBuilder().setRangeCount(1024));
        request.getGraphBuilder().clearStages();
        for (int index = 0; index < 700; index++) {
            request.getGraphBuilder().addStages(sink.setOutputName("n".repeat(120) + index));
        }

        assertThat(TestGroup.parseError(group.postJob(request)).getMessage())
                .contains("716800 files", "exceeds the limit of 268435456");
    }

    @Test
    void countsThePartsOfBranches() throws Exception {
        assertThat(submitBranches("night", 1600, /* writesParts= */ true).statusCode())
                .isBetween(200, 201);
        assertThat(submitBranches("files", 6000, /* writesParts= */ false).statusCode())
                .isBetween(200, 201);
        assertThat(
                        TestGroup.parseError(submitBranches("parts", 6000, /* writesParts= */ true))
                                .getMessage())
                .contains("1200000 files");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s3://bucket/S", "/data/S", "./S", "../S"})
    void acceptsBranchesThatAreNamedByPaths(String prefix) throws Exception {
        namePrefix = prefix;

        assertThat(submitBranches("output", 1, /* writesParts= */ true).statusCode())
                .isBetween(200, 201);
    }

    /** Each branch has 200 tasks before its sink. */
    private HttpResponse<String> submitBranches(
            String outputPath, int branchCount, boolean writesParts) throws Exception {
        SubmitRequest.Builder request = group.createRequest(outputPath);
        StageGraph.Builder graph = request.getGraphBuilder();
        StageInput.Builder input = StageInput.newBuilder().setKind(InputKind.INPUT_KIND_SHUFFLE);
        Stage.Builder sink =
                graph.getStages(0).toBuilder()
                        .clearSource()
                        .setIsTemplate(true)
                        .setFileSuffix(FileLists.SUFFIX)
                        .setFixedTaskCount(1)
                        .addInputs(input.setStageIndex(1));
        Stage.Builder shuffle =
                Stage.newBuilder()
                        .setName("shuffle")
                        .setIsTemplate(true)
                        .setOutputKind(OutputKind.OUTPUT_KIND_SHUFFLED);
        graph.clearStages()
                .addStages(shuffle)
                .addStages(
                        shuffle.addInputs(input.setStageIndex(0))
                                .setFixedTaskCount(200)
                                .setWritesSegments(true)
                                .setWritesBranchParts(writesParts))
                .addStages(sink);
        BranchShape.Builder shape = graph.addBranchShapesBuilder();
        shape.addStagesBuilder().setSourceIndex(0);
        shape.addStagesBuilder().setTemplateIndex(1).addInputs(input.setStageIndex(0));
        shape.addStagesBuilder().setTemplateIndex(2).addInputs(input.setStageIndex(1));
        graph.addScattersBuilder().setTemplateCount(3).setBranchCount(branchCount);
        for (int index = 0; index < branchCount; index++) {
            graph.addBranchesBuilder()
                    .setName(namePrefix + index)
                    .addSourcesBuilder()
                    .setRangeCount(1);
        }
        return group.postJob(request);
    }
}
