package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import htsjdk.samtools.cram.build.CramIO;
import htsjdk.samtools.cram.common.CRAMVersion;
import htsjdk.samtools.cram.common.CramVersions;
import htsjdk.samtools.cram.structure.ContainerHeader;
import htsjdk.samtools.cram.structure.CramHeader;
import htsjdk.samtools.cram.structure.block.Block;
import htsjdk.samtools.cram.structure.block.BlockCompressionMethod;
import htsjdk.samtools.cram.structure.block.BlockContentType;
import io.spotline.api.FileEncoder;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** Encodes records as BAM for the sort, and their sections as CRAM 3.0. */
final class CramEncoder implements FileEncoder<SamRecord> {
    private static final CRAMVersion VERSION = CramVersions.CRAM_v3;

    private final SamHeader header;
    private final FastaReader fasta;
    private final BamEncoder bamEncoder;

    CramEncoder(SamHeader header, FastaReader fasta) {
        this.header = header;
        this.fasta = fasta;
        bamEncoder = new BamEncoder(header, "CRAM");
    }

    @Override
    public byte[] encodeRecord(SamRecord record) {
        boolean isUnaligned =
                record.contig().equals("*") || record.position() == 0 || record.cigar().equals("*");
        if (record.flags() > SamFlags.ALL_DEFINED
                || ((record.flags() & SamFlags.UNMAPPED) == 0 && isUnaligned)) {
            throw new MalformedRecordException(
                    "cannot write read \"%.80s\" to CRAM: flags=%d has an undefined bit, or marks a read without a contig, position or CIGAR as mapped"
                            .formatted(record.readName(), record.flags()));
        }
        return bamEncoder.encodeRecord(record);
    }

    @Override
    public long getSortKey(SamRecord record) {
        return bamEncoder.getSortKey(record);
    }

    @Override
    public SectionWriter openSection(SectionOutput output) {
        return new CramSectionWriter(
                CramFileHeader.createHeader(VERSION, 0, listLines()),
                header.getContigs(),
                fasta,
                output);
    }

    @Override
    public byte[] encodeHeader(int partIndex) {
        List<String> texts = new ArrayList<>();
        try {
            for (SamHeaderLine line : listLines()) {
                boolean isInReference =
                        line.hasType("SQ") && fasta.hasSequence(line.getValue("SN"));
                texts.add(
                        (isInReference
                                        ? line.withValue(
                                                "M5", fasta.openSequence(line).verifyChecksum())
                                        : line)
                                .text());
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        BinaryBuffer text = new BinaryBuffer();
        text.putSizedBytes(SamHeader.joinLines(texts).getBytes(UTF_8));
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        new HeaderBlock(text.copyBytes()).write(VERSION, block);
        ByteArrayOutputStream file = new ByteArrayOutputStream();
        CramIO.writeCramHeader(new CramHeader(VERSION, null), file);
        ContainerHeader.makeSAMFileHeaderContainer(block.size()).write(VERSION, file);
        file.writeBytes(block.toByteArray());
        return file.toByteArray();
    }

    @Override
    public byte[] encodeTrailer(List<Section> sections) {
        return CramIO.ZERO_F_EOF_MARKER.clone();
    }

    @Override
    public List<IndexFile> encodeIndexes(List<Section> sections) {
        return List.of(CramIndex.encodeIndex(sections));
    }

    private List<SamHeaderLine> listLines() {
        return header.markSorted().getFileLines().stream().map(SamHeaderLine::new).toList();
    }

    /** htsjdk's factory for this block uses its own gzip codec. */
    private static final class HeaderBlock extends Block {
        HeaderBlock(byte[] content) {
            super(
                    BlockCompressionMethod.GZIP,
                    BlockContentType.FILE_HEADER,
                    NO_CONTENT_ID,
                    new CramGzipCompressor().compress(content, null),
                    content.length);
        }
    }
}
