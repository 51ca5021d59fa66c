package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.genomics.HeaderDefinitions.Definition;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * The contig lengths and read groups of a header. Records name their contigs, so headers may list
 * other contigs or another order; one name with two lengths means that positions refer to different
 * assemblies.
 */
final class ReferenceSequences {
    private static final int MAX_CONCURRENT_READS = 16;
    // A parsed header takes several times its size, so larger ones are read one at a time.
    private static final int MAX_CONCURRENT_HEADER_BYTES = 1 << 20;

    private record Origin(long length, FileSplit file) {}

    private final Map<String, Long> lengthsByContig = new HashMap<>();
    private final List<Definition> readGroups = new ArrayList<>();

    /** Adds a contig; one whose {@code length} is not a positive integer is ignored. */
    void addContig(String contig, String length) {
        try {
            addContig(contig, Long.parseLong(length.strip()));
        } catch (NumberFormatException _) {
            // The records do not depend on the length, which then cannot be compared.
        }
    }

    void addContig(String contig, long length) {
        if (length > 0) {
            lengthsByContig.put(contig, length);
        }
    }

    void addReadGroup(Definition readGroup) {
        readGroups.add(readGroup);
    }

    Stream<Definition> streamDefinitions() {
        return Stream.concat(
                readGroups.stream(),
                lengthsByContig.entrySet().stream()
                        .map(
                                contig ->
                                        Definition.describeContig(
                                                contig.getKey(), contig.getValue().toString())));
    }

    /** Returns 0 for an unknown length. */
    long getLength(String contig) {
        return lengthsByContig.getOrDefault(contig, 0L);
    }

    /** Compares this header of {@code split}'s file with those of the glob's other files. */
    void compareWithGlob(
            FileSplit split, HeaderReader<ReferenceSequences> reader, String formatName)
            throws IOException {
        compareLaterFiles(split, reader, formatName);
        Optional<FileSplit> firstFile = split.findFirstFile();
        if (firstFile.isPresent()) {
            checkSameAssembly(reader.readFirstHeader(firstFile.get()), firstFile.get(), formatName);
        }
    }

    /**
     * Compares the headers of the files after {@code split}'s, which can disagree on a contig that
     * the first file lacks.
     */
    static void compareLaterFiles(
            FileSplit split, HeaderReader<ReferenceSequences> reader, String formatName)
            throws IOException {
        List<FileSplit> files = split.listLaterFiles();
        if (files.size() > 1) {
            compareFiles(files, reader, formatName, (_, _) -> {});
        }
    }

    /**
     * Compares the first headers of {@code files}, and passes them to {@code visitHeader} in order.
     */
    static void compareFiles(
            List<FileSplit> files,
            HeaderReader<ReferenceSequences> reader,
            String formatName,
            BiConsumer<FileSplit, ReferenceSequences> visitHeader)
            throws IOException {
        Map<String, Origin> originsByContig = new HashMap<>();
        try {
            files.stream()
                    .takeWhile(_ -> !Thread.currentThread().isInterrupted())
                    .gather(
                            Gatherers.mapConcurrent(
                                    MAX_CONCURRENT_READS,
                                    file -> Map.entry(file, readSmallHeader(reader, file))))
                    .forEachOrdered(
                            header -> {
                                FileSplit file = header.getKey();
                                ReferenceSequences references =
                                        header.getValue()
                                                .orElseGet(() -> readReferences(reader, file));
                                references.addOrigins(file, originsByContig, formatName);
                                visitHeader.accept(file, references);
                            });
        } catch (UncheckedIOException exception) {
            throw exception.getCause();
        }
        if (Thread.currentThread().isInterrupted()) {
            throw new InterruptedIOException(
                    "interrupted while comparing the headers of " + files.size() + " files");
        }
    }

    private static Optional<ReferenceSequences> readSmallHeader(
            HeaderReader<ReferenceSequences> reader, FileSplit file) {
        try {
            return Optional.of(
                    readReferences(reader, new LimitedFile(file, MAX_CONCURRENT_HEADER_BYTES)));
        } catch (LimitedFile.LimitException _) {
            return Optional.empty();
        }
    }

    private static ReferenceSequences readReferences(
            HeaderReader<ReferenceSequences> reader, FileSplit file) {
        try {
            return reader.readFirstHeader(file);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /**
     * Adds the contigs of {@code file}, and throws if one has another length in an earlier file.
     */
    private void addOrigins(
            FileSplit file, Map<String, Origin> originsByContig, String formatName) {
        lengthsByContig.forEach(
                (contig, length) -> {
                    Origin origin =
                            originsByContig.computeIfAbsent(contig, _ -> new Origin(length, file));
                    if (length != origin.length()) {
                        throw new MalformedRecordException(
                                "in the same glob, %s: %s"
                                        .formatted(
                                                file.describeFile(),
                                                describeMismatch(
                                                        contig,
                                                        length,
                                                        origin.length(),
                                                        origin.file(),
                                                        formatName)));
                    }
                });
    }

    /**
     * Throws if a contig has another length in {@code expected}, the header of {@code firstFile}.
     */
    void checkSameAssembly(ReferenceSequences expected, FileSplit firstFile, String formatName) {
        lengthsByContig.forEach(
                (contig, length) -> {
                    long expectedLength = expected.lengthsByContig.getOrDefault(contig, length);
                    if (length != expectedLength) {
                        throw new MalformedRecordException(
                                describeMismatch(
                                        contig, length, expectedLength, firstFile, formatName));
                    }
                });
    }

    private static String describeMismatch(
            String contig,
            long length,
            long expectedLength,
            FileSplit expectedFile,
            String formatName) {
        return "contig %s has length %d, but %d in %s; to read files of different references together, use %s.allowDifferentHeaders()"
                .formatted(contig, length, expectedLength, expectedFile.describeFile(), formatName);
    }
}
