package io.spotline.examples.scheduling;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.examples.Hashing;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A costly function of a line {@code SEED TAB ROUNDS TAB PADDING}, also as a command. */
public final class HashLines {
    private HashLines() {}

    /**
     * Applies {@link #hashLine} to standard input. With a file argument, appends the nanoseconds of
     * each line to that file, which therefore also counts the work of killed processes.
     */
    public static void main(String[] arguments) throws IOException {
        BufferedReader lines = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        try (OutputStream workLog =
                arguments.length == 0
                        ? OutputStream.nullOutputStream()
                        : Files.newOutputStream(
                                Path.of(arguments[0]),
                                StandardOpenOption.CREATE,
                                StandardOpenOption.APPEND)) {
            for (String line = lines.readLine(); line != null; line = lines.readLine()) {
                long startNanos = System.nanoTime();
                String result = hashLine(line);
                workLog.write(
                        Long.toString(System.nanoTime() - startNanos).concat("\n").getBytes(UTF_8));
                System.out.println(result);
            }
        }
    }

    /** Returns {@code SEED TAB HASH}, with the hash as a signed decimal. */
    static String hashLine(String line) {
        String[] fields = line.split("\t", 3);
        long hash = Hashing.hashRepeatedly(Long.parseLong(fields[0]), Integer.parseInt(fields[1]));
        return String.join("\t", fields[0], Long.toString(hash));
    }
}
