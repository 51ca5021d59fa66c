package io.spotline.format.parquet.read;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.apache.parquet.format.CompressionCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PageDecompressorTest {
    @ParameterizedTest
    @ValueSource(strings = {"000000080000000980", "80"})
    void readsLz4WithAndWithoutHadoopFrames(String prefix) throws IOException {
        byte[] expected = "ACGTTGCA".getBytes(UTF_8);
        byte[] stored = HexFormat.of().parseHex(prefix + HexFormat.of().formatHex(expected));
        byte[] content = new byte[expected.length];

        PageDecompressor.decompressPage(
                CompressionCodec.LZ4, ByteBuffer.wrap(stored), ByteBuffer.wrap(content));

        assertThat(content).isEqualTo(expected);
    }
}
