package io.spotline.examples.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.examples.Arguments;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.HexFormat;
import java.util.Set;

/** Checks the output of {@link ReduceChain}: its line count, random rows, and the total balance. */
public final class CheckReduceChain {
    private static final int HASH_LENGTH = 8;

    private CheckReduceChain() {}

    /** Reads the part files from standard input, and exits with status 1 if they are wrong. */
    public static void main(String[] arguments) throws IOException {
        if (arguments.length != 3) {
            System.err.println("usage: cat keys/part-* | CheckReduceChain ROWS ROUNDS STAGES");
            System.exit(2);
        }
        checkLines(
                new BufferedReader(new InputStreamReader(System.in, UTF_8)),
                Arguments.parseLong("ROWS", arguments[0]),
                Arguments.parsePositiveInt("ROUNDS", arguments[1]),
                Arguments.parsePositiveInt("STAGES", arguments[2]));
    }

    /** Throws {@link IllegalStateException} if {@code lines} is not the job's output. */
    static void checkLines(BufferedReader lines, long rowCount, int roundCount, int stageCount)
            throws IOException {
        Set<String> missingHashes =
                CheckHashChain.computeSample(
                        rowCount,
                        rowIndex -> ReduceChain.computeLastHash(rowIndex, roundCount, stageCount));
        long lineCount = 0;
        int totalBalance = 0;
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            lineCount++;
            if (line.length() != 2 * HASH_LENGTH) {
                throw new IllegalStateException(
                        "expected 16 hexadecimal digits, but lineNumber=%d has length=%d"
                                .formatted(lineCount, line.length()));
            }
            missingHashes.remove(line.substring(0, HASH_LENGTH));
            totalBalance += HexFormat.fromHexDigits(line, HASH_LENGTH, line.length());
        }
        if (lineCount != rowCount || !missingHashes.isEmpty() || totalBalance != 0) {
            throw new IllegalStateException(
                    "expected lineCount=%d, missingHashCount=0 and totalBalance=0, but found lineCount=%d, missingHashCount=%d and totalBalance=%d"
                            .formatted(rowCount, lineCount, missingHashes.size(), totalBalance));
        }
    }
}
