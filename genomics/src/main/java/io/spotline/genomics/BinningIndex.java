package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What a BAI, TBI or CSI file says about some regions. All offsets are virtual. */
final class BinningIndex {
    // The columns, the comment character and the number of skipped lines.
    private static final int IGNORED_TABIX_FIELD_COUNT = 5;
    private static final int VCF_PRESET = 2;

    /**
     * The records that overlap a region that ends at {@code endPosition} lie between two offsets.
     */
    record Span(String contig, long endPosition, long startOffset, long endOffset) {}

    private final ByteBuffer input;
    private final boolean isCsi;
    private int minShift = ContigIndex.MIN_SHIFT;
    private int depth = ContigIndex.STANDARD_DEPTH;
    private final List<Span> spans = new ArrayList<>();
    private final List<Long> recordOffsets = new ArrayList<>();
    private long firstOffset = Long.MAX_VALUE;
    private long lastChunkOffset;
    private long endOffset;
    private List<String> contigs;
    private boolean hasVcfPreset;

    private BinningIndex(byte[] bytes, List<String> headerContigs, Regions regions) {
        input = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        String magic = new String(readBytes(4), US_ASCII);
        isCsi = magic.equals("CSI\1");
        contigs = headerContigs;
        int contigCount;
        if (isCsi) {
            minShift = input.getInt();
            depth = input.getInt();
            int configurationBytes = input.getInt();
            int end = input.position() + configurationBytes;
            contigs = configurationBytes > 0 ? readTabixContigs() : contigs;
            contigCount = input.position(end).getInt();
        } else if (magic.equals("TBI\1")) {
            contigCount = input.getInt();
            contigs = readTabixContigs();
        } else if (magic.equals("BAI\1")) {
            contigCount = input.getInt();
        } else {
            throw new IllegalArgumentException("it is not a BAI, TBI or CSI file");
        }
        if (contigCount != contigs.size()) {
            throw new IllegalArgumentException(
                    "it has %d contigs, expected %d".formatted(contigCount, contigs.size()));
        } else if (minShift < 0 || depth < 0 || depth > 9 || minShift + 3 * depth > 62) {
            throw new IllegalArgumentException(
                    "it has min_shift=%d and depth=%d".formatted(minShift, depth));
        }
        contigs.forEach(contig -> readContig(contig, regions.getBounds(contig)));
        spans.sort(Comparator.comparingLong(Span::startOffset));
    }

    /** {@code headerContigs} name the contigs of an index that does not. */
    static BinningIndex parseIndex(
            IndexedFile file, byte[] bytes, List<String> headerContigs, Regions regions) {
        try {
            return new BinningIndex(bytes, headerContigs, regions);
        } catch (BufferUnderflowException | IndexOutOfBoundsException _) {
            throw file.createMismatchException("it is truncated or corrupt");
        } catch (IllegalArgumentException exception) {
            throw file.createMismatchException(String.valueOf(exception.getMessage()));
        }
    }

    /** Returns the spans of the regions that can have records, by their start. */
    List<Span> getSpans() {
        return spans;
    }

