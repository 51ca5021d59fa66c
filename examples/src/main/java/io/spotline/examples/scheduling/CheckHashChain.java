package io.spotline.examples.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.examples.Arguments;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Collectors;

/** Checks the output of {@link HashChain}: its line count, and the keys of random rows. */
public final class CheckHashChain {
    private static final int SAMPLE_COUNT = 10_000;

    private CheckHashChain() {}

    /** Reads the part files from standard input, and exits with status 1 if they are wrong. */
    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 3) {
            System.err.println("usage: cat keys/part-* | CheckHashChain ROWS ROUNDS STAGES");
            System.exit(2);
        }
        checkKeys(
                new BufferedReader(new InputStreamReader(System.in, UTF_8)),
                Arguments.parseLong("ROWS", arguments[0]),
                Arguments.parsePositiveInt("ROUNDS", arguments[1]),
                Arguments.parsePositiveInt("STAGES", arguments[2]));
    }

    /** Throws {@link IllegalStateException} if {@code lines} is not the job's output. */
    static void checkKeys(BufferedReader lines, long rowCount, int roundCount, int stageCount)
            throws IOException {
        Set<String> missingKeys =
                computeSample(
                        rowCount,
                        rowIndex ->
                                Long.toHexString(
                                        HashChain.computeLastKey(
                                                rowIndex, roundCount, stageCount)));
        long lineCount = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            lineCount++;
            missingKeys.remove(line);
        }
        if (lineCount != rowCount || !missingKeys.isEmpty()) {
            throw new IllegalStateException(
                    "expected lineCount=%d and missingKeyCount=0, but found lineCount=%d and missingKeyCount=%d"
                            .formatted(rowCount, lineCount, missingKeys.size()));
        }
    }

    /** Returns {@code expectedText} of random row indexes, as a mutable set. */
    static Set<String> computeSample(long rowCount, LongFunction<String> expectedText) {
        return new Random()
                        .longs(0, rowCount)
                        .distinct()
                        .limit(Math.min(SAMPLE_COUNT, rowCount))
                        .boxed()
                        .toList()
                        .parallelStream()
                        .map(expectedText::apply)
                        .collect(Collectors.toCollection(HashSet::new));
    }
}
