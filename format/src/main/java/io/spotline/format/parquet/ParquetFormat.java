package io.spotline.format.parquet;

import io.spotline.api.FileEncoder;
import io.spotline.api.OutputFormat;
import io.spotline.format.codec.ByteReader;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.codec.DataType;
import io.spotline.format.sink.HashingOutput;
import io.spotline.format.sink.PartWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** Parquet files of one record type, as part files and as the format of a {@code FileSink}. */
public final class ParquetFormat<T> implements OutputFormat<T> {
    private final Class<T> type;
    private final Field root;

    /** Throws {@link IllegalArgumentException} unless Parquet can represent {@code type}. */
    public ParquetFormat(Class<T> type) {
        this.type = type;
        root = Field.createRoot(type);
    }

    /** Returns a text for the job's fingerprint. */
    public String describeSchema() {
        return DataType.analyzeType(type).describeType() + root.describeDecimals();
    }

    @Override
    public String getExtension() {
        return ".parquet";
    }

    @Override
    public FileEncoder<T> createEncoder(String key, List<String> headers) {
        return new ParquetEncoder();
    }

    public PartWriter<T> openPartWriter(Path outputFile) throws IOException {
        return new ParquetPartWriter(new HashingOutput(outputFile));
    }

    private final class ParquetPartWriter implements PartWriter<T> {
        private final HashingOutput file;
        private final RowGroupWriter rowGroups;
        private long recordCount;

        ParquetPartWriter(HashingOutput file) throws IOException {
            this.file = file;
            rowGroups = new RowGroupWriter(root, file);
            file.write(Footers.encodeMagic());
        }

        @Override
        public void writeRecord(T record) throws IOException {
            rowGroups.writeRecord(record);
            recordCount++;
        }

        @Override
        public Summary finishFile() throws IOException {
            file.write(
                    Footers.encodeFooter(
                            root,
                            List.of(new FileEncoder.Section(0, rowGroups.finishRowGroups()))));
            close();
            return file.createSummary(recordCount);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    /** Records reach their section in the engine's own encoding. */
    private final class ParquetEncoder implements FileEncoder<T> {
        private final Codec<T> codec = Codecs.getCodec(type);
        private final ByteWriter writer = new ByteWriter();

        @Override
        public byte[] encodeRecord(T record) {
            writer.setPosition(0);
            codec.encode(writer, record);
            return Arrays.copyOf(writer.getBuffer(), writer.getPosition());
        }

        @Override
        public SectionWriter openSection(SectionOutput output) {
            RowGroupWriter rowGroups = new RowGroupWriter(root, output);
            ByteReader reader = new ByteReader();
            return new SectionWriter() {
                @Override
                public void writeRecord(byte[] record) throws IOException {
                    reader.setSource(Arrays.copyOf(record, record.length + Bytes.PADDING_BYTES), 0);
                    rowGroups.writeRecord(codec.decode(reader));
                }

                @Override
                public byte[] finishSection() throws IOException {
                    return rowGroups.finishRowGroups();
                }
            };
        }

        @Override
        public byte[] encodeHeader(int partIndex) {
            return Footers.encodeMagic();
        }

        @Override
        public byte[] encodeTrailer(List<Section> sections) {
            try {
                return Footers.encodeFooter(root, sections);
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
    }
}
