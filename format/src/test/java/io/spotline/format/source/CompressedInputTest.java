package io.spotline.format.source;

import static io.spotline.format.source.TestCompression.BGZF_END_BLOCK;
import static io.spotline.format.source.TestCompression.compressBgzf;
import static io.spotline.format.source.TestCompression.compressGzip;
import static io.spotline.format.source.TestCompression.concatenate;
import static io.spotline.format.source.TestCompression.createBlock;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.spotline.api.MalformedRecordException;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedInputTest {
    private static final TextFormat FORMAT = new TextFormat();

    @ParameterizedTest
    @ValueSource(longs = {0, 64 << 20})
    void readsEveryGzipMember(long memoryBudgetBytes) throws IOException {
        String large = generateText(50_000);
        byte[] bytes =
                concatenate(
                        compressGzip(large.getBytes(UTF_8)),
                        compressGzip(new byte[0]),
                        compressGzip("a\n".repeat(2_000_000).getBytes(UTF_8)),
                        compressGzip("last".getBytes(UTF_8)));

        List<String> lines = new InMemoryObject(bytes, memoryBudgetBytes).readRecords(FORMAT);

        assertThat(String.join("\n", lines).equals(large + "a\n".repeat(2_000_000) + "last"))
                .isTrue();
    }

    @Test
    void streamsMemberWithAllOptionalHeaderFields() throws IOException {
        byte[] member = compressGzip("a\n".repeat(1_000_000).getBytes(UTF_8));
        byte[] header =
                HexFormat.of()
                        .parseHex("1f8b081e0000000000ff" + "02000102" + "6100" + "6200" + "0000");
        byte[] bytes = concatenate(header, Arrays.copyOfRange(member, 10, member.length));

        assertThat(new InMemoryObject(bytes, 0).readRecords(FORMAT).size()).isEqualTo(1_000_000);
    }

    @Test
    void readsEveryZstdFrame() throws IOException {
        byte[] bytes =
                concatenate(
                        Zstd.compress("a\nb".getBytes(UTF_8)), Zstd.compress("c".getBytes(UTF_8)));

        assertThat(new InMemoryObject(bytes).readRecords(FORMAT)).containsExactly("a", "bc");
    }

    @Property(tries = 60)
    void readsEachBgzfLineOnceAtEverySplitSize(
            @ForAll @IntRange(min = 1, max = 70) int blockBytes,
            @ForAll @IntRange(min = 1, max = 200) int splitBytes)
            throws IOException {
        String text = generateText(12);
        // The join of two files has an empty block, and ordinary members belong to the block
        // before.
        byte[] bytes =
                concatenate(
                        compressBgzf(text.getBytes(UTF_8), blockBytes),
                        compressGzip(text.getBytes(UTF_8)),
                        compressBgzf(text.getBytes(UTF_8), blockBytes));

        assertThat(new InMemoryObject(bytes).readRecords(FORMAT, splitBytes))
                .isEqualTo(text.repeat(3).lines().toList());
    }

    @Test
    void refusesToSplitAtBgzfHeaderInsideBlock() throws IOException {
        byte[] nested = compressBgzf("a\nb\n".getBytes(UTF_8), 100);
        byte[] bytes = concatenate(createBlock(nested, Deflater.NO_COMPRESSION), BGZF_END_BLOCK);
        InMemoryObject object = new InMemoryObject(bytes);
        InputSplit split =
                InputSplit.newBuilder()
                        .setObjectLength(bytes.length)
                        .setEndOffset(5)
                        .setBgzf(true)
                        .build();

        try (InputStream content =
                new ObjectSplit(split, null, new TrackingOpener(object::openSource), 0)
                        .openContent()) {
            assertThatThrownBy(content::readAllBytes)
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageContaining("looks like a BGZF header");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "BGZF", "ZSTD"})
    void rejectsEveryTruncation(Compression compression) throws IOException {
        byte[] bytes = compress(compression, generateText(20));

        for (int length = 4; length < bytes.length; length++) {
            InMemoryObject object = new InMemoryObject(Arrays.copyOf(bytes, length));
            assertThatThrownBy(() -> object.readRecords(FORMAT), "length=%d", length)
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessageStartingWith(InMemoryObject.URI)
                    .hasMessageContaining("truncated");
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GZIP", "BGZF", "ZSTD"})
    void neverReturnsOtherLinesAfterBitFlip(Compression compression) throws IOException {
        String text = generateText(10);
        byte[] bytes = compress(compression, text);

        for (int bitIndex = 0; bitIndex < 8 * bytes.length; bitIndex++) {
            byte[] corrupt = bytes.clone();
            corrupt[bitIndex / 8] ^= (byte) (1 << (bitIndex % 8));
            try {
                assertThat(new InMemoryObject(corrupt).readRecords(FORMAT))
                        .as("bitIndex=%d", bitIndex)
                        .isEqualTo(text.lines().toList());
            } catch (MalformedRecordException exception) {
                assertThat(exception).hasMessageStartingWith(InMemoryObject.URI);
            }
        }
    }

    @Test
    void rejectsDataAfterLastMember() throws IOException {
        byte[] bytes = concatenate(compress(Compression.GZIP, "a\n"), "garbage".getBytes(UTF_8));

        assertThatThrownBy(() -> new InMemoryObject(bytes).readRecords(FORMAT))
                .hasMessageContaining("not a gzip header");
    }

    @ParameterizedTest
    @EnumSource
    void reportsStorageFailureAsIoException(Compression compression) throws IOException {
        byte[] bytes = compress(compression, generateText(200));
        IOException failure = new IOException("connection reset");
        InputStream failingStream =
                new InputStream() {
                    @Override
                    public int read() throws IOException {
                        throw failure;
                    }

                    @Override
                    public int read(byte[] target, int offset, int length) throws IOException {
                        throw failure;
                    }
                };

        assertThatThrownBy(() -> serveHalf(bytes, failingStream).readRecords(FORMAT))
                .isSameAs(failure);
        assertThatThrownBy(
                        () -> serveHalf(bytes, InputStream.nullInputStream()).readRecords(FORMAT))
                .isInstanceOf(EOFException.class);
    }

    private static InMemoryObject serveHalf(byte[] bytes, InputStream rest) {
        return new InMemoryObject(bytes) {
            @Override
            public InputStream openSource(InputSplit split, long offset) {
                return new SequenceInputStream(
                        new ByteArrayInputStream(bytes, 0, bytes.length / 2), rest);
            }
        };
    }

    private static String generateText(int lineCount) {
        Random random = new Random(1);
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < lineCount; index++) {
            text.append(Long.toString(random.nextLong() >>> random.nextInt(64), 36)).append('\n');
        }
        return text.toString();
    }

    private static byte[] compress(Compression compression, String text) throws IOException {
        byte[] bytes = text.getBytes(UTF_8);
        try (ZstdCompressCtx context = new ZstdCompressCtx().setChecksum(true)) {
            return switch (compression) {
                case NONE -> bytes;
                case GZIP -> compressGzip(bytes);
                case BGZF -> compressBgzf(bytes, 50);
                case ZSTD -> context.compress(bytes);
            };
        }
    }
}
