package io.spotline.format.parquet;

import com.github.luben.zstd.Zstd;
import io.spotline.api.FileEncoder;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageWriter;
import org.apache.parquet.column.statistics.SizeStatistics;
import org.apache.parquet.column.statistics.Statistics;
import org.apache.parquet.column.statistics.geospatial.GeospatialStatistics;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** The compressed pages of one column in one row group. */
final class ColumnChunkBuffer implements PageWriter {
    private static final int MAX_BOUND_BYTES = 1 << 10;
    private static final int ZSTD_LEVEL = 1;

    private final ColumnDescriptor column;

    private final ByteArrayOutputStream dictionaryPage = new ByteArrayOutputStream();
    private final ByteArrayOutputStream dataPages = new ByteArrayOutputStream();
    private final Set<org.apache.parquet.format.Encoding> encodings =
            EnumSet.noneOf(org.apache.parquet.format.Encoding.class);
    private final Statistics<?> statistics;
    private long valueCount;
    private long uncompressedBytes;

    ColumnChunkBuffer(ColumnDescriptor column) {
        this.column = column;

        statistics = Statistics.createStats(column.getPrimitiveType());
    }

    @Override
    public void writePage(
            BytesInput content,
            int pageValueCount,
            int rowCount,
            Statistics<?> pageStatistics,
            SizeStatistics sizes,
            GeospatialStatistics geometry,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding)
            throws IOException {
        writePage(
                content,
                pageValueCount,
                rowCount,
                pageStatistics,
                repetitionEncoding,
                definitionEncoding,
                valueEncoding);
    }

    @Override
    public void writePage(
            BytesInput content,
            int pageValueCount,
            int rowCount,
            Statistics<?> pageStatistics,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding)
            throws IOException {
        PageHeader header = new PageHeader().setType(PageType.DATA_PAGE);
        header.setData_page_header(
                new DataPageHeader(
                        pageValueCount,
                        addEncoding(valueEncoding),
                        addEncoding(definitionEncoding),
                        addEncoding(repetitionEncoding)));
        appendPage(header, content, dataPages);
        statistics.mergeStatistics(pageStatistics);
        valueCount += pageValueCount;
    }

    @Deprecated
    @Override
    public void writePage(
            BytesInput content,
            int pageValueCount,
            Statistics<?> pageStatistics,
            Encoding repetitionEncoding,
            Encoding definitionEncoding,
            Encoding valueEncoding) {
        throw new UnsupportedOperationException("The column writers state each page's row count");
    }

    @Override
    public void writePageV2(
            int rowCount,
            int nullCount,
            int pageValueCount,
            BytesInput repetitionLevels,
            BytesInput definitionLevels,
            Encoding valueEncoding,
            BytesInput content,
            Statistics<?> pageStatistics) {
        throw new UnsupportedOperationException("The column writers use data pages of version 1");
    }

    @Override
    public void writeDictionaryPage(DictionaryPage page) throws IOException {
        PageHeader header = new PageHeader().setType(PageType.DICTIONARY_PAGE);
        header.setDictionary_page_header(
                new DictionaryPageHeader(
                        page.getDictionarySize(), addEncoding(page.getEncoding())));
        appendPage(header, page.getBytes(), dictionaryPage);
    }

    @Override
    public long getMemSize() {
        return dataPages.size();
    }

    @Override
    public long allocatedSize() {
        return getMemSize();
    }

    @Override
    public String memUsageString(String prefix) {
        return prefix + getMemSize();
    }

    /** Writes the pages, and returns their description with offsets relative to the section. */
    ColumnChunk writeChunk(FileEncoder.SectionOutput output, boolean hasNan) throws IOException {
        long offset = output.getPosition();
        dictionaryPage.writeTo(output);
        dataPages.writeTo(output);
        String typeName = column.getPrimitiveType().getPrimitiveTypeName().name();
        ColumnMetaData metadata =
                new ColumnMetaData(
                        typeName.equals("BINARY") ? Type.BYTE_ARRAY : Type.valueOf(typeName),
                        List.copyOf(encodings),
                        List.of(column.getPath()),
                        CompressionCodec.ZSTD,
                        valueCount,
                        uncompressedBytes,
                        output.getPosition() - offset,
                        offset + dictionaryPage.size());
        if (dictionaryPage.size() > 0) {
            metadata.setDictionary_page_offset(offset);
        }
        var bounds =
                new org.apache.parquet.format.Statistics().setNull_count(statistics.getNumNulls());
        // Readers differ in how they order NaN, so some would skip rows that match.
        if (statistics.hasNonNullValue() && !hasNan && statistics.isSmallerThan(MAX_BOUND_BYTES)) {
            bounds.setMin_value(statistics.getMinBytes()).setMax_value(statistics.getMaxBytes());
        }
        return new ColumnChunk(0).setMeta_data(metadata.setStatistics(bounds));
    }

    private org.apache.parquet.format.Encoding addEncoding(Encoding encoding) {
        var converted = org.apache.parquet.format.Encoding.valueOf(encoding.name());
        encodings.add(converted);
        return converted;
    }

    private void appendPage(PageHeader header, BytesInput content, ByteArrayOutputStream pages)
            throws IOException {
        ByteArrayOutputStream plain = new ByteArrayOutputStream(Math.toIntExact(content.size()));
        content.writeAllTo(plain);
        byte[] compressed = Zstd.compress(plain.toByteArray(), ZSTD_LEVEL);
        CRC32 crc = new CRC32();
        crc.update(compressed);
        int startOffset = pages.size();
        Util.writePageHeader(
                header.setUncompressed_page_size(plain.size())
                        .setCompressed_page_size(compressed.length)
                        .setCrc((int) crc.getValue()),
                pages);
        uncompressedBytes += (long) pages.size() - startOffset + plain.size();
        pages.write(compressed);
    }
}
