package io.spotline.format.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.MalformedRecordException;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class GzipDecoderTest {
    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("spotline.seedCount", 60));
    }

    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void resumesAtAnyOffsetOfAnyLevelAndMember(int seed) throws IOException {
        Random random = new Random(seed);
        byte[] content = generateContent(random, 1 << (seed % 21));
        byte[] file = TestCompression.compressRandomly(Compression.GZIP, content, random);

        assertThat(inflateInSteps(file, 1 + file.length / (1 + random.nextInt(100)), random))
                .isEqualTo(content);
    }

    /** The decoder that finds the error has seen only the last few bytes. */
    @ParameterizedTest(name = "seed={0}")
    @MethodSource("listSeeds")
    void rejectsTruncationsAndBitFlipsAsZlibDoes(int seed) throws IOException {
        Random random = new Random(seed);
        byte[] content = generateContent(random, 3000);
        byte[] file = TestCompression.compressGzip(content, seed % 10);

        for (int count = 0; count < 20; count++) {
            byte[] truncated =
                    Arrays.copyOf(
                            file,
                            file.length - 1 - random.nextInt(count < 5 ? 12 : file.length - 1));
            assertThatThrownBy(() -> inflateInSteps(truncated, 500, random))
                    .isInstanceOf(MalformedRecordException.class)
                    .hasMessage("corrupt gzip member at byte offset 0: the file is truncated");

            byte[] flipped = file.clone();
            int index = 10 + random.nextInt(count < 10 ? 60 : file.length - 10);
            flipped[index] = (byte) (flipped[index] ^ (1 << random.nextInt(Byte.SIZE)));
            if (isAcceptedByZlib(flipped)) {
                assertThat(inflateInSteps(flipped, 500, random)).isEqualTo(content);
            } else {
                assertThatThrownBy(() -> inflateInSteps(flipped, 500, random))
                        .isInstanceOf(MalformedRecordException.class);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "07, invalid block type",
        "0101000000, invalid stored block length",
        "030200, invalid distance",
        "1b03, invalid literal or length code",
        "fdff03, too many length or distance symbols",
        "05009204, invalid Huffman code lengths"
    })
    void namesTheDefectOfAStream(String stream, String expectedCause) {
        byte[] file = HexFormat.of().parseHex("1f8b0800000000000003" + stream + "00".repeat(16));

        assertThatThrownBy(() -> inflateInSteps(file, 1000, new Random(1)))
                .isInstanceOf(MalformedRecordException.class)
                .hasMessageEndingWith(expectedCause);
    }

    private static boolean isAcceptedByZlib(byte[] file) {
        try (GZIPInputStream input = new GZIPInputStream(new ByteArrayInputStream(file))) {
            input.readAllBytes();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** Gives each step to a new decoder, which has only the saved state of the one before it. */
    private static byte[] inflateInSteps(byte[] file, int maxStepBytes, Random random)
            throws IOException {
        InputSplit object = InputSplit.newBuilder().setObjectLength(file.length).build();
        TrackingOpener opener = new TrackingOpener(new SequentialFiles(random, file)::openSource);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        DecoderState state = DecoderState.getDefaultInstance();
        for (long stopOffset = 0; ; ) {
            stopOffset += 1 + random.nextInt(maxStepBytes);
            StoredInput stored = new StoredInput(object, opener, state.getBitOffset() / Byte.SIZE);
            try (GzipDecoder decoder = new GzipDecoder(stored, state)) {
                while (!decoder.hasReached(stopOffset)) {
                    if (!decoder.decodeChunk(stopOffset)) {
                        return content.toByteArray();
                    }
                    int start = decoder.getChunkStart();
                    content.write(decoder.getBuffer(), start, decoder.getChunkEnd() - start);
                }
                state = decoder.saveState();
            }
        }
    }

    /** Skewed bytes give long codes, and the copies have every length and distance. */
    private static byte[] generateContent(Random random, int byteCount) {
        byte[] bytes = new byte[byteCount];
        int literalPercentage = 50 + random.nextInt(51);
        for (int index = 0; index < byteCount; ) {
            if (index == 0 || random.nextInt(100) < literalPercentage) {
                bytes[index++] =
                        (byte)
                                (8 * Long.numberOfTrailingZeros(random.nextLong())
                                        + random.nextInt(8));
                continue;
            }
            int distance = 1 + random.nextInt(Math.min(index, 1 << random.nextInt(16)));
            int end = Math.min(byteCount, index + 3 + random.nextInt(1 << random.nextInt(10)));
            for (; index < end; index++) {
                bytes[index] = bytes[index - distance];
            }
        }
        return bytes;
    }
}
