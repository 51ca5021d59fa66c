package com.example;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.spotline.execution.local.LocalRunner;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MyJobTest {
    @Test
    void countsWordsMostFrequentFirst(@TempDir Path directory) throws Exception {
        Path inputFile = Files.writeString(directory.resolve("words.txt"), "b a\nb\n");
        Path outputDirectory = directory.resolve("output");

        LocalRunner.runJob(new MyJob(), Map.of("input", inputFile.toString()), outputDirectory);

        assertEquals(List.of("b\t2", "a\t1"), readLines(outputDirectory.resolve("counts")));
    }

    /** Returns the lines of the part files in {@code directory}, in order. */
    private static List<String> readLines(Path directory) throws Exception {
        List<String> lines = new ArrayList<>();
        try (Stream<Path> partFiles = Files.list(directory)) {
            for (Path partFile : partFiles.sorted().toList()) {
                lines.addAll(Files.readAllLines(partFile));
            }
        }
        return lines;
    }
}
