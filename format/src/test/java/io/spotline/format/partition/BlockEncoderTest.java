package io.spotline.format.partition;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
    private static final int MARGIN_BYTES = 11;

    private final Random random = new Random(1);
    private BlockEncoder encoder = new BlockEncoder(Compression.ADAPTIVE);

    @Property(tries = 2000)
    void restoresPackedRowsOfAnyLengthAndMask(
            @ForAll long seed,
            @ForAll @IntRange(min = 8, max = BitPacking.MAX_ROW_BYTES) int rowBytes,
            @ForAll @IntRange(min = 1, max = 300) int rowCount,
            @ForAll @IntRange(max = 10) int varyingTenths) {
        byte[] rows = generateRows(new Random(seed), rowBytes, rowCount, varyingTenths);
        byte[] packed = new byte[BlockEncoding.computeMaxEncodedLength(rows.length)];

        int length = BitPacking.packRows(rows, 0, rows.length, rowBytes, packed);

        assertDecodesTo(BlockEncoding.BIT_PACKED, Arrays.copyOf(packed, length), rows);
    }

    @Test
    void packsRowsWithConstantBits() {
        assertThat(encodeBlock(generateRows(random, 17, 600, 5))).isLessThan(17 * 600 * 6 / 10);
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.BIT_PACKED);
    }

    @Test
    void packedCompressionUsesOnlyBitPackingThatSavesHalf() {
        encoder = new BlockEncoder(Compression.PACKED);
        encodeBlock(generateRows(random, 17, 600, 3));
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.BIT_PACKED);

        encodeBlock(generateRows(random, 17, 600, 7));
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.NONE);
    }

    @Test
    void followsChangesOfTheRecords() {
        for (int round = 0; round < 3; round++) {
            for (int index = 0; index < 70; index++) {
                encodeBlock(generateRows(random, 25, 300, 10));
                assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.NONE);
            }
            for (int index = 0; index < 70; index++) {
                encodeBlock(generateRows(random, 25, 300 + index, 5));
            }
            assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.BIT_PACKED);

            byte[] symbols = new byte[8001];
            for (int index = 0; index < symbols.length; index++) {
                symbols[index] = (byte) (1 << random.nextInt(8));
            }
            assertThat(encodeBlock(symbols)).isLessThan(symbols.length / 2);
            assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.ZSTD);
        }
    }

    /** Checks that the block decodes to {@code raw}, and returns its stored length. */
    private int encodeBlock(byte[] raw) {
        byte[] buffer = new byte[MARGIN_BYTES + raw.length];
        System.arraycopy(raw, 0, buffer, MARGIN_BYTES, raw.length);
        int length = encoder.encodePayload(buffer, MARGIN_BYTES, raw.length);
        byte[] stored = Arrays.copyOfRange(buffer, MARGIN_BYTES, MARGIN_BYTES + length);
        assertDecodesTo(encoder.getLastEncoding(), stored, raw);
        return length;
    }

    /** Also checks that decoding writes nothing outside its range of the target. */
    private static void assertDecodesTo(BlockEncoding encoding, byte[] stored, byte[] raw) {
        byte[] expected = new byte[raw.length + 2 * MARGIN_BYTES];
        Arrays.fill(expected, (byte) 0x5a);
        byte[] actual = expected.clone();
        System.arraycopy(raw, 0, expected, MARGIN_BYTES, raw.length);
        byte[] padded = Arrays.copyOf(stored, stored.length + BlockEncoding.SOURCE_PADDING_BYTES);

        int length = encoding.decode(padded, stored.length, actual, MARGIN_BYTES, raw.length);

        assertThat(length).isEqualTo(raw.length);
        assertThat(actual).isEqualTo(expected);
    }

    /** Returns rows in which about {@code varyingTenths} tenths of the bit positions are random. */
    private static byte[] generateRows(
            Random random, int rowBytes, int rowCount, int varyingTenths) {
        byte[] constants = new byte[rowBytes];
        random.nextBytes(constants);
        byte[] masks = new byte[rowBytes];
        for (int bit = 0; bit < 8 * rowBytes; bit++) {
            masks[bit / 8] |= (byte) (random.nextInt(10) < varyingTenths ? 1 << (bit % 8) : 0);
        }
        byte[] rows = new byte[rowBytes * rowCount];
        random.nextBytes(rows);
        for (int index = 0; index < rows.length; index++) {
            rows[index] =
                    (byte) ((rows[index] & masks[index % rowBytes]) ^ constants[index % rowBytes]);
        }
        return rows;
    }
}
