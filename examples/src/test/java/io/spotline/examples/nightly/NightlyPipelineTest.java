package io.spotline.examples.nightly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.examples.nightly.NightlyDigests.Digest;
import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.execution.local.LocalRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NightlyPipelineTest {
    private static final Map<String, Digest> TINY_DIGESTS =
            NightlyDigests.getExpectedDigests(new InputId(Scale.TINY, 1));

    @TempDir Path input;
    @TempDir Path output;

    @Test
    void producesTheExpectedDigests() throws Exception {
        GenerateReads.writeInputs(input, Scale.TINY.getPairCount(), 1, true);

        assertThat(runPipeline("files")).isEqualTo(TINY_DIGESTS);
    }

    @Test
    void producesTheExpectedDigestsFromTheOutputOfTheGeneratorJob() throws Exception {
        String pairCount = Long.toString(Scale.TINY.getPairCount());
        LocalRunner.runJob(new GenerateReadsJob(), Map.of("pairs", pairCount), input);

        assertThat(runPipeline("parts")).isEqualTo(TINY_DIGESTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "2000"})
    void producesTheExpectedDigestsWithPartitionedTables(String limitBytes) throws Exception {
        GenerateReads.writeInputs(input, Scale.TINY.getPairCount(), 1, true);

        List<LocalRunner.StageResult> stages =
                LocalRunner.runJob(
                        new NightlyPipeline(),
                        Map.of("input", input.toString(), "broadcast_limit_bytes", limitBytes),
                        output);

        assertThat(stages)
                .anyMatch(
                        stage ->
                                stage.name().equals("14-15 placements (responses)")
                                        && !stage.partitions().isEmpty());
        assertThat(NightlyDigests.computeDigests(output)).isEqualTo(TINY_DIGESTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"rounds", "wait_us"})
    void producesTheExpectedDigestsWithAWeight(String argumentName) throws Exception {
        GenerateReads.writeInputs(input, Scale.TINY.getPairCount(), 1, true);

        LocalRunner.runJob(
                new NightlyPipeline(),
                Map.of("input", input.toString(), argumentName, "3"),
                output);

        assertThat(NightlyDigests.computeDigests(output)).isEqualTo(TINY_DIGESTS);
    }

    @Test
    void rejectsAFileThatIsPresentTwice() throws Exception {
        GenerateReads.writeInputs(input, 1000, 1, false);
        Files.copy(
                input.resolve("reads/S002_L003_R1_00001.fastq"),
                input.resolve("reads/S002_L003_R1_00002.fastq"));

        assertThatThrownBy(() -> runPipeline("files"))
                .hasMessageContaining("sample 2, lane 3 has two reads");
    }

    private Map<String, Digest> runPipeline(String layout) throws Exception {
        LocalRunner.runJob(
                new NightlyPipeline(), Map.of("input", input.toString(), "layout", layout), output);
        return NightlyDigests.computeDigests(output);
    }
}
