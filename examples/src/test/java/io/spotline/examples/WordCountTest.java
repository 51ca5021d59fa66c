package io.spotline.examples;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.local.LocalRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WordCountTest {
    @Test
    void ranksWordsByCountThenAlphabetically(@TempDir Path directory) throws Exception {
        Path input =
                Files.writeString(directory.resolve("input.txt"), "To be, or not\r\nto be: Été");

        LocalRunner.runJob(new WordCount(), Map.of("input", input.toString()), directory);

        assertThat(Files.readAllLines(directory.resolve("counts/part-00000.tsv")))
                .containsExactly("be\t2", "to\t2", "not\t1", "or\t1", "été\t1");
    }
}
