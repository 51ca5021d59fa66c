package io.spotline.format.parquet.read;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.airlift.compress.v3.snappy.SnappyJavaCompressor;
import io.airlift.compress.v3.snappy.SnappyJavaDecompressor;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The library is the oracle. */
class SnappyDecoderTest {
    private static final int OUTPUT_START = 5;

    @Test
    void decodesWhatTheLibraryEncodes() {
        Random random = new Random(1);
        for (int round = 0; round < 500; round++) {
            byte[] content = generateContent(random, 1 + random.nextInt(1 << random.nextInt(18)));
            assertThat(decodeBlock(encodeBlock(content), content.length)).isEqualTo(content);
        }
    }

    @Test
    void decodesACopyWithAnOffsetOfFourBytes() {
        assertThat(decodeBlock(HexFormat.of().parseHex("07" + "046162" + "1302000000"), 7))
                .isEqualTo("abababa".getBytes(US_ASCII));
    }

    @Test
    void acceptsNoDamageThatTheLibraryRefuses() {
        Random random = new Random(2);
        int refusalCount = 0;
        for (int round = 0; round < 5000; round++) {
            byte[] expected = generateContent(random, 100);
            byte[] block = encodeBlock(expected);
            block[random.nextInt(1, block.length)] = (byte) random.nextInt();
            Throwable refusal =
                    catchThrowable(
                            () ->
                                    new SnappyJavaDecompressor()
                                            .decompress(
                                                    block,
                                                    0,
                                                    block.length,
                                                    expected,
                                                    0,
                                                    expected.length));
            if (refusal == null) {
                assertThat(decodeBlock(block, expected.length)).isEqualTo(expected);
            } else {
                assertThat(catchThrowable(() -> decodeBlock(block, expected.length))).isNotNull();
                refusalCount++;
            }
        }
        assertThat(refusalCount).isPositive();
    }

    /** Random bytes and repetitions, of all lengths and distances. */
    private static byte[] generateContent(Random random, int length) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        for (int index = 1; index < length; index += random.nextInt(1 << random.nextInt(10))) {
            int distance = 1 + random.nextInt(Math.min(index, 1 << random.nextInt(16)));
            for (int end = Math.min(length, index + random.nextInt(1 << random.nextInt(8)));
                    index < end;
                    index++) {
                content[index] = content[index - distance];
            }
        }
        return content;
    }

    private static byte[] encodeBlock(byte[] content) {
        SnappyJavaCompressor compressor = new SnappyJavaCompressor();
        byte[] block = new byte[compressor.maxCompressedLength(content.length)];
        return Arrays.copyOf(
                block, compressor.compress(content, 0, content.length, block, 0, block.length));
    }

    private static byte[] decodeBlock(byte[] block, int length) {
        int end = OUTPUT_START + length;
        byte[] output = new byte[end + SnappyDecoder.PADDING_BYTES];
        SnappyDecoder.decodeBlock(
                Arrays.copyOf(block, block.length + SnappyDecoder.PADDING_BYTES),
                0,
                block.length,
                output,
                OUTPUT_START,
                end);
        return Arrays.copyOfRange(output, OUTPUT_START, end);
    }
}
