package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import htsjdk.samtools.cram.common.CRAMVersion;
import htsjdk.samtools.cram.io.ITF8;
import htsjdk.samtools.cram.structure.AlignmentContext;
import htsjdk.samtools.cram.structure.CompressionHeader;
import htsjdk.samtools.cram.structure.CompressorCache;
import htsjdk.samtools.cram.structure.DataSeries;
import htsjdk.samtools.cram.structure.ReadTag;
import htsjdk.samtools.cram.structure.Slice;
import htsjdk.samtools.cram.structure.SliceBlocksReadStreams;
import htsjdk.samtools.util.Log;
import io.spotline.api.Emitter;
import io.spotline.api.LineReader;
import io.spotline.api.MalformedRecordException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Converts CRAM slices to the values that samtools prints. htsjdk parses the structures and decodes
 * the blocks; its own records would reorder tags and change their types (journal/cram.md).
 */
final class CramSliceDecoder {
    private static final int MULTIPLE_CONTIGS = -2;
    // htslib's tag cF has a bit for each of MD and NM that the original record lacked.
    private static final int ABSENT_TAGS_KEY = ReadTag.nameType3BytesToInt("cF", 'C');
    private static final int MD_BIT = 1;
    private static final int NM_BIT = 2;

    static {
        // htsjdk would warn about each container of an old file, on the standard error stream.
        Log.setGlobalLogLevel(Log.LogLevel.ERROR);
    }

    private final CramFileHeader header;
    private final String fileName;
    private final @Nullable FastaReader fasta;
    private final CompressorCache codecs = CramGzipCompressor.createCodecs();
    private final BamDecoder tagDecoder;
    private final BinaryBuffer tags = new BinaryBuffer();
    private final MismatchTags mismatchTags = new MismatchTags();
    private final BitSet verifiedContigs = new BitSet();

    /** {@code fileName} starts the names of reads that have none. */
    CramSliceDecoder(CramFileHeader header, String fileName, @Nullable FastaReader fasta) {
        this.header = header;
        this.fileName = fileName;
        this.fasta = fasta;
        tagDecoder = new BamDecoder(header.contigs());
    }

    /**
     * Throws unless the first {@code blockCount} blocks fit; htsjdk allocates any stated length.
     */
    static void checkBlockLengths(CRAMVersion version, byte[] blocks, int blockCount) {
        ByteBuffer bytes = ByteBuffer.wrap(blocks);
        for (int index = 0; index < blockCount && bytes.hasRemaining(); index++) {
            bytes.getShort(); // The method and the type.
            ITF8.readUnsignedITF8(bytes); // The id.
            int length = ITF8.readUnsignedITF8(bytes);
            ITF8.readUnsignedITF8(bytes); // The uncompressed length.
            Objects.checkFromIndexSize(bytes.position(), length, blocks.length);
            bytes.position(
                    bytes.position()
                            + length
                            + (CramScanner.hasChecksums(version) ? Integer.BYTES : 0));
        }
    }

    /** Emits the records of {@code container}, whose position in errors is {@code description}. */
    void decodeContainer(
            CramScanner.Container container, String description, Emitter<SamRecord> output)
            throws IOException {
        int expectedCount = container.header().getNumberOfRecords();
        int recordCount = 0;
        for (int index = 0;
                expectedCount > 0 && index < container.header().getLandmarks().size();
                index++) {
            List<SamRecord> records;
            try {
                records = decodeSlice(container, index);
            } catch (MalformedRecordException exception) {
                throw new MalformedRecordException(description + ": " + exception.getMessage());
            } catch (RuntimeException exception) {
                throw new MalformedRecordException(
                        description + ": invalid CRAM container: " + exception);
            }
            records.forEach(output::emit);
            recordCount += records.size();
        }
        if (recordCount != expectedCount) {
            throw new MalformedRecordException(
                    "%s: the CRAM container has %d records, expected %d"
                            .formatted(description, recordCount, expectedCount));
        }
    }

