package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import htsjdk.samtools.cram.structure.DataSeries;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts BAM records to the data series of a CRAM slice. Like samtools, it omits {@code MD} and
 * {@code NM} where a reader derives the same values.
 */
final class CramSliceEncoder {
    private static final int MAX_OPERATION_COUNT = 0xFFFF;
    // In the result of linkMates.
    private static final int DETACHED = -1;
    private static final int LAST_MATE = -2;

    private final CramFileHeader header;
    private final List<Contig> contigs;
    private final FastaReader fasta;
    private final CramSeriesWriter series;
    private final MismatchTags mismatchTags = new MismatchTags();
    private final CramFeatureEncoder features;
    private final Map<String, Integer> readGroupIndexesById = new HashMap<>();

    CramSliceEncoder(
            CramFileHeader header,
            List<Contig> contigs,
            FastaReader fasta,
            CramSeriesWriter series) {
        this.header = header;
        this.contigs = contigs;
        this.fasta = fasta;
        this.series = series;
        features = new CramFeatureEncoder(series, mismatchTags);
        header.readGroupIds()
                .forEach(id -> readGroupIndexesById.put(id, readGroupIndexesById.size()));
    }

    /** A slice of one contig stores the distances between positions, starting with 0. */
    void encodeRecords(List<BamFields> records, boolean hasOneContig) throws IOException {
        int[] distances = linkMates(records);
        int previousPosition = records.getFirst().getStart() + 1;
        ContigBases contig = null;
        for (int index = 0; index < records.size(); index++) {
            BamFields record = records.get(index);
            int position = record.getStart() + 1;
            series.writeInteger(DataSeries.BF_BitFlags, record.getFlags());
            if (!hasOneContig) {
                series.writeInteger(DataSeries.RI_RefId, record.getContigIndex());
            }
            series.writeInteger(
                    DataSeries.AP_AlignmentPositionOffset,
                    position - (hasOneContig ? previousPosition : 0));
            previousPosition = position;
            series.writeArray(
                    DataSeries.RN_ReadName,
                    record.bytes,
                    BamFields.FIXED_BYTES,
                    record.getNameLength());
            int cramFlags = encodeMate(record, distances[index]);

            int baseCount = record.getBaseCount();
            byte[] bases = BamDecoder.unpackBases(record.bytes, record.getBasesOffset(), baseCount);
            int tagsEnd = record.bytes.length;
            boolean derivesTags = false;
            if (record.isMapped()) {
                int longCigarOffset = findLongCigar(record);
                tagsEnd = longCigarOffset;
                int[] operations = readOperations(record, longCigarOffset);
                if (baseCount == 0) {
                    bases = createUnknownBases(operations);
                    cramFlags |= CramRead.LACKS_BASES;
                }
                if (contig == null || !hasOneContig) {
                    contig = fasta.openSequence(header.contigLines().get(record.getContigIndex()));
                }
                derivesTags = features.encodeFeatures(record, operations, bases, contig);
                series.writeInteger(DataSeries.MQ_MappingQualityScore, record.getMappingQuality());
            } else {
                series.writeBytes(DataSeries.BA_Base, bases, 0, baseCount);
            }
            // Absent qualities are stored too, because a feature's score would imply default ones.
            if (baseCount > 0) {
                series.writeBytes(
                        DataSeries.QS_QualityScore,
                        record.bytes,
                        record.getQualitiesOffset(),
                        baseCount);
                cramFlags |= CramRead.HAS_QUALITIES;
            }
            series.writeInteger(DataSeries.RL_ReadLength, bases.length);
            series.writeInteger(DataSeries.CF_CompressionBitFlags, cramFlags);
            encodeTags(record, tagsEnd, derivesTags);
        }
    }

    /** Returns the record's bits of the series CF. */
    private int encodeMate(BamFields record, int distance) {
        if (distance == LAST_MATE) {
            return 0;
        } else if (distance != DETACHED) {
            series.writeInteger(DataSeries.NF_RecordsToNextFragment, distance);
            return CramRead.HAS_LATER_MATE;
        }
        int flags = record.getFlags();
        // A reader takes MATE_IS_REVERSE to mean that the read is paired.
        boolean isMateReverse =
                (flags & SamFlags.MATE_REVERSE) != 0 && (flags & SamFlags.PAIRED) != 0;
        series.writeInteger(
                DataSeries.MF_MateBitFlags,
                (isMateReverse ? CramRead.MATE_IS_REVERSE : 0)
                        | ((flags & SamFlags.MATE_UNMAPPED) == 0 ? 0 : CramRead.MATE_IS_UNMAPPED));
        series.writeInteger(
                DataSeries.NS_NextFragmentReferenceSequenceID, record.getMateContigIndex());
        series.writeInteger(DataSeries.NP_NextFragmentAlignmentStart, record.getMateStart() + 1);
        series.writeInteger(DataSeries.TS_InsertSize, record.getTemplateLength());
        return CramRead.IS_DETACHED;
    }

