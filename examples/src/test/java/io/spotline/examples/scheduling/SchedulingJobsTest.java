package io.spotline.examples.scheduling;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.spotline.api.Job;
import io.spotline.examples.Hashing;
import io.spotline.execution.local.LocalRunner;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SchedulingJobsTest {
    @TempDir Path directory;

    @Test
    void hashChainCheckAcceptsOnlyTheJobsOutput() throws Exception {
        List<String> keys =
                runJob(new HashChain(), Map.of("rows", "50", "rounds", "7", "stages", "4"), "keys");

        checkKeys(keys);
        keys.add(keys.getFirst());
        assertThatIllegalStateException()
                .isThrownBy(() -> checkKeys(keys))
                .withMessageContaining("found lineCount=51");
        keys.remove(1);
        assertThatIllegalStateException()
                .isThrownBy(() -> checkKeys(keys))
                .withMessageContaining("missingKeyCount=1");
    }

    @Test
    void reduceChainCheckAcceptsOnlyTheJobsOutput() throws Exception {
        List<String> lines =
                runJob(
                        new ReduceChain(),
                        Map.of("rows", "50", "rounds", "7", "stages", "4"),
                        "keys");
        checkReduceChain(lines);
        assertThat(lines).noneMatch(line -> line.endsWith("00000000"));

        String line = lines.removeFirst();
        assertThatIllegalStateException()
                .isThrownBy(() -> checkReduceChain(lines))
                .withMessageContaining("found lineCount=49");
        lines.addFirst("00000000" + line.substring(8));
        assertThatIllegalStateException()
                .isThrownBy(() -> checkReduceChain(lines))
                .withMessageContaining("missingHashCount=1 and totalBalance=0");
        lines.set(0, line.substring(0, 8) + "00000000");
        assertThatIllegalStateException()
                .isThrownBy(() -> checkReduceChain(lines))
                .withMessageContaining("found lineCount=50, missingHashCount=0");
    }

    @Test
    void hashesEachLineAsOftenAsItStates() throws Exception {
        Path input = Files.writeString(directory.resolve("input.txt"), "5\t0\tx\n6\t1\tx\n");

        assertThat(runJob(new HashLinesJob(), Map.of("input", input.toString()), "hashes"))
                .containsExactly("5\t5", "6\t" + Hashing.mixBits(6));
    }

    @Test
    void startsOneCommandPerBatch() throws Exception {
        Path input = Files.writeString(directory.resolve("input.txt"), "a\nb\nc\n");
        Map<String, String> arguments =
                Map.of("input", input.toString(), "command", "wc -l", "batch-bytes", "4");

        assertThat(runJob(new PipeLinesJob(), arguments, "hashes")).containsExactly("2", "1");
    }

    @Test
    void longPlanCountsItsStages() throws Exception {
        assertThat(runJob(new LongPlanJob(), Map.of("stages", "12"), "count"))
                .containsExactly("12");
    }

    @Test
    void wideUnionHasOneRowPerSource() throws Exception {
        assertThat(runJob(new WideUnionJob(), Map.of("sources", "3"), "indexes"))
                .containsExactly("0", "1", "2");
    }

    @Test
    void writesOneRowPerBranch() throws Exception {
        assertThat(runJob(new BranchedPlanJob(), Map.of("branches", "3"), "indexes"))
                .containsExactly("0", "1", "2");
    }

    private static void checkReduceChain(List<String> lines) throws IOException {
        CheckReduceChain.checkLines(
                new BufferedReader(new StringReader(String.join("\n", lines))), 50, 7, 4);
    }

    private static void checkKeys(List<String> keys) throws IOException {
        CheckHashChain.checkKeys(
                new BufferedReader(new StringReader(String.join("\n", keys))), 50, 7, 4);
    }

    private List<String> runJob(Job job, Map<String, String> arguments, String outputName)
            throws Exception {
        LocalRunner.runJob(job, arguments, directory);
        List<String> lines = new ArrayList<>();
        try (Stream<Path> files = Files.list(directory.resolve(outputName))) {
            for (Path file : files.sorted().toList()) {
                if (file.getFileName().toString().startsWith("part-")) {
                    lines.addAll(Files.readAllLines(file));
                }
            }
        }
        return lines;
    }
}
