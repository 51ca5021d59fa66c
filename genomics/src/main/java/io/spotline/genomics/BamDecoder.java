package io.spotline.genomics;

import htsjdk.samtools.BAMRecordCodec;
import htsjdk.samtools.SAMException;
import htsjdk.samtools.SAMFileHeader;
import htsjdk.samtools.SAMRecord;
import htsjdk.samtools.SAMSequenceRecord;
import htsjdk.samtools.TextTagCodec;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.util.List;

/** Converts binary alignments to their SAM values, with htsjdk. */
final class BamDecoder {
    private static final int QUALITY_OFFSET = 33;

    private final BAMRecordCodec codec;
    private final TextTagCodec tagCodec = new TextTagCodec();
    private final StringBuilder tags = new StringBuilder();

    BamDecoder(List<String> contigs) {
        SAMFileHeader header = new SAMFileHeader();
        try {
            contigs.forEach(name -> header.addSequence(new SAMSequenceRecord(name, 0)));
        } catch (SAMException | IllegalArgumentException exception) {
            throw new MalformedRecordException("invalid BAM header: " + exception.getMessage());
        }
        this.codec = new BAMRecordCodec(header);
    }

    /** Throws an unchecked exception of htsjdk's for a corrupt record. */
    @SuppressWarnings("ByteBufferBackingArray") // BamScanner's slices are backed by an array.
    SamRecord decodeRecord(ByteBuffer bytes) {
        codec.setInputStream(
                new ByteArrayInputStream(bytes.array(), bytes.arrayOffset(), bytes.limit()));
        SAMRecord record = codec.decode();
        // For more than 65,535 operations, this moves the CIGAR out of the CG tag.
        String cigar = record.getCigarString();
        byte[] qualities = record.getBaseQualities();
        for (int index = 0; index < qualities.length; index++) {
            qualities[index] = (byte) (qualities[index] + QUALITY_OFFSET);
        }
        boolean isMateOnSameContig =
                record.getReferenceIndex() >= 0
                        && record.getReferenceIndex().equals(record.getMateReferenceIndex());
        return new SamRecord(
                record.getReadName(),
                record.getFlags(),
                record.getReferenceName(),
                record.getAlignmentStart(),
                record.getMappingQuality(),
                cigar,
                isMateOnSameContig ? "=" : record.getMateReferenceName(),
                record.getMateAlignmentStart(),
                record.getInferredInsertSize(),
                replaceEmpty(record.getReadBases()),
                replaceEmpty(qualities),
                formatTags(record));
    }

    private String formatTags(SAMRecord record) {
        tags.setLength(0);
        for (SAMRecord.SAMTagAndValue tag : record.getAttributes()) {
            if (tag.value.getClass().isArray()) {
                // Only the library's formatter of whole lines knows an array's signedness.
                return record.getSAMString().replace("\n", "").split("\t", 12)[11];
            }
            tags.append(tags.isEmpty() ? "" : "\t").append(tagCodec.encode(tag.tag, tag.value));
        }
        return tags.toString();
    }

    private static byte[] replaceEmpty(byte[] values) {
        return values.length == 0 ? new byte[] {'*'} : values;
    }
}