    private void encodeTags(BamFields record, int tagsEnd, boolean derivesTags) {
        byte[] bytes = record.bytes;
        int readGroupIndex = -1;
        String mismatches = derivesTags ? mismatchTags.finishMismatches().toString() : "";
        for (int start = record.getTagsOffset(), end; start < tagsEnd; start = end) {
            end = record.findTagEnd(start);
            if (hasKey(bytes, start, "RGZ") && readGroupIndex < 0) {
                readGroupIndex =
                        readGroupIndexesById.getOrDefault(decodeValue(bytes, start, end), -1);
                continue;
            }
            boolean isDerived =
                    derivesTags
                            && (hasKey(bytes, start, "MDZ")
                                    ? decodeValue(bytes, start, end).equals(mismatches)
                                    : hasKey(bytes, start, "NM") && isEditDistance(record, start));
            if (!isDerived) {
                series.writeTag(bytes, start, end);
            }
        }
        series.finishTags();
        series.writeInteger(DataSeries.RG_ReadGroup, readGroupIndex);
    }

    private boolean isEditDistance(BamFields record, int tagOffset) {
        return "cCsSiI".indexOf(record.bytes[tagOffset + 2]) >= 0
                && record.readIntegerTag(tagOffset) == mismatchTags.getEditDistance();
    }

    private static boolean hasKey(byte[] bytes, int offset, String key) {
        int index = 0;
        while (index < key.length() && bytes[offset + index] == key.charAt(index)) {
            index++;
        }
        return index == key.length();
    }

    private static String decodeValue(byte[] bytes, int start, int end) {
        return new String(bytes, start + 3, end - start - 4, UTF_8);
    }

    /**
     * Returns the offset of the last tag if that is the CIGAR, and otherwise the record's length.
     */
    private static int findLongCigar(BamFields record) {
        for (int start = record.getTagsOffset();
                record.getOperationCount() == 2 && start < record.bytes.length;
                start = record.findTagEnd(start)) {
            if (hasKey(record.bytes, start, "CGBI")
                    && record.getInteger(start + "CGBI".length()) > MAX_OPERATION_COUNT
                    && record.findTagEnd(start) == record.bytes.length) {
                return start;
            }
        }
        return record.bytes.length;
    }

    private static int[] readOperations(BamFields record, int longCigarOffset) {
        boolean isLong = longCigarOffset < record.bytes.length;
        int start =
                isLong
                        ? longCigarOffset + "CGBI".length() + Integer.BYTES
                        : record.getCigarOffset();
        int[] operations =
                new int
                        [isLong
                                ? record.getInteger(start - Integer.BYTES)
                                : record.getOperationCount()];
        for (int index = 0; index < operations.length; index++) {
            operations[index] = record.getInteger(start + Integer.BYTES * index);
        }
        return operations;
    }

    private static byte[] createUnknownBases(int[] operations) {
        int baseCount =
                Arrays.stream(operations)
                        .map(
                                operation ->
                                        BamFields.measureOperation(
                                                operation, BamFields.READ_OPERATIONS))
                        .reduce(0, Math::addExact);
        return "N".repeat(baseCount).getBytes(US_ASCII);
    }

    /** Returns for each record the number of records before its mate, if that follows. */
    private int[] linkMates(List<BamFields> records) {
        int[] distances = new int[records.size()];
        Map<String, Integer> indexesByName = HashMap.newHashMap(records.size());
        for (int index = 0; index < distances.length; index++) {
            BamFields record = records.get(index);
            String name =
                    new String(
                            record.bytes, BamFields.FIXED_BYTES, record.getNameLength(), US_ASCII);
            Integer mateIndex = indexesByName.put(name, index);
            distances[index] = DETACHED;
            if (mateIndex != null
                    && distances[mateIndex] == DETACHED
                    && isDerivable(records.get(mateIndex), record)) {
                distances[mateIndex] = index - mateIndex - 1;
                distances[index] = LAST_MATE;
            }
        }
        return distances;
    }

    /**
     * Returns whether a reader derives the mate columns of both records. At equal positions,
     * versions of htslib differ in the sign of the template's length. It also shortens a template
     * that passes its contig's end.
     */
    private boolean isDerivable(BamFields first, BamFields second) {
        long end = Math.max(first.computeEnd(), second.computeEnd());
        return first.getContigIndex() == second.getContigIndex()
                && first.getStart() < second.getStart()
                && describesMate(first, second)
                && describesMate(second, first)
                && end <= contigs.get(first.getContigIndex()).length()
                && first.getTemplateLength() == end - first.getStart()
                && second.getTemplateLength() == -first.getTemplateLength();
    }

    private static boolean describesMate(BamFields record, BamFields mate) {
        int mateBits = SamFlags.PAIRED | SamFlags.MATE_UNMAPPED | SamFlags.MATE_REVERSE;
        return mate.isMapped()
                && (record.getFlags() & mateBits) == SamFlags.deriveMateFlags(mate.getFlags())
                && record.getMateContigIndex() == mate.getContigIndex()
                && record.getMateStart() == mate.getStart();
    }
}