    /**
     * Returns the first record offset that is known in the regions' contigs from a stored offset
     * on.
     */
    long findRecordOffset(long storedOffset) {
        return recordOffsets.stream()
                .mapToLong(Long::longValue)
                .filter(offset -> offset >>> BgzfReader.BLOCK_SHIFT >= storedOffset)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    List<String> getContigs() {
        return contigs;
    }

    boolean hasVcfPreset() {
        return hasVcfPreset;
    }

    boolean hasRecords() {
        return endOffset > 0;
    }

    /** Returns the offset of the first record with a position. */
    long getFirstOffset() {
        return firstOffset;
    }

    /** Returns the offset of one of the last records with a position. */
    long getLastChunkOffset() {
        return lastChunkOffset;
    }

    /** Returns the offset after the last record with a position. */
    long getEndOffset() {
        return endOffset;
    }

    private List<String> readTabixContigs() {
        hasVcfPreset = input.getInt() == VCF_PRESET;
        input.position(input.position() + IGNORED_TABIX_FIELD_COUNT * Integer.BYTES);
        String names = new String(readBytes(input.getInt()), UTF_8);
        return names.isEmpty()
                ? List.of()
                : List.of(names.substring(0, names.length() - 1).split("\0", -1));
    }

    private void readContig(String contig, long[] bounds) {
        NavigableMap<Integer, long[]> chunksByBin = new TreeMap<>();
        // No record before the value overlaps a position from the key on.
        NavigableMap<Long, Long> minOffsetsByPosition = new TreeMap<>(Map.of(0L, 0L));
        for (int binCount = input.getInt(); binCount > 0; binCount--) {
            int bin = input.getInt();
            long minOffset = isCsi ? input.getLong() : 0;
            long[] chunks = readOffsets(2L * input.getInt());
            if (bin < 0 || bin >= ContigIndex.getFirstBin(depth + 1)) {
                continue; // The totals.
            }
            for (int index = 0; index < chunks.length; index += 2) {
                firstOffset = Math.min(firstOffset, chunks[index]);
                lastChunkOffset = Math.max(lastChunkOffset, chunks[index]);
                endOffset = Math.max(endOffset, chunks[index + 1]);
                if (bounds.length > 0) {
                    recordOffsets.add(chunks[index]);
                }
            }
            if (bounds.length > 0) {
                chunksByBin.put(bin, chunks);
                int level = ContigIndex.getLevel(bin);
                long binStart = (long) (bin - ContigIndex.getFirstBin(level)) << getShift(level);
                if (isCsi) {
                    minOffsetsByPosition.merge(binStart, minOffset, Math::min);
                }
            }
        }
        long[] windowOffsets = readOffsets(isCsi ? 0 : input.getInt());
        for (int window = 0; bounds.length > 0 && window < windowOffsets.length; window++) {
            minOffsetsByPosition.put((long) window << minShift, windowOffsets[window]);
        }
        for (int index = 0; index < bounds.length; index += 2) {
            addSpan(
                    contig,
                    bounds[index],
                    bounds[index + 1],
                    chunksByBin,
                    minOffsetsByPosition.floorEntry(bounds[index]).getValue());
        }
    }

    private void addSpan(
            String contig,
            long start,
            long end,
            NavigableMap<Integer, long[]> chunksByBin,
            long minOffset) {
        long lastPosition = Math.min(end, 1L << getShift(0)) - 1;
        long spanStart = Long.MAX_VALUE;
        long spanEnd = 0;
        for (int level = 0; level <= depth && start <= lastPosition; level++) {
            int firstBin = ContigIndex.getFirstBin(level);
            for (long[] chunks :
                    chunksByBin
                            .subMap(
                                    firstBin + (int) (start >> getShift(level)),
                                    true,
                                    firstBin + (int) (lastPosition >> getShift(level)),
                                    true)
                            .values()) {
                for (int index = 0; index < chunks.length; index += 2) {
                    if (chunks[index + 1] > minOffset) {
                        spanStart = Math.min(spanStart, Math.max(chunks[index], minOffset));
                        spanEnd = Math.max(spanEnd, chunks[index + 1]);
                    }
                }
            }
        }
        if (spanStart < spanEnd) {
            spans.add(new Span(contig, end, spanStart, spanEnd));
        }
    }

    private int getShift(int level) {
        return minShift + 3 * (depth - level);
    }

    private long[] readOffsets(long count) {
        if (count < 0 || count > input.remaining() / Long.BYTES) {
            throw new BufferUnderflowException();
        }
        long[] offsets = new long[(int) count];
        for (int index = 0; index < offsets.length; index++) {
            offsets[index] = input.getLong();
        }
        return offsets;
    }

    private byte[] readBytes(int count) {
        if (count < 0 || count > input.remaining()) {
            throw new BufferUnderflowException();
        }
        byte[] bytes = new byte[count];
        input.get(bytes);
        return bytes;
    }
}
