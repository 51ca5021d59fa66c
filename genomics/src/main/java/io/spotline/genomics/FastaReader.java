package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PinnedObject;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One task's random access to a {@link ReferenceGenome}. The tasks of a JVM share its pages. */
final class FastaReader {
    // Two pages fit a region of the G1 collector.
    private static final int PAGE_BYTES = 500_000;

    /** A line of the {@code .fai} file. */
    private record Layout(long length, long offset, int lineBases, int lineBytes) {
        long computeOffset(long position) {
            return offset + position / lineBases * lineBytes + position % lineBases;
        }
    }

    private record PageKey(PinnedObject fasta, @Nullable PinnedObject blockIndex, long pageIndex) {}

    private record SequenceKey(PinnedObject fasta, Layout layout) {}

    private static final SoftCache<PinnedObject, Map<String, Layout>> INDEXES = new SoftCache<>();
    private static final SoftCache<PinnedObject, byte[]> BLOCK_INDEXES = new SoftCache<>();
    private static final SoftCache<PageKey, byte[]> PAGES = new SoftCache<>();
    private static final SoftCache<SequenceKey, String> CHECKSUMS = new SoftCache<>();

    private final ReferenceGenome reference;
    private final PinnedObject.Reader files;
    private final Map<String, Sequence> sequencesByName = new HashMap<>();
    private @Nullable Map<String, Layout> layoutsByName;
    private long pageIndex = -1;
    private byte[] page = new byte[0];

    FastaReader(ReferenceGenome reference, PinnedObject.Reader files) {
        this.reference = reference;
        this.files = files;
    }

    String getUri() {
        return reference.fasta.uri();
    }

    boolean hasSequence(String name) throws IOException {
        return getLayouts().containsKey(name);
    }

    /**
     * Returns the sequence of an {@code @SQ} line. Throws if it is absent or has another length.
     */
    Sequence openSequence(SamHeaderLine contigLine) throws IOException {
        Sequence sequence = openSequenceOfAnyLength(contigLine);
        sequence.checkLength();
        return sequence;
    }

    Sequence openSequenceOfAnyLength(SamHeaderLine contigLine) throws IOException {
        String name = contigLine.getValue("SN");
        Sequence sequence = sequencesByName.get(name);
        if (sequence != null) {
            return sequence;
        }
        Layout layout = getLayouts().get(name);
        if (layout == null) {
            throw new MalformedRecordException(
                    "contig %s is absent from the reference %s".formatted(name, getUri()));
        }
        sequence = new Sequence(contigLine, layout);
        sequence.checkLayout();
        sequencesByName.put(name, sequence);
        return sequence;
    }

    final class Sequence extends ContigBases {
        private final SamHeaderLine contigLine;
        private final Layout layout;

        private Sequence(SamHeaderLine contigLine, Layout layout) {
            this.contigLine = contigLine;
            this.layout = layout;
        }

        @Override
        long getLength() {
            return layout.length;
        }

        @Override
        void copyStoredBases(long position, int count, byte[] target, int offset)
                throws IOException {
            long fileOffset = layout.computeOffset(position);
            int lineRest = layout.lineBases - (int) (position % layout.lineBases);
            for (int index = offset; index < offset + count; ) {
                int pageOffset = selectPage(fileOffset);
                int length =
                        Math.min(
                                Math.min(lineRest, offset + count - index),
                                PAGE_BYTES - pageOffset);
                System.arraycopy(page, pageOffset, target, index, length);
                index += length;
                fileOffset += length;
                lineRest -= length;
                if (lineRest == 0) {
                    lineRest = layout.lineBases;
                    fileOffset += layout.lineBytes - layout.lineBases;
                }
            }
            if (ByteArrays.findByteOutside(target, offset, offset + count, '!', '~')
                    < offset + count) {
                throw createStaleIndexException();
            }
        }

        void checkLength() {
            String expectedLength = contigLine.getValue("LN").strip();
            if (!Long.toString(layout.length).equals(expectedLength)) {
                throw new MalformedRecordException(
                        "contig %s has length %s in the header, but %d in the reference %s"
                                .formatted(
                                        contigLine.getValue("SN"),
                                        expectedLength,
                                        layout.length,
                                        getUri()));
            }
        }

        /** Returns the value for {@code M5}. Throws if the header has another one. */
        String verifyChecksum() throws IOException {
            String checksum =
                    CHECKSUMS.getValue(
                            new SequenceKey(reference.fasta, layout),
                            () -> HexFormat.of().formatHex(computeMd5(0, layout.length)));
            Optional<String> expectedChecksum = contigLine.findValue("M5");
            if (!expectedChecksum.orElse(checksum).equalsIgnoreCase(checksum)) {
                throw new MalformedRecordException(
                        "contig %s has M5:%s in the header, but %s in the reference %s"
                                .formatted(
                                        contigLine.getValue("SN"),
                                        expectedChecksum.orElseThrow(),
                                        checksum,
                                        getUri()));
            }
            return checksum;
        }

