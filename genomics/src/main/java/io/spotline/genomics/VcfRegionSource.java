package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import io.spotline.genomics.BgzfRegionCursor.EncodedRecord;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds the records of regions through a TBI or CSI index. */
record VcfRegionSource(VcfFormat format) implements RegionSource<VcfRecord> {
    private static final Pattern END = Pattern.compile("(?:^|;)END=([0-9]{1,18})(?:;|$)");

    @Override
    public List<String> listIndexExtensions() {
        return List.of(".csi", ".tbi");
    }

    @Override
    public List<String> readContigs(FileSplit file) throws IOException {
        return format.readHeader(file).stream()
                .filter(line -> line.startsWith("##contig="))
                .map(line -> VcfHeaderLine.parseLine(line).findContig())
                .flatMap(Optional::stream)
                .map(Contig::name)
                .toList();
    }

    @Override
    public List<String> readIndexedContigs(FileSplit split, IndexedFile file) throws IOException {
        return parseIndex(split, file).getContigs();
    }

    /** An index of {@code tabix -s1 -b2 -e2} has only the first position of each record. */
    @Override
    public boolean hasExtents(FileSplit split, IndexedFile file) throws IOException {
        return parseIndex(split, file).hasVcfPreset();
    }

    private static BinningIndex parseIndex(FileSplit split, IndexedFile file) throws IOException {
        return BinningIndex.parseIndex(
                file, file.readIndex(split), List.of(), Regions.parseRegions());
    }

    /** A record extends to its {@code END}, or else over {@code REF}, as in tabix's VCF preset. */
    @Override
    public boolean overlapsRegions(VcfRecord record, Regions regions) {
        long start = Math.max(0, record.position() - 1);
        long end = start + record.reference().length();
        String info = record.info();
        if (info != null && info.contains("END=")) {
            Matcher value = END.matcher(info);
            if (value.find() && Long.parseLong(value.group(1)) > start) {
                end = Long.parseLong(value.group(1));
            }
        }
        return regions.overlapsInterval(record.contig(), start, Math.max(end, start + 1));
    }

    @Override
    public void readCandidates(
            FileSplit split, IndexedFile file, Regions regions, Emitter<VcfRecord> output)
            throws IOException {
        try (BgzfRegionCursor cursor =
                new BgzfRegionCursor(split, file, List.of(), regions, new VcfSyntax())) {
            if (split.isFirst()) {
                cursor.checkCoverage();
            }
            format.readRecords(split, new CandidateLines(split, cursor), _ -> {}, output);
        }
    }

    private static final class VcfSyntax implements BgzfRegionCursor.Syntax {
        @Override
        public void skipHeader(BgzfReader input) throws IOException {
            while (input.peekByte() == '#') {
                input.readLine();
            }
        }

        @Override
        public @Nullable EncodedRecord readRecord(BgzfReader input) throws IOException {
            while (input.peekByte() == '#'
                    || input.peekByte() == '\n'
                    || input.peekByte() == '\r') {
                input.readLine();
            }
            if (input.peekByte() < 0) {
                return null;
            }
            byte[] line = input.readLine();
            int contigEnd = ByteArrays.findByte(line, 0, line.length - 1, (byte) '\t');
            int positionEnd = ByteArrays.findByte(line, contigEnd + 1, line.length, (byte) '\t');
            try {
                return new EncodedRecord(
                        new String(line, 0, contigEnd, UTF_8),
                        Long.parseLong(
                                        new String(
                                                line,
                                                contigEnd + 1,
                                                positionEnd - contigEnd - 1,
                                                UTF_8))
                                - 1,
                        line);
            } catch (NumberFormatException _) {
                throw new IllegalArgumentException("no valid VCF record starts where it should");
            }
        }
    }

    /** The lines of {@code cursor}, as a split that starts at the end of another line. */
    private record CandidateLines(FileSplit split, BgzfRegionCursor cursor) implements FileSplit {
        @Override
        public String getFileName() {
            return split.getFileName();
        }

        @Override
        public boolean isFirst() {
            return false;
        }

        @Override
        public boolean isWholeFile() {
            return false;
        }

        @Override
        public FileSplit getWholeFile() {
            return split.getWholeFile();
        }

        @Override
        public boolean allowsBadRecords() {
            return split.allowsBadRecords();
        }

        @Override
        public void rejectRecord(byte[] record, MalformedRecordException cause) {
            split.rejectRecord(record, cause);
        }

        @Override
        public SplitInputStream openContent() {
            return new SplitInputStream() {
                private byte @Nullable [] line = {'\n'};
                private int position;

                @Override
                public long getSplitLength() {
                    return Long.MAX_VALUE;
                }

                @Override
                public String describeOffset(long offset) {
                    return "a line near the regions";
                }

                @Override
                public int read(byte[] target, int offset, int length) throws IOException {
                    if (line != null && position == line.length) {
                        line = cursor.readCandidate();
                        position = 0;
                    }
                    if (line == null) {
                        return -1;
                    }
                    int byteCount = Math.min(length, line.length - position);
                    System.arraycopy(line, position, target, offset, byteCount);
                    position += byteCount;
                    return byteCount;
                }
            };
        }
    }
}
