package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PinnedObject;
import io.spotline.api.Pipeline;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The records of {@code format} that overlap {@code regions}, found through each file's index, or
 * by a scan if that index is unreliable.
 *
 * @param requiresContigs whether each file must have the contigs of the regions
 * @param filesByUri the files and indexes that {@link #pinRelatedFiles} has found
 */
record RegionFormat<T>(
        InputFormat<T> format,
        RegionSource<T> source,
        Regions regions,
        boolean requiresContigs,
        Map<String, PinnedObject> filesByUri)
        implements InputFormat<T> {
    // One request reads such a file, and its few offsets could equal those of a stale index.
    private static final long MAX_SCANNED_BYTES = 256 << 10;
    // Fewer positions take one task seconds, and most splits of a large file would have none.
    private static final long MIN_SPLIT_POSITION_COUNT = 5_000_000;
    private static final Pattern GLOB_CHARACTER = Pattern.compile("[\\\\*?\\[{]");

    RegionFormat(
            InputFormat<T> format,
            RegionSource<T> source,
            Regions regions,
            boolean requiresContigs) {
        this(format, source, regions, requiresContigs, Map.of());
    }

    @Override
    public InputFormat<T> pinRelatedFiles(Pipeline pipeline, String glob) {
        List<PinnedObject> matches = pipeline.pinFiles(glob);
        Map<String, PinnedObject> files = new TreeMap<>();
        matches.forEach(file -> files.put(file.uri(), file));
        for (String indexGlob : listIndexNames(glob)) {
            if (matches.stream().anyMatch(file -> lacksIndex(file, files))) {
                try {
                    pipeline.pinFiles(indexGlob).forEach(file -> files.put(file.uri(), file));
                } catch (IllegalArgumentException _) {
                    // As for {a,b}.bam.bai without b.bam.bai. The lookups below report other
                    // causes.
                }
            }
        }
        for (PinnedObject file : matches) {
            for (String indexUri : listIndexNames(file.uri())) {
                if (lacksIndex(file, files)) {
                    pipeline.pinFiles(GLOB_CHARACTER.matcher(indexUri).replaceAll("\\\\$0"))
                            .forEach(index -> files.put(index.uri(), index));
                }
            }
            if (lacksIndex(file, files)) {
                throw new IllegalArgumentException(describeMissingIndex(file.uri()));
            }
        }
        return new RegionFormat<>(format, source, regions, requiresContigs, files);
    }

    @Override
    public Class<T> getRecordType() {
        return format.getRecordType();
    }

    @Override
    public boolean isSplittable() {
        return format.isSplittable()
                && (regions.countPositions() >= MIN_SPLIT_POSITION_COUNT
                        || filesByUri.keySet().stream()
                                .flatMap(uri -> findFile(uri).stream())
                                .anyMatch(IndexedFile::isIndexOlder));
    }

    @Override
    public boolean readsSparsely() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        IndexedFile file =
                findFile(split.getFileUri())
                        .orElseThrow(
                                () ->
                                        new MalformedRecordException(
                                                describeMissingIndex(split.getFileUri())));
        if (split.isFirst()) {
            checkContigs(split, file);
        }
        Emitter<T> filter =
                record -> {
                    if (source.overlapsRegions(record, regions)) {
                        output.emit(record);
                    }
                };
        if (file.data().length() <= MAX_SCANNED_BYTES
                || file.isIndexOlder()
                || !source.hasExtents(split, file)) {
            format.readRecords(split, filter);
        } else {
            source.readCandidates(split, file, regions, filter);
        }
    }

    private Optional<IndexedFile> findFile(String uri) {
        return Optional.ofNullable(filesByUri.get(uri))
                .flatMap(
                        data ->
                                streamIndexes(uri, filesByUri)
                                        .findFirst()
                                        .map(index -> new IndexedFile(data, index)));
    }

    private void checkContigs(FileSplit split, IndexedFile file) throws IOException {
        List<String> headerContigs = source.readContigs(split.getWholeFile());
        Set<String> contigs =
                new HashSet<>(
                        headerContigs.isEmpty()
                                ? source.readIndexedContigs(split, file)
                                : headerContigs);
        for (String contig : regions.getContigs()) {
            if (contigs.isEmpty() || contigs.contains(contig)) {
                continue;
            }
            // The name of a contig can have a colon too.
            if (contig.contains(":")
                    && contigs.contains(contig.substring(0, contig.lastIndexOf(':')))) {
                throw new MalformedRecordException(
                        "region=\"%.80s\" is no contig and has no valid range; write chr1:100-200, or chr1:100-100 for one position"
                                .formatted(contig));
            } else if (requiresContigs) {
                throw new MalformedRecordException(
                        "the %s lacks contig \"%.80s\" of the regions, which have the form chr1 or chr1:100-200; to ignore such contigs, use allowDifferentHeaders()"
                                .formatted(
                                        headerContigs.isEmpty()
                                                ? "header has no contigs, and the index"
                                                : "header",
                                        contig));
            }
        }
    }

    /** No task reads an index or a checksum that the glob matches. */
    private boolean lacksIndex(PinnedObject file, Map<String, PinnedObject> files) {
        return !file.uri().matches(".*\\.([a-z0-9]*i|idx|md5|sha[0-9]+)")
                && streamIndexes(file.uri(), files).findAny().isEmpty();
    }

    private Stream<PinnedObject> streamIndexes(String uri, Map<String, PinnedObject> files) {
        return listIndexNames(uri).stream().map(files::get).filter(Objects::nonNull);
    }

    /** Picard replaces the file's extension, and other tools append to it. */
    private List<String> listIndexNames(String name) {
        return Stream.of(name, name.replaceFirst("\\.(bam|cram)$", ""))
                .distinct()
                .flatMap(stem -> source.listIndexExtensions().stream().map(stem::concat))
                .toList();
    }

    private String describeMissingIndex(String uri) {
        return "selectRegions needs the index of %s, with the extension %s; create it with samtools index or tabix"
                .formatted(uri, String.join(" or ", source.listIndexExtensions()));
    }
}
