package io.spotline.examples.nightly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.examples.nightly.SequencingRun.Chunk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GenerateReadsTest {
    @TempDir Path directory;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void writesTheKnownTinyInput(boolean gzip) throws IOException {
        GenerateReads.writeInputs(directory, Scale.TINY.getPairCount(), 1, gzip);

        assertThat(NightlyDigests.identifyInput(directory)).contains(new InputId(Scale.TINY, 1));
    }

    @Test
    void doesNotIdentifyOtherReadsOfTheSameReference() throws IOException {
        GenerateReads.writeInputs(directory, 1000, 1, false);

        assertThat(NightlyDigests.identifyInput(directory)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {16_000_000, 41_700_000_000L, 100_000_000_000L})
    void putsEachChunkInOneOfFewEnoughFiles(long pairCount) {
        List<Chunk> chunks = SequencingRun.planRun(1, pairCount).chunks();

        List<List<Chunk>> files = GenerateReads.groupChunks(chunks);

        // A job reads at most 250,000 files, and each group has two.
        assertThat(files.size()).isBetween(Math.min(chunks.size(), 1000), 100_000);
        assertThat(files.stream().flatMap(List::stream).toList()).isEqualTo(chunks);
        assertThat(files)
                .allMatch(
                        file ->
                                file.getFirst().lane() == file.getLast().lane()
                                        && file.getFirst()
                                                .sample()
                                                .equals(file.getLast().sample()));
    }

    @Test
    void refusesToOverwriteReads() throws IOException {
        Files.createDirectory(directory.resolve("reads"));

        assertThatThrownBy(() -> GenerateReads.writeInputs(directory, 1000, 1, false))
                .hasMessageContaining("already exists");
    }
}