    private List<SamRecord> decodeSlice(CramScanner.Container container, int sliceIndex)
            throws IOException {
        byte[] blocks = container.blocks();
        if (sliceIndex == 0) {
            checkBlockLengths(header.version(), blocks, Integer.MAX_VALUE);
        }
        CompressionHeader encodings =
                new CompressionHeader(header.version(), new ByteArrayInputStream(blocks));
        int offset = container.header().getLandmarks().get(sliceIndex);
        Slice slice =
                new Slice(
                        header.version(),
                        encodings,
                        new ByteArrayInputStream(blocks, offset, blocks.length - offset),
                        container.offset());
        List<CramRead> reads = slice.getNumberOfRecords() == 0 ? List.of() : decodeReads(slice);
        List<SamRecord> records = new ArrayList<>(reads.size());
        for (int index = 0; index < reads.size(); index++) {
            CramRead read = reads.get(index);
            if (read.name == null) {
                read.name = fileName + ':' + (slice.getGlobalRecordCounter() + index + 1);
            }
            if (read.nextIndex >= 0 && !read.hasEarlierMate) {
                resolveMates(read, reads);
            }
            records.add(createRecord(read));
        }
        return records;
    }

    private List<CramRead> decodeReads(Slice slice) throws IOException {
        CompressionHeader encodings = slice.getCompressionHeader();
        CramSeriesReader series =
                new CramSeriesReader(
                        encodings, new SliceBlocksReadStreams(slice.getSliceBlocks(), codecs));
        CramFeatureDecoder features =
                new CramFeatureDecoder(series, encodings.getSubstitutionMatrix(), mismatchTags);
        int sliceContigIndex =
                slice.getAlignmentContext().getReferenceContext().getReferenceContextID();
        ContigBases sliceContig = null;
        int position = slice.getAlignmentContext().getAlignmentStart();
        List<CramRead> reads = new ArrayList<>();
        while (reads.size() < slice.getNumberOfRecords()) {
            CramRead read = new CramRead();
            read.flags = series.readInteger(DataSeries.BF_BitFlags);
            int cramFlags = series.readInteger(DataSeries.CF_CompressionBitFlags);
            read.contigIndex =
                    sliceContigIndex == MULTIPLE_CONTIGS
                            ? series.readInteger(DataSeries.RI_RefId)
                            : sliceContigIndex;
            int length = series.readInteger(DataSeries.RL_ReadLength);
            Objects.checkIndex(length, LineReader.MAX_LINE_BYTES);
            position =
                    series.readInteger(DataSeries.AP_AlignmentPositionOffset)
                            + (encodings.isAPDelta() ? position : 0);
            read.position = position;
            read.endPosition = position;
            int readGroupIndex = series.readInteger(DataSeries.RG_ReadGroup);
            if (encodings.isPreserveReadNames()) {
                read.name = decodeName(series);
            }
            if ((cramFlags & CramRead.IS_DETACHED) != 0) {
                decodeMate(read, series, encodings);
            } else if ((cramFlags & CramRead.HAS_LATER_MATE) != 0) {
                int distance = series.readInteger(DataSeries.NF_RecordsToNextFragment);
                read.nextIndex =
                        reads.size() + 1 + Objects.checkIndex(distance, slice.getNumberOfRecords());
            }
            int settledTags = decodeTags(series, encodings);
            boolean hasBases = (cramFlags & CramRead.LACKS_BASES) == 0;
            if ((read.flags & SamFlags.UNMAPPED) != 0) {
                read.bases = series.readBytes(DataSeries.BA_Base, length);
            } else {
                if (sliceContig == null || sliceContigIndex == MULTIPLE_CONTIGS) {
                    sliceContig = findContig(slice, read.contigIndex);
                }
                read.bases = new byte[length];
                features.decodeFeatures(read, sliceContig);
                read.mappingQuality = series.readInteger(DataSeries.MQ_MappingQualityScore);
                if (sliceContig != null && hasBases) {
                    appendMismatchTags(settledTags);
                }
            }
            if ((cramFlags & CramRead.HAS_QUALITIES) != 0) {
                read.qualities = series.readBytes(DataSeries.QS_QualityScore, length);
            }
            if (!hasBases) {
                read.bases = new byte[0];
            }
            if (readGroupIndex != -1) {
                appendTextTag("RGZ", header.readGroupIds().get(readGroupIndex));
            }
            read.tags = tagDecoder.decodeTags(tags.viewBytes());
            reads.add(read);
        }
        return reads;
    }

