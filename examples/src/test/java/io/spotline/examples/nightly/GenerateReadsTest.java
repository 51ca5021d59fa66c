package io.spotline.examples.nightly;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.examples.nightly.NightlyDigests.InputId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

    @Test
    void refusesToOverwriteReads() throws IOException {
        Files.createDirectory(directory.resolve("reads"));

        assertThatThrownBy(() -> GenerateReads.writeInputs(directory, 1000, 1, false))
                .hasMessageContaining("already exists");
    }
}
