package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds the containers of regions through a CRAI index. */
record CramRegionSource(CramFormat format) implements RegionSource<SamRecord> {
    @Override
    public List<String> listIndexExtensions() {
        return List.of(CramIndex.EXTENSION);
    }

    @Override
    public List<String> readContigs(FileSplit file) throws IOException {
        return CramFileHeader.readHeader(file).contigs();
    }

    @Override
    public boolean overlapsRegions(SamRecord record, Regions regions) {
        return record.overlapsRegions(regions);
    }

    @Override
    public void readCandidates(
            FileSplit split, IndexedFile file, Regions regions, Emitter<SamRecord> output)
            throws IOException {
        CramFileHeader header = format.readComparedHeader(split);
        NavigableMap<Long, List<CramIndex.Entry>> entriesByOffset =
                CramIndex.parseEntries(file, file.readIndex(split), header.contigs().size())
                        .stream()
                        .collect(
                                Collectors.groupingBy(
                                        CramIndex.Entry::containerOffset,
                                        TreeMap::new,
                                        Collectors.toList()));
        CramSliceDecoder decoder = format.createDecoder(split, header);
        try (SeekableInput input = file.openData(split)) {
            ContainerReader reader = new ContainerReader(file, header, input, entriesByOffset);
            if (split.isFirst()) {
                reader.checkSuccessor(header.dataOffset(), entriesByOffset.ceilingKey(0L));
                if (!entriesByOffset.isEmpty()) {
                    reader.readIndexedContainer(entriesByOffset.lastKey());
                }
            }
            for (var entries :
                    entriesByOffset
                            .subMap(split.getStartOffset(), split.getEndOffset())
                            .entrySet()) {
                if (entries.getValue().stream()
                        .anyMatch(entry -> mayOverlap(entry, header, regions))) {
                    decoder.decodeContainer(
                            reader.readIndexedContainer(entries.getKey()),
                            input.describeOffset(entries.getKey()),
                            output);
                }
            }
        }
    }

    /** htsjdk's spans of slices with several contigs are one position short. */
    private static boolean mayOverlap(
            CramIndex.Entry entry, CramFileHeader header, Regions regions) {
        return entry.contigIndex() >= 0
                && regions.overlapsInterval(
                        header.contigs().get(entry.contigIndex()),
                        entry.position() - 1,
                        entry.position() + entry.span());
    }

    private record ContainerReader(
            IndexedFile file,
            CramFileHeader header,
            SeekableInput input,
            NavigableMap<Long, List<CramIndex.Entry>> entriesByOffset) {
        /** Throws unless the container's slices and end are those of the index. */
        CramScanner.Container readIndexedContainer(long offset) throws IOException {
            CramScanner.Container container = readContainer(offset);
            int contigIndex =
                    container
                            .header()
                            .getAlignmentContext()
                            .getReferenceContext()
                            .getReferenceContextID();
            for (CramIndex.Entry entry : Objects.requireNonNull(entriesByOffset.get(offset))) {
                if ((contigIndex >= -1 && contigIndex != entry.contigIndex())
                        || !container.header().getLandmarks().contains((int) entry.sliceOffset())) {
                    throw file.createMismatchException(
                            "it has other slices for the container at byte offset " + offset);
                }
            }
            checkSuccessor(container.endOffset(), entriesByOffset.higherKey(offset));
            return container;
        }

        /**
         * Throws if a record lies between {@code offset} and the index's next container, or,
         * without one, if the file lacks its end-of-file container.
         */
        void checkSuccessor(long offset, @Nullable Long indexedOffset) throws IOException {
            long expectedOffset = indexedOffset == null ? file.data().length() : indexedOffset;
            boolean isAtEnd = false;
            for (long nextOffset = offset; nextOffset != expectedOffset; ) {
                CramScanner.Container container = readContainer(nextOffset);
                if (container.header().getNumberOfRecords() > 0) {
                    throw file.createMismatchException(
                            "it lacks the container at byte offset " + nextOffset);
                }
                nextOffset = container.endOffset();
                isAtEnd = container.header().isEOF();
            }
            if (indexedOffset == null && !isAtEnd) {
                throw new MalformedRecordException(CramScanner.TRUNCATION_MESSAGE);
            }
        }

        private CramScanner.Container readContainer(long offset) throws IOException {
            input.seekOffset(offset);
            try {
                return Objects.requireNonNull(
                        new CramScanner(input, offset, header.version()).readContainer());
            } catch (MalformedRecordException exception) {
                throw file.createMismatchException(String.valueOf(exception.getMessage()));
            }
        }
    }
}
