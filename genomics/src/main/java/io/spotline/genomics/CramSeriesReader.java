package io.spotline.genomics;

import htsjdk.samtools.cram.encoding.CRAMCodec;
import htsjdk.samtools.cram.encoding.EncodingFactory;
import htsjdk.samtools.cram.structure.CompressionHeader;
import htsjdk.samtools.cram.structure.DataSeries;
import htsjdk.samtools.cram.structure.DataSeriesType;
import htsjdk.samtools.cram.structure.EncodingDescriptor;
import htsjdk.samtools.cram.structure.EncodingID;
import htsjdk.samtools.cram.structure.SliceBlocksReadStreams;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the values of one slice's data series and tags, in any of their encodings. */
@SuppressWarnings("EnumOrdinal") // Indexes an array for each value of each record.
final class CramSeriesReader {
    private final CompressionHeader header;
    private final SliceBlocksReadStreams streams;
    // Created at their first use, because writers declare encodings for series without data.
    private final @Nullable CRAMCodec<?>[] codecs = new CRAMCodec<?>[DataSeries.values().length];
    private final @Nullable CRAMCodec<?>[] bulkCodecs = new CRAMCodec<?>[codecs.length];
    private final Map<Integer, CRAMCodec<?>> codecsByTag = new HashMap<>();

    CramSeriesReader(CompressionHeader header, SliceBlocksReadStreams streams) {
        this.header = header;
        this.streams = streams;
    }

    int readInteger(DataSeries series) {
        return (Integer) getCodec(codecs, series, series.getType()).read();
    }

    byte readByte(DataSeries series) {
        return (Byte) getCodec(codecs, series, series.getType()).read();
    }

    byte[] readArray(DataSeries series) {
        return (byte[]) getCodec(codecs, series, series.getType()).read();
    }

    /** Reads {@code count} values of a series of single bytes. */
    byte[] readBytes(DataSeries series, int count) {
        if (count > 0
                && (bulkCodecs[series.ordinal()] != null
                        || getEncoding(series).getEncodingID() == EncodingID.EXTERNAL)) {
            return (byte[]) getCodec(bulkCodecs, series, DataSeriesType.BYTE_ARRAY).read(count);
        }
        byte[] bytes = new byte[count];
        for (int index = 0; index < count; index++) {
            bytes[index] = readByte(series);
        }
        return bytes;
    }

    /** Returns the BAM encoding of a tag's value; {@code key} has the tag's name and type. */
    byte[] readTag(int key) {
        CRAMCodec<?> codec = codecsByTag.get(key);
        if (codec == null) {
            codec =
                    createCodec(
                            DataSeriesType.BYTE_ARRAY,
                            requireEncoding(header.getTagEncodingMap().get(key), "a tag"));
            codecsByTag.put(key, codec);
        }
        return (byte[]) codec.read();
    }

    private CRAMCodec<?> getCodec(
            @Nullable CRAMCodec<?>[] cache, DataSeries series, DataSeriesType type) {
        CRAMCodec<?> codec = cache[series.ordinal()];
        if (codec == null) {
            codec = createCodec(type, getEncoding(series));
            cache[series.ordinal()] = codec;
        }
        return codec;
    }

    private CRAMCodec<?> createCodec(DataSeriesType type, EncodingDescriptor encoding) {
        return EncodingFactory.createCRAMEncoding(type, encoding).buildReadCodec(streams);
    }

    private EncodingDescriptor getEncoding(DataSeries series) {
        return requireEncoding(
                header.getEncodingMap().getEncodingDescriptorForDataSeries(series),
                series.getCanonicalName());
    }

    private static EncodingDescriptor requireEncoding(
            @Nullable EncodingDescriptor encoding, String description) {
        if (encoding == null) {
            throw new IllegalArgumentException("the container has no encoding for " + description);
        }
        return encoding;
    }
}
