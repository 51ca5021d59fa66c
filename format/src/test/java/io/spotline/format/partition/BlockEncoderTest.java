package io.spotline.format.partition;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.Bytes;
import io.spotline.format.column.ColumnEncoder;
import io.spotline.format.column.Schema;
import java.util.Arrays;
import java.util.Random;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class BlockEncoderTest {
    private static final int MARGIN_BYTES = Bytes.PADDING_BYTES;

    private final Random random = new Random(1);
    private BlockEncoder encoder = new BlockEncoder(Compression.ADAPTIVE, null);

    @Property(tries = 2000)
    void restoresPackedRowsOfAnyLengthAndMask(
            @ForAll long seed,
            @ForAll @IntRange(min = 8, max = BitPacking.MAX_ROW_BYTES) int rowBytes,
            @ForAll @IntRange(min = 1, max = 300) int rowCount,
            @ForAll @IntRange(max = 10) int varyingTenths) {
        byte[] rows = generateRows(new Random(seed), rowBytes, rowCount, varyingTenths);
        byte[] packed = new byte[rows.length + 4 * BitPacking.MAX_ROW_BYTES];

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
        encoder = new BlockEncoder(Compression.PACKED, null);
        encodeBlock(generateRows(random, 17, 600, 3));
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.BIT_PACKED);

        encodeBlock(generateRows(random, 17, 600, 7));
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.NONE);
    }

    @Test
    void followsChangesOfTheRecords() {
        for (int round = 0; round < 2; round++) {
            encodeBlocks(() -> generateRows(random, 25, 40, 10));
            assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.NONE);

            encodeBlocks(() -> generateRows(random, 25, 40 + random.nextInt(9), 5));
            assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.BIT_PACKED);

            encodeBlocks(() -> generateSymbols(1001));
            assertThat(encodeBlock(generateSymbols(8001))).isLessThan(8001 / 2);
            assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.ZSTD);
        }
    }

    @Test
    void storesSmallBlocksAsColumns() {
        encoder = new BlockEncoder(Compression.ADAPTIVE, new Schema.Fixed(Long.BYTES));

        assertThat(encodeBlock(generateRows(random, 8, 12, 2))).isLessThan(8 * 12 / 2);
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.COLUMNS);
    }

    @Test
    void compressesBlocksThatColumnsRefuse() {
        encoder = new BlockEncoder(Compression.ADAPTIVE, new Schema.Fixed(Long.BYTES));
        encodeBlock(new byte[8000]);
        assertThat(encoder.getLastEncoding()).isEqualTo(BlockEncoding.COLUMNS);

        for (int length : new int[] {8001, ColumnEncoder.MAX_BLOCK_BYTES + Long.BYTES}) {
            assertThat(encodeBlock(new byte[length])).isLessThan(length / 2);
            assertThat(encoder.getLastEncoding()).isNotEqualTo(BlockEncoding.COLUMNS);
        }
    }

    /** Encodes more blocks than the longest interval between probes has. */
    private void encodeBlocks(Supplier<byte[]> generateBlock) {
        for (int index = 0; index < 1300; index++) {
            encodeBlock(generateBlock.get());
        }
    }

    private byte[] generateSymbols(int length) {
        byte[] symbols = new byte[length];
        for (int index = 0; index < length; index++) {
            symbols[index] = (byte) (1 << random.nextInt(8));
        }
        return symbols;
    }

    /** Checks that the block decodes to {@code raw}, and returns its stored length. */
    private int encodeBlock(byte[] raw) {
        byte[] buffer = new byte[raw.length + 2 * MARGIN_BYTES];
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
        byte[] padded = Arrays.copyOf(stored, stored.length + Bytes.PADDING_BYTES);

        int length =
                BlockDecoder.getDecoder()
                        .decodePayload(
                                encoding, padded, stored.length, actual, MARGIN_BYTES, raw.length);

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
