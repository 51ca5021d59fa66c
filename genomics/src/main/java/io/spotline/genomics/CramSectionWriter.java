package io.spotline.genomics;

import htsjdk.samtools.cram.io.CramIntArray;
import htsjdk.samtools.cram.io.ITF8;
import htsjdk.samtools.cram.io.LTF8;
import htsjdk.samtools.cram.ref.ReferenceContext;
import htsjdk.samtools.cram.structure.AlignmentContext;
import htsjdk.samtools.cram.structure.ContainerHeader;
import htsjdk.samtools.cram.structure.block.Block;
import io.spotline.api.FileEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes sorted BAM records as CRAM containers of one slice each. Its summary is their index. The
 * containers count the records from the start of the section, like those that {@code samtools cat}
 * joins.
 */
final class CramSectionWriter implements FileEncoder.SectionWriter {
    private static final int MAX_RECORD_COUNT = 10_000;
    private static final int MAX_RECORD_BYTES = 8 << 20;
    // A smaller slice continues with the next contig.
    private static final int MIN_RECORD_COUNT = 1000;
    private static final int MD5_BYTES = 16;
    private static final int NO_EMBEDDED_REFERENCE = -1;

    private final CramFileHeader header;
    private final FastaReader fasta;
    private final FileEncoder.SectionOutput output;
    private final CramSeriesWriter series = new CramSeriesWriter();
    private final CramSliceEncoder encoder;
    private final List<BamFields> records = new ArrayList<>();
    private final BinaryBuffer summary = new BinaryBuffer();
    private long recordBytes;
    private long writtenRecordCount;

    CramSectionWriter(
            CramFileHeader header,
            List<Contig> contigs,
            FastaReader fasta,
            FileEncoder.SectionOutput output) {
        this.header = header;
        this.fasta = fasta;
        this.output = output;
        encoder = new CramSliceEncoder(header, contigs, fasta, series);
    }

    @Override
    public void writeRecord(byte[] bytes) throws IOException {
        BamFields record = new BamFields(bytes);
        if (records.size() == MAX_RECORD_COUNT
                || recordBytes >= MAX_RECORD_BYTES
                || (records.size() >= MIN_RECORD_COUNT
                        && records.getFirst().getContigIndex() != record.getContigIndex())) {
            writeContainer();
        }
        records.add(record);
        recordBytes += bytes.length;
    }

    @Override
    public byte[] finishSection() throws IOException {
        if (!records.isEmpty()) {
            writeContainer();
        }
        return summary.copyBytes();
    }

    private void writeContainer() throws IOException {
        List<AlignmentContext> spans = computeSpans();
        // A slice of unplaced reads cannot give them positions.
        boolean hasOneContig =
                spans.size() == 1
                        && (records.getFirst().getContigIndex() >= 0
                                ? records.getFirst().getStart() >= 0
                                : records.getLast().getStart() < 0);
        AlignmentContext span =
                hasOneContig ? spans.getFirst() : AlignmentContext.MULTIPLE_REFERENCE_CONTEXT;
        encoder.encodeRecords(records, hasOneContig);

        ByteArrayOutputStream content = new ByteArrayOutputStream();
        series.createHeader(hasOneContig).write(header.version(), content);
        int sliceOffset = content.size();
        List<Block> blocks = series.finishBlocks();
        Block.createRawSliceHeaderBlock(encodeSliceHeader(span, blocks))
                .write(header.version(), content);
        Block.createRawCoreDataBlock(new byte[0]).write(header.version(), content);
        blocks.forEach(block -> block.write(header.version(), content));

        for (AlignmentContext contigSpan : spans) {
            new CramIndex.Entry(
                            contigSpan.getReferenceContext().getReferenceContextID(),
                            contigSpan.getAlignmentStart(),
                            contigSpan.getAlignmentSpan(),
                            output.getPosition(),
                            sliceOffset,
                            content.size() - sliceOffset)
                    .writeSummary(summary);
        }
        // htsjdk would wrap an exception of the store.
        ByteArrayOutputStream containerHeader = new ByteArrayOutputStream();
        new ContainerHeader(
                        span,
                        /* blockCount= */ blocks.size() + 3,
                        content.size(),
                        records.size(),
                        writtenRecordCount,
                        records.stream().mapToLong(BamFields::getBaseCount).sum(),
                        List.of(sliceOffset),
                        /* checksum= */ 0)
                .write(header.version(), containerHeader);
        containerHeader.writeTo(output);
        content.writeTo(output);
        writtenRecordCount += records.size();
        records.clear();
        recordBytes = 0;
    }

    /** Returns the positions that the records cover on each of their contigs. */
    private List<AlignmentContext> computeSpans() {
        List<AlignmentContext> spans = new ArrayList<>();
        for (int index = 0; index < records.size(); ) {
            int contigIndex = records.get(index).getContigIndex();
            int start = Math.max(0, records.get(index).getStart());
            long end = start + 1L;
            for (;
                    index < records.size() && records.get(index).getContigIndex() == contigIndex;
                    index++) {
                end = Math.max(end, records.get(index).computeEnd());
            }
            spans.add(
                    contigIndex < 0
                            ? AlignmentContext.UNMAPPED_UNPLACED_CONTEXT
                            : new AlignmentContext(
                                    new ReferenceContext(contigIndex),
                                    start + 1,
                                    Math.toIntExact(end - start)));
        }
        return spans;
    }

    private byte[] encodeSliceHeader(AlignmentContext span, List<Block> blocks) throws IOException {
        int contigIndex = span.getReferenceContext().getReferenceContextID();
        ByteArrayOutputStream fields = new ByteArrayOutputStream();
        ITF8.writeUnsignedITF8(contigIndex, fields);
        ITF8.writeUnsignedITF8(span.getAlignmentStart(), fields);
        ITF8.writeUnsignedITF8(span.getAlignmentSpan(), fields);
        ITF8.writeUnsignedITF8(records.size(), fields);
        LTF8.writeUnsignedLTF8(writtenRecordCount, fields);
        ITF8.writeUnsignedITF8(blocks.size() + 1, fields);
        CramIntArray.write(blocks.stream().map(Block::getContentId).toList(), fields);
        ITF8.writeUnsignedITF8(NO_EMBEDDED_REFERENCE, fields);
        long start = span.getAlignmentStart() - 1L;
        fields.writeBytes(
                contigIndex < 0
                        ? new byte[MD5_BYTES]
                        : fasta.openSequence(header.contigLines().get(contigIndex))
                                .computeMd5(start, start + span.getAlignmentSpan()));
        return fields.toByteArray();
    }
}
