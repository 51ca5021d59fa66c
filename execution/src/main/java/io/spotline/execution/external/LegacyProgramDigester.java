package io.spotline.execution.external;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The program digest of release 0.3.0, with which an unfinished resumed job of that release checks
 * its reused stages. Stored records contain its results, so it must not change.
 */
public final class LegacyProgramDigester {
    public static final int PLAN_VERSION = 3;

    private static final Pattern OUTPUT_REDIRECTION = Pattern.compile(">\\s*['\"]?/\\S*");
    private static final Pattern WORD_SEPARATOR = Pattern.compile("[\\s|&;()<>'\"`=,]+");
    private static final long MAX_DIGESTED_BYTES = 256 << 20;

    private LegacyProgramDigester() {}

    /** Returns 0 if there are no {@code arguments}. */
    public static long digestPrograms(List<String> arguments) {
        if (arguments.isEmpty()) {
            return 0;
        }
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (String argument : arguments) {
            Stream.concat(
                            Stream.of(argument),
                            WORD_SEPARATOR.splitAsStream(
                                    OUTPUT_REDIRECTION.matcher(argument).replaceAll(" ")))
                    .distinct()
                    .forEach(word -> hash.putLong(digestWord(word)));
        }
        return hash.getAsLong();
    }

    private static long digestWord(String word) {
        try {
            Optional<Path> file = findFile(word);
            return file.isEmpty() ? 0 : digestFile(file.get());
        } catch (IOException | InvalidPathException _) {
            // The command cannot read such a file either.
            return 0;
        }
    }

    private static Optional<Path> findFile(String word) throws IOException {
        if (word.contains("/")) {
            Path file = Path.of(word);
            // A file under /proc has no size, and is the state of a process.
            return file.isAbsolute()
                            && !file.startsWith("/dev")
                            && Files.isRegularFile(file)
                            && Files.size(file) > 0
                    ? Optional.of(file)
                    : Optional.empty();
        }
        return Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1))
                .map(directory -> Path.of(directory, word))
                .filter(
                        file ->
                                file.isAbsolute()
                                        && Files.isRegularFile(file)
                                        && Files.isExecutable(file))
                .findFirst();
    }

    private static long digestFile(Path file) throws IOException {
        HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(Files.size(file));
        try (InputStream input = new FileInputStream(file.toFile())) {
            byte[] buffer = new byte[1 << 16];
            long byteCount = 0;
            for (int length;
                    byteCount < MAX_DIGESTED_BYTES
                            && (length = input.readNBytes(buffer, 0, buffer.length)) > 0;
                    byteCount += length) {
                hash.putBytes(buffer, 0, length);
            }
        }
        return hash.getAsLong();
    }
}
