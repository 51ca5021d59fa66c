package io.spotline.genomics;

import htsjdk.samtools.cram.compression.ExternalCompressor;
import htsjdk.samtools.cram.compression.TrialCompressor;
import htsjdk.samtools.cram.encoding.ByteArrayLenEncoding;
import htsjdk.samtools.cram.encoding.core.CanonicalHuffmanIntegerEncoding;
import htsjdk.samtools.cram.encoding.external.ByteArrayStopEncoding;
import htsjdk.samtools.cram.encoding.external.ExternalByteArrayEncoding;
import htsjdk.samtools.cram.encoding.external.ExternalIntegerEncoding;
import htsjdk.samtools.cram.io.CRAMByteWriter;
import htsjdk.samtools.cram.io.ITF8;
import htsjdk.samtools.cram.structure.CRAMEncodingStrategy;
import htsjdk.samtools.cram.structure.CompressionHeader;
import htsjdk.samtools.cram.structure.CompressionHeaderEncodingMap;
import htsjdk.samtools.cram.structure.CompressorCache;
import htsjdk.samtools.cram.structure.CompressorDescriptor;
import htsjdk.samtools.cram.structure.DataSeries;
import htsjdk.samtools.cram.structure.EncodingDescriptor;
import htsjdk.samtools.cram.structure.SubstitutionMatrix;
import htsjdk.samtools.cram.structure.block.Block;
import htsjdk.samtools.cram.structure.block.BlockCompressionMethod;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Collects the data series and tags of one slice after another, each in its own block. A block's
 * codec depends only on the slices so far.
 */
@SuppressWarnings("EnumOrdinal") // Indexes an array for each value of each record.
final class CramSeriesWriter {
    /** The codes of the other four bases, in alphabetical order with N last. */
    static final SubstitutionMatrix SUBSTITUTIONS =
            new SubstitutionMatrix(new byte[] {0x1B, 0x1B, 0x1B, 0x1B, 0x1B});

    // Ends the arrays of the series, as CompressionHeaderEncodingMap declares, and text tags.
    private static final byte STOP_BYTE = '\t';
    // rANS has a table of frequencies, which a smaller block cannot repay.
    private static final int MIN_RANS_BYTES = 256;

    private final CompressorCache codecs = CramGzipCompressor.createCodecs();
    private final Map<Integer, ExternalCompressor> compressorsById = new HashMap<>();
    private final CRAMByteWriter[] seriesBuffers = new CRAMByteWriter[DataSeries.values().length];
    private final Map<Integer, CRAMByteWriter> buffersByTag = new HashMap<>();
    private final Map<List<Integer>, Integer> indexesByTagList = new LinkedHashMap<>();
    private final List<Integer> tagList = new ArrayList<>();

    CramSeriesWriter() {
        Arrays.setAll(seriesBuffers, _ -> new CRAMByteWriter());
    }

    void writeInteger(DataSeries series, int value) {
        ITF8.writeUnsignedITF8(value, seriesBuffers[series.ordinal()]);
    }

    void writeByte(DataSeries series, int value) {
        seriesBuffers[series.ordinal()].write(value);
    }

    /** Writes {@code count} values of a series of single bytes. */
    void writeBytes(DataSeries series, byte[] bytes, int offset, int count) {
        seriesBuffers[series.ordinal()].write(bytes, offset, count);
    }

    void writeArray(DataSeries series, byte[] bytes, int offset, int length) {
        writeBytes(series, bytes, offset, length);
        writeByte(series, STOP_BYTE);
    }

    /** Adds the BAM tag in {@code [start, end)} of {@code bytes} to the current record. */
    void writeTag(byte[] bytes, int start, int end) {
        byte type = bytes[start + 2];
        int key = (bytes[start] & 0xFF) << 16 | (bytes[start + 1] & 0xFF) << 8 | type;
        int length = end - start - 3;
        CRAMByteWriter buffer = buffersByTag.computeIfAbsent(key, _ -> new CRAMByteWriter());
        if (type == 'B') {
            ITF8.writeUnsignedITF8(length, buffer);
        }
        buffer.write(bytes, start + 3, length);
        if (type == 'Z' || type == 'H') {
            buffer.write(STOP_BYTE);
        }
        tagList.add(key);
    }

