package io.spotline.format.column;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Bytes;
import io.spotline.format.codec.Codecs;
import io.spotline.genomics.FastqRecord;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each test compares the stored bits per row with the information in its random rows. */
class ColumnSizeTest {
    private static final int ROW_COUNT = 500;

    private final Random random = new Random(1);

    private record Empty() {}

    private record AllTypes(
            boolean flag,
            byte small,
            short medium,
            char letter,
            int number,
            long large,
            float single,
            double real,
            @Nullable Long optional,
            String text,
            DayOfWeek day,
            BigDecimal decimal,
            LocalDate date,
            Instant instant,
            Empty empty,
            List<@Nullable List<String>> lists,
            boolean[] flags,
            char[] letters,
            int[] numbers,
            float[] singles,
            double[] reals) {}

    private record Interval(long tile, long start, long end) {}

    private record Sale(int day, String mode, @Nullable Long discount) {}

    @Test
    void schemaMatchesTheCodecOfEveryType() {
        List<BigDecimal> decimals =
                List.of(
                        new BigDecimal("1.5"),
                        new BigDecimal("123456789012.5"),
                        new BigDecimal("1234567890123456789012.5"));

        double bits =
                measureRowBits(
                        AllTypes.class,
                        index ->
                                new AllTypes(
                                        true,
                                        (byte) -1,
                                        (short) -2,
                                        'é',
                                        -70_000,
                                        index,
                                        1.5f,
                                        -2.5,
                                        index % 2 == 0 ? null : 7L,
                                        "größe",
                                        DayOfWeek.FRIDAY,
                                        decimals.get(index % 3),
                                        LocalDate.of(2020, 2, 29),
                                        Instant.ofEpochSecond(1, 999_999_999),
                                        new Empty(),
                                        Arrays.asList(List.of("a", "bc"), null, List.of()),
                                        new boolean[] {true, false},
                                        new char[] {'x', 'y', 'z'},
                                        new int[] {1, -300},
                                        new float[] {0.5f},
                                        new double[] {1, 2}));

        assertThat(bits).isLessThan(32);
    }

    @Test
    void storesBasesAndBinnedQualitiesInTwoBits() {
        double bits =
                measureRowBits(
                        FastqRecord.class,
                        index ->
                                new FastqRecord(
                                        ("A00917:412:HV7MKDSX5:1:1101:" + (1000 + index))
                                                .getBytes(US_ASCII),
                                        generateLetters("ACGT".repeat(100) + "N", 100),
                                        generateLetters("F:,#", 100)));

        assertThat(bits).isLessThan(2 * 2 * 100 + 30);
    }

    @Test
    void storesFourBitBasesOfAnyLengthInTwoBits() {
        double bits =
                measureRowBits(
                        long[].class,
                        index -> {
                            int length = 90 + index % 21;
                            long[] words = new long[Math.ceilDiv(length, 16)];
                            for (int base = 0; base < length; base++) {
                                words[base / 16] |= 1L << random.nextInt(4) << (base % 16 * 4);
                            }
                            return words;
                        });

        assertThat(bits).isLessThan(2 * 100 + 10);
    }

    @Test
    void compressesOtherQualitiesWithZstd() {
        assertThat(measureRowBits(byte[].class, _ -> generateLetters("#+5?AEIJ", 100)))
                .isLessThan(3 * 100 + 20);
    }

    @Test
    void predictsColumnsFromEarlierOnes() {
        double bits =
                measureRowBits(
                        Interval.class,
                        _ -> {
                            long start = random.nextLong(1L << 40);
                            return new Interval(start >> 10, start, start + random.nextInt(256));
                        });

        assertThat(bits).isLessThan(40 + 8 + 1);
    }

    @Test
    void storesSortedRareAndRepeatedValuesInFewBits() {
        List<String> modes = List.of("AIR", "RAIL", "TRUCK", "REGISTERED MAIL");

        double bits =
                measureRowBits(
                        Sale.class,
                        index ->
                                new Sale(
                                        20_000 + 3 * index + random.nextInt(2),
                                        modes.get(random.nextInt(4)),
                                        index % 2 == 0
                                                ? null
                                                : index % 100 == 1 ? random.nextLong() : 0));

        assertThat(bits).isLessThan(2 + 2 + 2.5 + 2);
    }

    @Test
    void refusesOversizedBlock() {
        int length = ColumnEncoder.MAX_BLOCK_BYTES + Long.BYTES;
        byte[] rows = new byte[length + Bytes.PADDING_BYTES];
        ColumnEncoder encoder = new ColumnEncoder(Schema.describeCodec(Long.class), true);

        assertThat(encoder.encodeRows(rows, 0, length)).isFalse();
        assertThat(encoder.encodeRows(rows, 0, ColumnEncoder.MAX_BLOCK_BYTES)).isTrue();
    }

    private byte[] generateLetters(String alphabet, int length) {
        byte[] letters = new byte[length];
        for (int index = 0; index < length; index++) {
            letters[index] = (byte) alphabet.charAt(random.nextInt(alphabet.length()));
        }
        return letters;
    }

    /** Also checks that the rows are restored. */
    private static <T> double measureRowBits(Class<T> type, IntFunction<T> createRow) {
        ByteWriter rows = new ByteWriter();
        for (int index = 0; index < ROW_COUNT; index++) {
            Codecs.getCodec(type).encode(rows, createRow.apply(index));
        }
        int length = rows.getPosition();
        ColumnEncoder encoder = new ColumnEncoder(Schema.describeCodec(type), true);
        encoder.probeRows(rows.getBuffer(), 0, length, 8 << 10);
        assertThat(encoder.encodeRows(rows.getBuffer(), 0, length)).isTrue();

        byte[] restored = new byte[length + Bytes.PADDING_BYTES];
        new ColumnDecoder().decodeRows(encoder.getEncodedBytes(), restored, 0, length);
        assertThat(Arrays.mismatch(restored, 0, length, rows.getBuffer(), 0, length)).isEqualTo(-1);
        return 8.0 * encoder.getEncodedLength() / ROW_COUNT;
    }
}