    private static @Nullable String decodeName(CramSeriesReader series) {
        byte[] name = series.readArray(DataSeries.RN_ReadName);
        return name.length == 0 ? null : Sequences.decodeText(name, 0, name.length, "a read name");
    }

    private static void decodeMate(
            CramRead read, CramSeriesReader series, CompressionHeader encodings) {
        int mateFlags = series.readInteger(DataSeries.MF_MateBitFlags);
        if ((mateFlags & CramRead.MATE_IS_REVERSE) != 0) {
            read.flags |= SamFlags.PAIRED | SamFlags.MATE_REVERSE;
        }
        if ((mateFlags & CramRead.MATE_IS_UNMAPPED) != 0) {
            read.flags |= SamFlags.MATE_UNMAPPED;
        }
        if (!encodings.isPreserveReadNames()) {
            read.name = decodeName(series);
        }
        int mateContigIndex = series.readInteger(DataSeries.NS_NextFragmentReferenceSequenceID);
        read.mateContigIndex = (read.flags & SamFlags.PAIRED) == 0 ? -1 : mateContigIndex;
        read.matePosition = series.readInteger(DataSeries.NP_NextFragmentAlignmentStart);
        read.templateLength = series.readInteger(DataSeries.TS_InsertSize);
    }

    /** Starts {@code tags} with the stored ones, and returns the bits of those not to derive. */
    private int decodeTags(CramSeriesReader series, CompressionHeader encodings) {
        tags.clearBuffer();
        int settledTags = 0;
        for (byte[] key :
                encodings.getTagIDDictionary()[series.readInteger(DataSeries.TL_TagIdList)]) {
            int packedKey = ReadTag.name3BytesToInt(key);
            byte[] value = series.readTag(packedKey);
            if (packedKey == ABSENT_TAGS_KEY) {
                settledTags |= value[0];
                continue;
            }
            settledTags |= key[0] == 'M' && key[1] == 'D' ? MD_BIT : 0;
            settledTags |= key[0] == 'N' && key[1] == 'M' ? NM_BIT : 0;
            tags.putBytes(key);
            tags.putBytes(value);
        }
        return settledTags;
    }

    private void appendMismatchTags(int settledTags) {
        if ((settledTags & MD_BIT) == 0) {
            appendTextTag("MDZ", mismatchTags.finishMismatches().toString());
        }
        if ((settledTags & NM_BIT) == 0) {
            tags.putByte('N');
            tags.putByte('M');
            BamTagEncoder.appendSmallestInteger(tags, mismatchTags.getEditDistance());
        }
    }

    private void appendTextTag(String key, String value) {
        tags.putBytes(key.getBytes(UTF_8));
        tags.putBytes(value.getBytes(UTF_8));
        tags.putByte(0);
    }

