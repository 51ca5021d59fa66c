package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.api.InputFormat;
import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.local.LocalRunner;
import io.spotline.genomics.ReferenceGenome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/**
 * Gives each test a copy of the files of {@link AlignedReads}, and compares results with samtools.
 */
abstract class GenomicFilesFixture {
    @TempDir private static Path originals;

    @TempDir Path directory;

    @BeforeAll
    static void generateFiles() throws Exception {
        AlignedReads.writeFiles(originals, 1, 15_000);
    }

    @BeforeEach
    void copyFiles() throws Exception {
        runScript("cp '" + originals + "'/* .");
    }

    String getPath(String name) {
        return directory.resolve(name).toString();
    }

    ReferenceGenome pinReference(Pipeline pipeline) {
        return ReferenceGenome.pinFasta(pipeline, getPath("ref.fa"));
    }

    String runScript(String script) throws Exception {
        return Shell.runScript(directory, AlignedReads.SCRIPT_PREFIX + script);
    }

    /** Replaces the directory {@code output}. */
    void runJob(Job job) throws Exception {
        runScript("rm -rf output");
        LocalRunner.runJob(job, Map.of(), directory.resolve("output"));
    }

    <T> String readLines(
            String name,
            Function<Pipeline, InputFormat<T>> createFormat,
            Function<T, String> formatLine)
            throws Exception {
        runJob(
                pipeline ->
                        pipeline.read(getPath(name), createFormat.apply(pipeline))
                                .toFile("lines")
                                .writeText(formatLine));
        return Files.readString(directory.resolve("output/lines/lines.txt"));
    }

    /** Shows the first differences, not megabytes of text. */
    void assertEqualLines(String actualText, String expectedScript) throws Exception {
        Files.writeString(directory.resolve("actual.txt"), actualText);
        runScript(expectedScript + " >expected.txt\ntest -s expected.txt");
        assertThat(
                        runScript(
                                "{ diff expected.txt actual.txt || true; } | sed -n 1,12p | cut -c1-700"))
                .isEmpty();
    }
}
