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
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The records of {@code format} that overlap {@code regions}, found through each file's index.
 *
 * @param requiresContigs whether a header with contigs must have those of the regions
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
        for (String stem : listStems(glob)) {
            for (String extension : source.listIndexExtensions()) {
                if (matches.stream().anyMatch(file -> lacksIndex(file, files))) {
                    pipeline.pinFiles(stem + extension)
                            .forEach(file -> files.put(file.uri(), file));
                }
            }
        }
        for (PinnedObject file : matches) {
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
        return format.isSplittable() && regions.countPositions() >= MIN_SPLIT_POSITION_COUNT;
    }

    @Override
    public boolean readsSparsely() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        PinnedObject data = filesByUri.get(split.getFileUri());
        PinnedObject index = streamIndexes(split.getFileUri(), filesByUri).findFirst().orElse(null);
        if (data == null || index == null) {
            throw new MalformedRecordException(describeMissingIndex(split.getFileUri()));
        }
        if (requiresContigs && split.isFirst()) {
            checkContigs(new HashSet<>(source.readContigs(split.getWholeFile())));
        }
        Emitter<T> filter =
                record -> {
                    if (source.overlapsRegions(record, regions)) {
                        output.emit(record);
                    }
                };
        if (data.length() <= MAX_SCANNED_BYTES) {
            format.readRecords(split, filter);
        } else {
            source.readCandidates(split, new IndexedFile(data, index), regions, filter);
        }
    }

    private void checkContigs(Set<String> contigs) {
        for (String contig : regions.getContigs()) {
            if (!contigs.isEmpty() && !contigs.contains(contig)) {
                throw new MalformedRecordException(
                        "the header lacks contig \"%.80s\" of the regions, which have the form chr1 or chr1:100-200; to ignore such contigs, use allowDifferentHeaders()"
                                .formatted(contig));
            }
        }
    }

    /** No task reads an index or a checksum that the glob matches. */
    private boolean lacksIndex(PinnedObject file, Map<String, PinnedObject> files) {
        return !file.uri().matches(".*\\.([a-z0-9]*i|idx|md5|sha[0-9]+)")
                && streamIndexes(file.uri(), files).findAny().isEmpty();
    }

    private Stream<PinnedObject> streamIndexes(String uri, Map<String, PinnedObject> files) {
        return listStems(uri).stream()
                .flatMap(stem -> source.listIndexExtensions().stream().map(stem::concat))
                .map(files::get)
                .filter(Objects::nonNull);
    }

    /** Picard replaces the file's extension, and other tools append to it. */
    private static List<String> listStems(String name) {
        return Stream.of(name, name.replaceFirst("\\.(bam|cram)$", "")).distinct().toList();
    }

    private String describeMissingIndex(String uri) {
        return "selectRegions needs the index of %s, with the extension %s; create it with samtools index or tabix"
                .formatted(uri, String.join(" or ", source.listIndexExtensions()));
    }
}
