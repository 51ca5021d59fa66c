package io.spotline.examples.nightly;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Computes the digests of the nightly pipeline's outputs and compares them with known ones. */
public final class NightlyDigests {
    public static final List<String> OUTPUT_NAMES =
            List.of("coverage", "fragments", "metrics", "variants");
    private static final List<String> TABLE_NAMES =
            List.of("genes.bed", "known_sites.tsv", "reference.tsv", "samples.tsv");

    /** The line count and SHA-256 of a concatenation of files. */
    public record Digest(long rowCount, String sha256) {}

    /** Identifies a generated input. */
    public record InputId(Scale scale, long seed) {}

    private NightlyDigests() {}

    /** Returns the digests of the part files under {@code outputDirectory}, by output name. */
    public static Map<String, Digest> computeDigests(Path outputDirectory) throws IOException {
        Map<String, Digest> digests = new TreeMap<>();
        for (String name : OUTPUT_NAMES) {
            digests.put(name, digestFiles(listFiles(outputDirectory.resolve(name), "part-")));
        }
        return digests;
    }

    /** Returns the expected digests by output name; empty if {@code input} has none. */
    public static Map<String, Digest> getExpectedDigests(InputId input) {
        Map<String, Digest> digests = new TreeMap<>();
        for (String[] row : readResource("expected.tsv")) {
            if (parseInputId(row).equals(input)) {
                digests.put(row[2], new Digest(Long.parseLong(row[3]), row[4]));
            }
        }
        return digests;
    }

    /** Returns one message for each output of {@code expected} whose digest differs. */
    public static List<String> findMismatches(
            Map<String, Digest> expected, Map<String, Digest> actual) {
        List<String> messages = new ArrayList<>();
        expected.forEach(
                (name, digest) -> {
                    if (!digest.equals(actual.get(name))) {
                        messages.add(
                                "output "
                                        + name
                                        + " has "
                                        + actual.get(name)
                                        + ", expected "
                                        + digest);
                    }
                });
        return messages;
    }

    /**
     * Returns the scale and seed if the uncompressed content of {@code inputDirectory} is that of
     * an input with expected digests. Reads the FASTQ files only if the tables match.
     */
    public static Optional<InputId> identifyInput(Path inputDirectory) throws IOException {
        List<Path> tables = TABLE_NAMES.stream().map(inputDirectory::resolve).toList();
        Path readsDirectory = inputDirectory.resolve("reads");
        if (!tables.stream().allMatch(Files::isRegularFile) || !Files.isDirectory(readsDirectory)) {
            return Optional.empty();
        }
        String tablesSha256 = digestFiles(tables).sha256();
        for (String[] row : readResource("inputs.tsv")) {
            if (row[2].equals(tablesSha256) && row[3].equals(digestReads(readsDirectory))) {
                return Optional.of(parseInputId(row));
            }
        }
        return Optional.empty();
    }

    /** Hashes one line per file: its name without {@code .gz}, a space and its SHA-256. */
    private static String digestReads(Path readsDirectory) throws IOException {
        MessageDigest digest = createSha256();
        listFiles(readsDirectory, "").parallelStream()
                .map(NightlyDigests::describeFile)
                .forEachOrdered(line -> digest.update(line.getBytes(StandardCharsets.UTF_8)));
        return HexFormat.of().formatHex(digest.digest());
    }

    private static String describeFile(Path file) {
        String name = file.getFileName().toString().replaceFirst("\\.gz$", "");
        try {
            return name + " " + digestFiles(List.of(file)).sha256() + "\n";
        } catch (IOException exception) {
            // An unreadable file is not part of a known input. The job reports the cause.
            return name + " unreadable\n";
        }
    }

    private static List<Path> listFiles(Path directory, String prefix) throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.filter(file -> file.getFileName().toString().startsWith(prefix))
                    .sorted()
                    .toList();
        }
    }

    private static Digest digestFiles(List<Path> files) throws IOException {
        MessageDigest digest = createSha256();
        byte[] buffer = new byte[1 << 16];
        long rowCount = 0;
        for (Path path : files) {
            try (InputStream file = Files.newInputStream(path);
                    InputStream stream =
                            path.toString().endsWith(".gz")
                                    ? new GZIPInputStream(file, 1 << 16)
                                    : file) {
                for (int count = stream.read(buffer); count >= 0; count = stream.read(buffer)) {
                    digest.update(buffer, 0, count);
                    for (int index = 0; index < count; index++) {
                        rowCount += buffer[index] == '\n' ? 1 : 0;
                    }
                }
            }
        }
        return new Digest(rowCount, HexFormat.of().formatHex(digest.digest()));
    }

    private static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("every Java platform provides SHA-256", exception);
        }
    }

    private static InputId parseInputId(String[] row) {
        return new InputId(Scale.parseName(row[0]), Long.parseLong(row[1]));
    }

    /** Returns the rows of a tab-separated resource without its header. */
    private static List<String[]> readResource(String name) {
        InputStream stream =
                Objects.requireNonNull(NightlyDigests.class.getResourceAsStream(name), name);
        try (BufferedReader reader =
                new BufferedReader(new InputStreamReader(stream, StandardCharsets.UTF_8))) {
            return reader.lines().skip(1).map(line -> line.split("\t", -1)).toList();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
