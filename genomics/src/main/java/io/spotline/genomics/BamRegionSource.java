package io.spotline.genomics;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import io.spotline.genomics.BgzfRegionCursor.EncodedRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the records of regions through a BAI or CSI index. */
record BamRegionSource(BamFormat format) implements RegionSource<SamRecord> {
    @Override
    public List<String> listIndexExtensions() {
        return List.of(".csi", ".bai");
    }

    @Override
    public List<String> readContigs(FileSplit file) throws IOException {
        return BamFormat.HEADER_READER.readHeader(file).contigs();
    }

    @Override
    public boolean overlapsRegions(SamRecord record, Regions regions) {
        return record.overlapsRegions(regions);
    }

    @Override
    public void readCandidates(
            FileSplit split, IndexedFile file, Regions regions, Emitter<SamRecord> output)
            throws IOException {
        List<String> contigs = format.readComparedHeader(split).contigs();
        BamDecoder decoder = new BamDecoder(contigs);
        try (BgzfRegionCursor cursor =
                new BgzfRegionCursor(split, file, contigs, regions, new BamSyntax(contigs))) {
            if (split.isFirst()) {
                cursor.checkCoverage();
            }
            for (byte[] bytes; (bytes = cursor.readCandidate()) != null; ) {
                SamRecord record;
                try {
                    record =
                            decoder.decodeRecord(
                                    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN));
                } catch (RuntimeException exception) {
                    throw new MalformedRecordException("invalid BAM record: " + exception);
                }
                output.emit(record);
            }
        }
    }

    private record BamSyntax(List<String> contigs) implements BgzfRegionCursor.Syntax {
        @Override
        public void skipHeader(BgzfReader input) throws IOException {
            input.skipNBytes(Integer.BYTES);
            input.skipNBytes(readLength(input));
            for (int count = readLength(input); count > 0; count--) {
                input.skipNBytes((long) readLength(input) + Integer.BYTES);
            }
        }

        @Override
        public @Nullable EncodedRecord readRecord(BgzfReader input) throws IOException {
            if (input.peekByte() < 0) {
                return null;
            }
            int length = readLength(input);
            byte[] bytes =
                    new byte
                            [Integer.BYTES
                                    + Math.clamp(
                                            length,
                                            BamFields.FIXED_BYTES,
                                            LineReader.MAX_LINE_BYTES)];
            BamFields fields = new BamFields(bytes);
            if (input.readNBytes(bytes, Integer.BYTES, bytes.length - Integer.BYTES) != length
                    || fields.getContigIndex() >= contigs.size()
                    || fields.getBaseCount() > length
                    || fields.getTagsOffset() > bytes.length) {
                throw new IllegalArgumentException("no valid BAM record starts where it should");
            }
            int contigIndex = fields.getContigIndex();
            return new EncodedRecord(
                    contigIndex < 0 ? null : contigs.get(contigIndex), fields.getStart(), bytes);
        }

        /** Returns a negative value at the end of the file. */
        private static int readLength(BgzfReader input) throws IOException {
            return input.read() | input.read() << 8 | input.read() << 16 | input.read() << 24;
        }
    }
}
