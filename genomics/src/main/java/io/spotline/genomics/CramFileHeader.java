package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.US_ASCII;

import htsjdk.samtools.cram.common.CRAMVersion;
import htsjdk.samtools.cram.structure.block.Block;
import io.spotline.api.ByteArrays;
import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.SplitInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Objects;

/**
 * The version and the SAM header of a CRAM file.
 *
 * @param dataOffset that of the first container after the header
 * @param contigLines in the order of the indexes that records have, like {@code readGroupIds}
 */
record CramFileHeader(
        CRAMVersion version,
        long dataOffset,
        List<SamHeaderLine> lines,
        List<SamHeaderLine> contigLines,
        List<String> contigs,
        List<String> readGroupIds) {
    private static final String MAGIC = "CRAM";
    private static final List<String> VERSIONS = List.of("2.1", "3.0", "3.1");

    static CramFileHeader createHeader(
            CRAMVersion version, long dataOffset, List<SamHeaderLine> lines) {
        List<SamHeaderLine> contigLines =
                lines.stream().filter(line -> line.hasType("SQ")).toList();
        return new CramFileHeader(
                version,
                dataOffset,
                lines,
                contigLines,
                contigLines.stream().map(line -> line.getValue("SN")).toList(),
                lines.stream()
                        .filter(line -> line.hasType("RG"))
                        .map(line -> line.getValue("ID"))
                        .toList());
    }

    static CramFileHeader readHeader(FileSplit file) throws IOException {
        try (SplitInputStream content = file.openContent()) {
            byte[] definition = content.readNBytes(CramScanner.DEFINITION_BYTES);
            if (definition.length < CramScanner.DEFINITION_BYTES
                    || !new String(definition, US_ASCII).startsWith(MAGIC)) {
                throw new MalformedRecordException(
                        "not a CRAM file; use BamFormat for BAM, and SamFormat for SAM");
            }
            CRAMVersion version = new CRAMVersion(definition[4], definition[5]);
            if (!VERSIONS.contains(version.toString())) {
                throw new MalformedRecordException(
                        "the file has CRAM version %s, expected one of %s"
                                .formatted(version, VERSIONS));
            }
            CramScanner.Container container =
                    Objects.requireNonNull(
                            new CramScanner(content, definition.length, version).readContainer());
            return createHeader(
                    version, container.endOffset(), decodeLines(version, container.blocks()));
        }
    }

    private static List<SamHeaderLine> decodeLines(CRAMVersion version, byte[] blocks) {
        byte[] bytes;
        int end;
        try {
            CramSliceDecoder.checkBlockLengths(version, blocks, 1);
            bytes =
                    Block.read(version, new ByteArrayInputStream(blocks))
                            .getUncompressedContent(CramGzipCompressor.createCodecs());
            int textBytes = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).getInt();
            Objects.checkFromIndexSize(Integer.BYTES, textBytes, bytes.length);
            end = ByteArrays.findByte(bytes, Integer.BYTES, Integer.BYTES + textBytes, (byte) 0);
        } catch (RuntimeException exception) {
            throw new MalformedRecordException("invalid CRAM header: " + exception);
        }
        return Sequences.decodeText(bytes, Integer.BYTES, end, "the header")
                .lines()
                .filter(line -> !line.isBlank())
                .map(line -> new SamHeaderLine(line.stripTrailing()))
                .toList();
    }

    ReferenceSequences getReferences() {
        ReferenceSequences references = new ReferenceSequences();
        contigLines.forEach(line -> references.addContig(line.getValue("SN"), line.getValue("LN")));
        return references;
    }
}