    /** Returns the verified reference of a mapped read, or null if the slice needs none. */
    private @Nullable ContigBases findContig(Slice slice, int contigIndex) throws IOException {
        AlignmentContext span = slice.getAlignmentContext();
        int start = Math.max(0, span.getAlignmentStart() - 1);
        if (slice.getEmbeddedReferenceBlock() != null) {
            return ContigBases.wrapBases(
                    slice.getEmbeddedReferenceBlock().getUncompressedContent(codecs), start);
        } else if (!slice.getCompressionHeader().isReferenceRequired()) {
            return null;
        }
        SamHeaderLine contigLine = header.contigLines().get(contigIndex);
        if (fasta == null) {
            throw new MalformedRecordException(
                    "the file needs the reference of \"%.300s\"; use new CramFormat(ReferenceGenome.pinFasta(pipeline, path))"
                            .formatted(contigLine.text().replace('\t', ' ')));
        }
        FastaReader.Sequence contig = fasta.openSequenceOfAnyLength(contigLine);
        byte[] expectedMd5 = slice.getReferenceMD5();
        if (span.getReferenceContext().isMultiRef()
                || Arrays.equals(expectedMd5, new byte[expectedMd5.length])) {
            // Only the header can reveal a wrong reference.
            if (!verifiedContigs.get(contigIndex)) {
                if (contigLine.findValue("M5").isEmpty()) {
                    contig.checkLength();
                    throw new MalformedRecordException(
                            "cannot verify the reference %s: neither this slice nor the header's contig %s has an MD5. If the file was written with that reference, rewrite it with samtools view -C -T REFERENCE, which adds the M5 values"
                                    .formatted(fasta.getUri(), contigLine.getValue("SN")));
                }
                contig.verifyChecksum();
            }
            verifiedContigs.set(contigIndex);
        } else {
            long end = span.getAlignmentStart() - 1L + span.getAlignmentSpan();
            if (!Arrays.equals(expectedMd5, contig.computeMd5(start, end))) {
                contig.checkLength();
                throw new MalformedRecordException(
                        "the file was written with another reference than %s: the MD5 of %s:%d-%d differs"
                                .formatted(
                                        fasta.getUri(), contigLine.getValue("SN"), start + 1, end));
            }
        }
        return contig;
    }

    /** Derives the mate columns of a template whose records, from {@code first} on, form a ring. */
    private static void resolveMates(CramRead first, List<CramRead> reads) {
        List<CramRead> template = new ArrayList<>(2);
        int start = first.position;
        int end = first.endPosition;
        int leftmostCount = 0;
        boolean hasOneContig = true;
        for (CramRead read = first; ; read = reads.get(read.nextIndex)) {
            template.add(read);
            leftmostCount =
                    read.position < start ? 1 : leftmostCount + (read.position == start ? 1 : 0);
            start = Math.min(start, read.position);
            end = Math.max(end, read.endPosition);
            hasOneContig &= read.contigIndex == first.contigIndex;
            if (read.nextIndex < 0) {
                break;
            }
        }
        for (int index = 0; index < template.size(); index++) {
            CramRead read = template.get(index);
            CramRead mate = template.get((index + 1) % template.size());
            read.hasEarlierMate = index > 0;
            read.name = read.name == null ? first.name : read.name;
            read.flags |= SamFlags.deriveMateFlags(mate.flags);
            read.mateContigIndex = mate.contigIndex;
            read.matePosition = mate.position;
            boolean isLeftmost =
                    read.position == start
                            && (leftmostCount == 1 || (read.flags & SamFlags.FIRST_SEGMENT) != 0);
            boolean hasLength =
                    hasOneContig && ((read.flags | mate.flags) & SamFlags.UNMAPPED) == 0;
            read.templateLength = hasLength ? (end - start + 1) * (isLeftmost ? 1 : -1) : 0;
        }
    }

    private SamRecord createRecord(CramRead read) {
        byte[] bases = read.bases;
        return new SamRecord(
                Objects.requireNonNull(read.name),
                read.flags,
                tagDecoder.getContig(read.contigIndex),
                read.position,
                read.mappingQuality,
                read.cigar,
                tagDecoder.getMateContig(read.contigIndex, read.mateContigIndex),
                read.matePosition,
                read.templateLength,
                bases.length == 0 ? new byte[] {'*'} : BamEncoder.normalizeBases(bases),
                BamDecoder.convertQualities(
                        bases.length == 0 || read.qualities == null ? new byte[0] : read.qualities),
                read.tags);
    }
}
