package io.spotline.execution.pipe;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Digests the files on this machine that a command names: each word of its arguments that is a
 * program on the {@code PATH} or the absolute path of a file. So it covers the programs of a shell
 * pipeline and an interpreter's script, but not what those load. Thread-safe.
 */
public final class ProgramDigester {
    private static final Pattern OUTPUT_REDIRECTION =
            Pattern.compile(">\\s*('/[^']*'|\"/[^\"]*\"|/[^\\s|&;()<>`]*)");

    /**
     * An argument's syntax is unknown, so each of these readings counts: quoted, escaped, and as a
     * list.
     */
    private static final List<Pattern> WORD_PATTERNS =
            Stream.of(
                            "[^']+",
                            "[^\"]+",
                            "(?:\\\\.|[^\\s|&;()<>'\"`])++",
                            "[^\\s|&;()<>'\"`=,:]+",
                            "[^'\"=,:]+")
                    .map(Pattern::compile)
                    .toList();

    private static final Pattern ABSOLUTE_PATH = Pattern.compile("/[^\\s|&;'\"]{1,1000}");

    private record FileVersion(Map<String, Object> attributes, long digest) {}

    private static final Map<Path, FileVersion> VERSIONS_BY_FILE = new ConcurrentHashMap<>();

    private ProgramDigester() {}

    /** Returns the digest of each absolute path and program among {@code arguments}' words. */
    static Map<String, Long> digestPrograms(List<String> arguments) {
        Map<String, Long> digests =
                digestFiles(
                        arguments.stream()
                                .flatMap(ProgramDigester::splitWords)
                                .distinct()
                                .toList());
        // An absolute path without a file counts, because the file can appear later.
        digests.entrySet()
                .removeIf(
                        entry ->
                                entry.getValue() == 0
                                        && !ABSOLUTE_PATH.matcher(entry.getKey()).matches());
        return digests;
    }

    /** Returns 0 for a name without a file. Reads each version of a file once. */
    public static Map<String, Long> digestFiles(List<String> fileNames) {
        Map<String, Long> digests = new HashMap<>();
        fileNames.forEach(name -> digests.put(name, digestWord(name)));
        return digests;
    }

    private static Stream<String> splitWords(String argument) {
        String text = OUTPUT_REDIRECTION.matcher(argument).replaceAll(" ");
        return Stream.concat(
                        Stream.of(argument),
                        WORD_PATTERNS.stream()
                                .flatMap(pattern -> pattern.matcher(text).results())
                                .map(MatchResult::group))
                // An option can precede a path without a separator, as in -f/path.
                .flatMap(
                        word ->
                                Stream.of(
                                        word,
                                        word.replace("\\", "").replaceFirst("^[-@][^/]*/", "/")));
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
        Map<String, Object> attributes = Files.readAttributes(file, "unix:size,ino,ctime");
        FileVersion version = VERSIONS_BY_FILE.get(file);
        if (version == null || !version.attributes().equals(attributes)) {
            HashStream64 hash = Hashing.xxh3_64().hashStream().putLong(Files.size(file));
            // An interrupt would close a channel, and make the file seem unreadable.
            try (InputStream input = new FileInputStream(file.toFile())) {
                byte[] buffer = new byte[1 << 16];
                for (int length; (length = input.read(buffer)) >= 0; ) {
                    hash.putBytes(buffer, 0, length);
                }
            }
            version = new FileVersion(attributes, hash.getAsLong());
            VERSIONS_BY_FILE.put(file, version);
        }
        return version.digest();
    }
}
