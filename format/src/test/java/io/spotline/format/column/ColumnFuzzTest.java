package io.spotline.format.column;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.Bytes;
import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class ColumnFuzzTest {
    private static final int MARGIN_BYTES = 40;

    // Blocks of all schemas share it, as on a task's thread.
    private final ColumnDecoder decoder = new ColumnDecoder();

    @Property(shrinking = ShrinkingMode.OFF)
    void restoresRowsThatDifferFromTheProbedOnes(@ForAll long seed) {
        Random random = new Random(seed);
        RandomRows generator = new RandomRows(random);
        Schema schema = generator.generateSchema();
        ColumnEncoder encoder = new ColumnEncoder(schema, random.nextBoolean());

        assertThat(SchemaCodec.decodeSchema(SchemaCodec.encodeSchema(schema))).isEqualTo(schema);
        for (int blockIndex = 0; blockIndex < 6; blockIndex++) {
            byte[] rows =
                    generator.generateRows(schema, 1 + random.nextInt(1 << random.nextInt(9)));
            byte[] stored = encodeRows(encoder, rows, blockIndex % 3 == 0);

            assertThat(stored).isNotEmpty();
            assertDecodesTo(stored, rows);
            if (random.nextBoolean()) {
                generator.changeDistributions();
            }
        }
    }

    @Property(shrinking = ShrinkingMode.OFF)
    void refusesOrRestoresRowsThatDoNotMatchTheSchema(@ForAll long seed) {
        Random random = new Random(seed);
        RandomRows generator = new RandomRows(random);
        Schema schema = generator.generateSchema();
        ColumnEncoder encoder = new ColumnEncoder(schema, true);
        byte[] rows = generator.generateRows(schema, 1 + random.nextInt(40));

        for (int round = 0; round < 10; round++) {
            byte[] otherRows =
                    round == 0
                            ? generator.generateRows(generator.generateSchema(), 5)
                            : damageBytes(rows, random);
            generator.changeDistributions();
            byte[] stored = encodeRows(encoder, otherRows, random.nextBoolean());
            if (stored.length > 0) {
                assertDecodesTo(stored, otherRows);
            }
        }
        assertDecodesTo(encodeRows(encoder, rows, false), rows);
    }

    @Property(shrinking = ShrinkingMode.OFF)
    void damagedColumnsAffectNeitherOtherBytesNorLaterBlocks(@ForAll long seed) {
        Random random = new Random(seed);
        RandomRows generator = new RandomRows(random);
        Schema schema = generator.generateSchema();
        byte[] rows = generator.generateRows(schema, 1 + random.nextInt(100));
        byte[] stored = encodeRows(new ColumnEncoder(schema, true), rows, true);

        for (int round = 0; round < 30; round++) {
            byte[] target = addMargins(new byte[rows.length]);
            try {
                decoder.decodeRows(
                        addPadding(damageBytes(stored, random)), target, MARGIN_BYTES, rows.length);
            } catch (RuntimeException _) {
                // The block's checksum detects damage; the decoder only has to stay in bounds.
            }
            Arrays.fill(target, MARGIN_BYTES, MARGIN_BYTES + rows.length, (byte) 0);
            assertThat(Arrays.mismatch(target, addMargins(new byte[rows.length]))).isEqualTo(-1);
        }
        assertDecodesTo(stored, rows);
    }

    /** Returns no bytes if the encoder refuses the rows. */
    private static byte[] encodeRows(ColumnEncoder encoder, byte[] rows, boolean isProbe) {
        byte[] buffer = addMargins(rows);
        if (isProbe) {
            encoder.probeRows(buffer, MARGIN_BYTES, rows.length, 4000);
        }
        boolean isEncoded = encoder.encodeRows(buffer, MARGIN_BYTES, rows.length);
        assertThat(Arrays.mismatch(buffer, addMargins(rows))).isEqualTo(-1);
        return Arrays.copyOf(encoder.getEncodedBytes(), isEncoded ? encoder.getEncodedLength() : 0);
    }

    private void assertDecodesTo(byte[] stored, byte[] rows) {
        byte[] target = addMargins(rows);
        Arrays.fill(target, MARGIN_BYTES, MARGIN_BYTES + rows.length, (byte) -1);
        decoder.decodeRows(addPadding(stored), target, MARGIN_BYTES, rows.length);
        assertThat(Arrays.mismatch(target, addMargins(rows))).isEqualTo(-1);
    }

    private static byte[] damageBytes(byte[] bytes, Random random) {
        byte[] damaged = bytes.clone();
        for (int count = 1 + random.nextInt(3); count > 0; count--) {
            // Headers are at the start.
            int index = random.nextInt(Math.min(damaged.length, 8 << random.nextInt(12)));
            damaged[index] ^=
                    (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
        }
        return random.nextInt(8) == 0
                ? Arrays.copyOf(damaged, 1 + random.nextInt(damaged.length))
                : damaged;
    }

    private static byte[] addPadding(byte[] bytes) {
        return Arrays.copyOf(bytes, bytes.length + Bytes.PADDING_BYTES);
    }

    private static byte[] addMargins(byte[] bytes) {
        byte[] buffer = new byte[bytes.length + 2 * MARGIN_BYTES];
        Arrays.fill(buffer, (byte) 0x5b);
        System.arraycopy(bytes, 0, buffer, MARGIN_BYTES, bytes.length);
        return buffer;
    }
}