        /** Checks that the sequence's title precedes it, and that a title or nothing follows it. */
        private void checkLayout() throws IOException {
            if (layout.offset < 2 || readByte(layout.offset - 1) != '\n') {
                throw createStaleIndexException();
            }
            long titleOffset = layout.offset - 1;
            while (titleOffset > 0 && readByte(titleOffset - 1) != '\n') {
                titleOffset--;
            }
            // Pages are in uppercase.
            for (byte expected :
                    convertToUppercase((">" + contigLine.getValue("SN")).getBytes(UTF_8))) {
                if (titleOffset == layout.offset
                        || readByte(titleOffset++) != Byte.toUnsignedInt(expected)) {
                    throw createStaleIndexException();
                }
            }
            long end =
                    layout.length == 0
                            ? layout.offset
                            : layout.computeOffset(layout.length - 1) + 1;
            boolean hasLastBase = layout.length == 0 || readByte(end - 1) > ' ';
            while (Character.isWhitespace(readByte(end))) {
                end++;
            }
            if (!Character.isWhitespace(readByte(titleOffset))
                    || !hasLastBase
                    || (readByte(end) >= 0 && readByte(end) != '>')) {
                throw createStaleIndexException();
            }
        }

        private MalformedRecordException createStaleIndexException() {
            return new MalformedRecordException(
                    "the index %s does not match its FASTA file at contig %s; create it again with samtools faidx"
                            .formatted(reference.index.uri(), contigLine.getValue("SN")));
        }
    }

    /** Returns -1 after the end of the file. */
    private int readByte(long fileOffset) throws IOException {
        int pageOffset = selectPage(fileOffset);
        return pageOffset < page.length ? Byte.toUnsignedInt(page[pageOffset]) : -1;
    }

    /** Makes the page of {@code fileOffset} current, and returns the offset in it. */
    private int selectPage(long fileOffset) throws IOException {
        long newIndex = fileOffset / PAGE_BYTES;
        long start = newIndex * PAGE_BYTES;
        if (newIndex != pageIndex) {
            page =
                    PAGES.getValue(
                            new PageKey(reference.fasta, reference.blockIndex, newIndex),
                            () -> convertToUppercase(readPage(start)));
            pageIndex = newIndex;
        }
        return (int) (fileOffset - start);
    }

    /** The last page is short, and later ones are empty. */
    private byte[] readPage(long start) throws IOException {
        PinnedObject fasta = reference.fasta;
        PinnedObject blockIndex = reference.blockIndex;
        if (blockIndex == null) {
            return start >= fasta.length()
                    ? new byte[0]
                    : readRange(fasta, start, Math.min(PAGE_BYTES, fasta.length() - start));
        }
        // After a count, each block but the first has its stored and its decompressed offset.
        LongBuffer offsets =
                ByteBuffer.wrap(
                                BLOCK_INDEXES.getValue(
                                        blockIndex,
                                        () -> readRange(blockIndex, 0, blockIndex.length())))
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .asLongBuffer();
        long storedOffset = 0;
        long contentOffset = 0;
        for (int index = 1;
                index + 1 < offsets.limit() && offsets.get(index + 1) <= start;
                index += 2) {
            storedOffset = offsets.get(index);
            contentOffset = offsets.get(index + 1);
        }
        try (BgzfReader content =
                new BgzfReader(
                        new IndexedFile(fasta, blockIndex), new SeekableInput(fasta, files))) {
            content.seekVirtualOffset(storedOffset << BgzfReader.BLOCK_SHIFT);
            return content.skip(start - contentOffset) < start - contentOffset
                    ? new byte[0]
                    : content.readNBytes(PAGE_BYTES);
        }
    }

    private static byte[] convertToUppercase(byte[] bytes) {
        for (int index = 0; index < bytes.length; index++) {
            byte value = bytes[index];
            bytes[index] = value >= 'a' && value <= 'z' ? (byte) (value - ('a' - 'A')) : value;
        }
        return bytes;
    }

    private byte[] readRange(PinnedObject file, long offset, long byteCount) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(byteCount)];
        try (InputStream input = files.openRange(file, offset, byteCount)) {
            input.readNBytes(bytes, 0, bytes.length);
        }
        return bytes;
    }

    private Map<String, Layout> getLayouts() throws IOException {
        if (layoutsByName == null) {
            layoutsByName = INDEXES.getValue(reference.index, this::readLayouts);
        }
        return layoutsByName;
    }

    private Map<String, Layout> readLayouts() throws IOException {
        Map<String, Layout> layouts = new HashMap<>();
        String text = new String(readRange(reference.index, 0, reference.index.length()), UTF_8);
        for (String line : text.lines().filter(line -> !line.isBlank()).toList()) {
            if (!line.strip().matches("[^\t]+(\t[0-9]{1,15}){2}(\t[0-9]{1,9}){2}")) {
                throw new MalformedRecordException(
                        "%s: the line \"%.80s\" does not have the five columns of a FASTA index"
                                .formatted(reference.index.uri(), line));
            }
            String[] columns = line.strip().split("\t", -1);
            layouts.putIfAbsent(
                    columns[0],
                    new Layout(
                            Long.parseLong(columns[1]),
                            Long.parseLong(columns[2]),
                            Math.max(1, Integer.parseInt(columns[3])),
                            Integer.parseInt(columns[4])));
        }
        return layouts;
    }
}
