package io.spotline.format.source;

import java.util.Random;
import java.util.function.IntFunction;

/** Generates valid FASTQ files in which the first bytes of lines do not identify the records. */
final class TestReads {
    private TestReads() {}

    /** Some reads are empty or wrapped, and some have CRLF, trailing spaces or blank lines. */
    static String generateReads(Random random, int readCount, IntFunction<String> createTitle) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < readCount; index++) {
            String title = createTitle.apply(index);
            int baseCount = random.nextInt(10) == 0 ? 0 : random.nextInt(120);
            boolean isWrapped = random.nextInt(4) == 0;
            String lineBreak = "$1\n";
            String width = "(.{" + (isWrapped ? 1 + random.nextInt(40) : 1000) + "})(?=.)";
            String padding = !isWrapped && random.nextInt(10) == 0 ? "  " : "";
            String record =
                    String.join(
                            "\n",
                            "@" + title,
                            generateText(random, "ACGT", baseCount).replaceAll(width, lineBreak)
                                    + padding,
                            random.nextBoolean() ? "+" : "+" + title,
                            generateText(random, "@@++AI", baseCount).replaceAll(width, lineBreak)
                                    + padding,
                            random.nextInt(10) == 0 ? " \n\n" : "");
            text.append(random.nextInt(10) == 0 ? record.replace("\n", "\r\n") : record);
        }
        return text.toString();
    }

    static String generateText(Random random, String alphabet, int length) {
        StringBuilder text = new StringBuilder();
        while (text.length() < length) {
            text.append(alphabet.charAt(random.nextInt(alphabet.length())));
        }
        return text.toString();
    }
}
