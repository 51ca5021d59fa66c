package io.spotline.format.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class MemberInflaterTest {
    private static final int HEADER_BYTES = 10;
    private static final int FOLLOWING_BYTES = 20;

    enum Library {
        ZLIB,
        ISAL;

        MemberInflater createInflater() {
            assumeTrue(this == ZLIB || IsalInflater.isAvailable(), "libisal2 is not installed");
            return this == ZLIB ? new ZlibInflater() : new IsalInflater();
        }
    }

    @ParameterizedTest
    @EnumSource
    void stopsAfterTheTrailerAtAnyBufferSize(Library library) throws Exception {
        for (int seed = 0; seed < 2000; seed++) {
            Random random = new Random(seed);
            byte[] content = new byte[random.nextInt(seed % 50 == 0 ? 400_000 : 3000)];
            int symbolCount = 1 << random.nextInt(9);
            for (int index = 0; index < content.length; index++) {
                content[index] = (byte) random.nextInt(symbolCount);
            }
            byte[] body = compressBody(content, random.nextInt(10));
            int inputBytes = 1 + random.nextInt(1 << random.nextInt(18));
            int outputBytes = 1 + random.nextInt(1 << random.nextInt(18));

            assertThat(
                            Arrays.mismatch(
                                    inflateBody(library, body, inputBytes, outputBytes), content))
                    .as("seed=%d", seed)
                    .isEqualTo(-1);
        }
    }

    @ParameterizedTest
    @EnumSource
    void rejectsEveryCorruptTrailerByte(Library library) throws IOException {
        library.createInflater().close();
        for (int distance = 1; distance <= 8; distance++) {
            byte[] body = compressBody(new byte[1000], 6);
            body[body.length - distance] ^= 1;

            assertThatThrownBy(() -> inflateBody(library, body, 3, 100))
                    .isInstanceOf(DataFormatException.class)
                    .hasMessage(MemberInflater.CHECKSUM_MESSAGE);
        }
    }

    private static byte[] compressBody(byte[] content, int level) throws IOException {
        ByteArrayOutputStream member = new ByteArrayOutputStream();
        try (GZIPOutputStream output =
                new GZIPOutputStream(member) {
                    {
                        def.setLevel(level);
                    }
                }) {
            output.write(content);
        }
        return Arrays.copyOfRange(member.toByteArray(), HEADER_BYTES, member.size());
    }

    private static byte[] inflateBody(Library library, byte[] body, int inputBytes, int outputBytes)
            throws DataFormatException {
        ByteBuffer input = ByteBuffer.allocateDirect(body.length + FOLLOWING_BYTES).put(0, body);
        ByteBuffer output = ByteBuffer.allocateDirect(outputBytes);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (MemberInflater inflater = library.createInflater()) {
            for (boolean hasEnded = false; !hasEnded; ) {
                int startPosition = input.position();
                input.limit(Math.min(input.capacity(), startPosition + inputBytes));
                hasEnded = inflater.inflateBytes(input, output.clear());
                byte[] bytes = new byte[output.position()];
                output.get(0, bytes);
                content.writeBytes(bytes);
                assertThat(hasEnded || bytes.length > 0 || input.position() > startPosition)
                        .isTrue();
            }
        }
        assertThat(input.position()).isEqualTo(body.length);
        return content.toByteArray();
    }
}