    /** Ends the tags of the current record. */
    void finishTags() {
        Integer index = indexesByTagList.get(tagList);
        if (index == null) {
            index = indexesByTagList.size();
            indexesByTagList.put(List.copyOf(tagList), index);
        }
        writeInteger(DataSeries.TL_TagIdList, index);
        tagList.clear();
    }

    /** Describes the current slice. */
    CompressionHeader createHeader(boolean hasPositionDeltas) {
        // The codecs of the strategy stay unused.
        CRAMEncodingStrategy strategy = new CRAMEncodingStrategy();
        EnumMap<DataSeries, CompressorDescriptor> methods = strategy.getCompressorMap();
        methods.replaceAll((_, _) -> new CompressorDescriptor(BlockCompressionMethod.RAW));
        CompressionHeader header =
                new CompressionHeader(
                        new CompressionHeaderEncodingMap(strategy.setCompressorMap(methods)),
                        hasPositionDeltas,
                        /* isPreserveReadNames= */ true,
                        /* isReferenceRequired= */ true);
        header.setSubstitutionMatrix(SUBSTITUTIONS);
        header.setTagIdDictionary(
                indexesByTagList.keySet().stream()
                        .map(
                                keys ->
                                        keys.stream()
                                                .map(CramSeriesWriter::unpackKey)
                                                .toArray(byte[][]::new))
                        .toArray(byte[][][]::new));
        buffersByTag.keySet().forEach(key -> header.getTagEncodingMap().put(key, describeTag(key)));
        return header;
    }

    /** Returns the blocks of the current slice, and starts the next one. */
    List<Block> finishBlocks() {
        SortedMap<Integer, CRAMByteWriter> buffersById = new TreeMap<>(buffersByTag);
        for (DataSeries series : DataSeries.values()) {
            buffersById.put(series.getExternalBlockContentId(), seriesBuffers[series.ordinal()]);
        }
        List<Block> blocks = new ArrayList<>();
        buffersById.forEach(
                (id, buffer) -> {
                    if (buffer.size() > 0) {
                        blocks.add(compressBlock(id, buffer.toByteArray()));
                    }
                    buffer.reset();
                });
        buffersByTag.clear();
        indexesByTagList.clear();
        return blocks;
    }

    private Block compressBlock(int id, byte[] content) {
        ExternalCompressor compressor =
                content.length < MIN_RANS_BYTES
                        ? new CramGzipCompressor()
                        : compressorsById.computeIfAbsent(id, this::createCompressor);
        byte[] compressed = compressor.compress(content, null);
        return compressed.length < content.length
                ? Block.createExternalBlock(compressor.getMethod(), id, compressed, content.length)
                : Block.createExternalBlock(
                        BlockCompressionMethod.RAW, id, content, content.length);
    }

    private ExternalCompressor createCompressor(int id) {
        List<ExternalCompressor> candidates = new ArrayList<>();
        for (int order = 0; order <= 1; order++) {
            candidates.add(codecs.getCompressorForMethod(BlockCompressionMethod.RANS, order));
        }
        if (id != DataSeries.QS_QualityScore.getExternalBlockContentId()) {
            candidates.add(new CramGzipCompressor());
        }
        return new TrialCompressor(candidates);
    }

    private static byte[] unpackKey(int key) {
        return new byte[] {(byte) (key >> 16), (byte) (key >> 8), (byte) key};
    }

    private static EncodingDescriptor describeTag(int key) {
        byte type = (byte) key;
        if (type == 'Z' || type == 'H') {
            return new ByteArrayStopEncoding(STOP_BYTE, key).toEncodingDescriptor();
        }
        // A Huffman code of one symbol takes no bits.
        return new ByteArrayLenEncoding(
                        type == 'B'
                                ? new ExternalIntegerEncoding(key)
                                : new CanonicalHuffmanIntegerEncoding(
                                        new int[] {BamFields.measureValue(type)}, new int[] {0}),
                        new ExternalByteArrayEncoding(key))
                .toEncodingDescriptor();
    }
}
