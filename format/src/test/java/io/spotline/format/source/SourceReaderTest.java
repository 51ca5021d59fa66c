package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.ZstdOutputStream;
import io.spotline.api.CsvOptions;
import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.TsvOptions;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Scanner;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SourceReaderTest {
    private record Score(String name, Double score, float weight) {}

    private interface ContentParser {
        String parseContent(InputStream content) throws IOException;
    }

    private record CustomFormat(ContentParser parser) implements InputFormat<String> {
        @Override
        public Class<String> getRecordType() {
            return String.class;
        }

        @Override
        public boolean isSplittable() {
            return false;
        }

        @Override
        public void readRecords(FileSplit split, Emitter<String> output) throws IOException {
            try (InputStream content = split.openContent()) {
                output.emit(parser.parseContent(content));
            }
        }
    }

    @Test
    void reportsIoExceptionOfFormatAsMalformedFile() {
        CustomFormat format = new CustomFormat(content -> new DataInputStream(content).readUTF());

        assertThatThrownBy(() -> new InMemoryObject("abc").readRecords(format))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageStartingWith(InMemoryObject.URI)
                .hasMessageContaining("EOFException");
    }

    @Test
    void reportsStorageFailureThatFormatSwallows() {
        InMemoryObject object =
                new InMemoryObject(new byte[200]) {
                    @Override
                    public InputStream openSource(InputSplit split, long offset) {
                        return new ByteArrayInputStream("a".repeat(100).getBytes(UTF_8));
                    }
                };
        CustomFormat format = new CustomFormat(content -> new Scanner(content, UTF_8).nextLine());

        assertThatThrownBy(() -> object.readRecords(format))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("ended at offset 100");
    }

    @Test
    void namesLineOfLatin1Csv() {
        String text = "name,score,weight\n" + "a,1,1\n".repeat(5_000) + "Müller,1,1\n";
        InMemoryObject object = new InMemoryObject(text.getBytes(ISO_8859_1));

        assertThatThrownBy(
                        () -> object.readRecords(new CsvFormat<>(Score.class, CsvOptions.DEFAULT)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageStartingWith(InMemoryObject.URI + ": line 5002: invalid UTF-8");
    }

    @ParameterizedTest
    @CsvSource({
        "504b0304, zip",
        "425a6839314159265359, bzip2",
        "fd377a585a00, xz",
        "04224d18, LZ4",
        "377abcaf, 7z",
        "42414d01, BAM",
        "4352414d03, CRAM",
        "4243460202, BCF",
        "5041523115, Parquet"
    })
    void namesBinaryFormatInEverySplit(String signature, String expectedName) {
        byte[] bytes = HexFormat.of().parseHex(signature + "ff0a".repeat(100));
        InMemoryObject object = new InMemoryObject(bytes);
        InputSplit laterSplit =
                InputSplit.newBuilder()
                        .setObjectLength(bytes.length)
                        .setStartOffset(100)
                        .setEndOffset(bytes.length)
                        .build();

        for (InputFormat<?> format :
                List.of(new TextFormat(), new CsvFormat<>(Score.class, CsvOptions.DEFAULT))) {
            assertThatThrownBy(() -> object.readRecords(format))
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageContaining(expectedName);
        }
        assertThatThrownBy(
                        () ->
                                SourceReader.readSplit(
                                        laterSplit, null, new TextFormat(), object, null, _ -> {}))
                .hasMessageContaining(expectedName);
    }

    @ParameterizedTest
    @ValueSource(strings = {"PAR1\t1", "BZh9", "PK", "CRAM", "BAM file"})
    void readsTextThatResemblesSignature(String line) throws IOException {
        assertThat(new InMemoryObject(line + "\n").readRecords(new TextFormat()))
                .containsExactly(line);
    }

    @Test
    void passesArchiveToBinaryFormat() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ZipOutputStream archive = new ZipOutputStream(bytes)) {
            archive.putNextEntry(new ZipEntry("a"));
        }
        CustomFormat format =
                new CustomFormat(content -> new ZipInputStream(content).getNextEntry().getName());

        assertThat(new InMemoryObject(bytes.toByteArray()).readRecords(format))
                .containsExactly("a");
    }

    @Test
    void readsZstdWithLongWindowUpToLimit() throws IOException {
        ByteArrayOutputStream output = new ByteArrayOutputStream();
        try (OutputStream content = new ZstdOutputStream(output)) {
            content.write("a\n".getBytes(UTF_8));
        }
        byte[] frame = output.toByteArray();
        // The window descriptor holds log2(window size) - 10 in its upper five bits.
        frame[5] = (byte) ((28 - 10) << 3);
        assertThat(new InMemoryObject(frame).readRecords(new TextFormat())).containsExactly("a");

        frame[5] = (byte) ((31 - 10) << 3);
        assertThatThrownBy(() -> new InMemoryObject(frame).readRecords(new TextFormat()))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageContaining("--long=30");
    }

    @ParameterizedTest
    @CsvSource({
        "inf, Infinity",
        "Inf, Infinity",
        "-INF, -Infinity",
        "+infinity, Infinity",
        "nan, NaN",
        "-nan, NaN",
        "NAN, NaN"
    })
    void parsesNonFiniteNumbers(String text, double expected) throws IOException {
        assertThat(
                        new InMemoryObject("a\t" + text + "\t" + text)
                                .readRecords(new TsvFormat<>(Score.class, TsvOptions.DEFAULT)))
                .containsExactly(new Score("a", expected, (float) expected));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\n", "\uFEFF", "\r\n \r\n"})
    void readsNoRowsFromEmptyTable(String text) throws IOException {
        InMemoryObject object = new InMemoryObject(text);

        assertThat(object.readRecords(new CsvFormat<>(Score.class, CsvOptions.DEFAULT))).isEmpty();
        assertThat(
                        object.readRecords(
                                TsvFormat.createHeaderFormat(Score.class, TsvOptions.DEFAULT), 2))
                .isEmpty();
    }
}
