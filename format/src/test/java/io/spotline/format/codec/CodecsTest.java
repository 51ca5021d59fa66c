package io.spotline.format.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.api.Descending;
import java.lang.reflect.Constructor;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import javax.tools.ToolProvider;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CodecsTest {
    enum Strand {
        REVERSE,
        FORWARD {}
    }

    private record Scalars(
            boolean flag,
            byte tiny,
            short small,
            char letter,
            int count,
            long id,
            float ratio,
            double score) {}

    private record PrimitiveArrays(
            boolean[] flags,
            byte[] bytes,
            short[] shorts,
            char[] letters,
            int[] counts,
            long[] ids,
            float[] ratios,
            double[] scores) {}

    private record Empty() {}

    private record Nested(SortKey key, Empty empty, Strand strand, List<List<Integer>> rows) {}

    record SortKey(
            String name, @Descending byte[] bytes, @Descending double score, Integer count) {}

    private record Unsupported(long id, List<Map<String, String>> attributes) {}

    private record Tree(List<Tree> children) {}

    @Provide
    Arbitrary<SortKey> generateSortKeys() {
        return Combinators.combine(
                        Arbitraries.strings()
                                .withChars("\0a\u00e9\uffff")
                                .ofMaxLength(2)
                                .flatMap(text -> Arbitraries.of(text, text + "\ud83e\uddec"))
                                .injectNull(0.3),
                        Arbitraries.of((byte) 0, (byte) 1, (byte) -1)
                                .array(byte[].class)
                                .ofMaxSize(2)
                                .injectNull(0.3),
                        Arbitraries.of(Double.NaN, -0.0, 0.0, -1.5, -2.5, Double.MAX_VALUE),
                        Arbitraries.integers().injectNull(0.2))
                .as(SortKey::new);
    }

    @Property(tries = 300)
    void roundTripsPrimitivesAndArrays(@ForAll long bits, @ForAll int count, @ForAll double score) {
        Scalars scalars =
                new Scalars(
                        bits < 0,
                        (byte) bits,
                        (short) bits,
                        (char) bits,
                        count,
                        bits,
                        (float) score,
                        score);
        PrimitiveArrays arrays =
                new PrimitiveArrays(
                        new boolean[] {true, bits < 0},
                        new byte[count & 1023],
                        new short[] {(short) bits},
                        new char[] {(char) bits},
                        new int[] {count, -count},
                        new Random(bits).longs(count & 127).toArray(),
                        new float[] {(float) score},
                        new double[] {score, Double.NaN});

        assertThat(roundTripValue(Scalars.class, scalars)).isEqualTo(scalars);
        assertThat(roundTripValue(PrimitiveArrays.class, arrays))
                .usingRecursiveComparison()
                .withEqualsForType(Double::equals, Double.class)
                .isEqualTo(arrays);
        assertThat(roundTripValue(Long.class, bits)).isEqualTo(bits);
    }

    @Property(tries = 300)
    void roundTripsNestedRecordsWithNulls(
            @ForAll("generateSortKeys") SortKey key, @ForAll Strand strand, @ForAll int count) {
        Nested nested =
                new Nested(
                        key,
                        new Empty(),
                        strand,
                        Arrays.asList(null, List.of(), Arrays.asList(count, null)));

        assertThat(roundTripValue(Nested.class, nested))
                .usingRecursiveComparison()
                .withEqualsForType(Double::equals, Double.class)
                .isEqualTo(nested);
    }

    @Property(tries = 2000)
    void ordersRecordsByComponent(
            @ForAll("generateSortKeys") SortKey left, @ForAll("generateSortKeys") SortKey right) {
        Comparator<byte[]> byBytes = Comparator.nullsFirst(Arrays::compareUnsigned);
        Comparator<SortKey> expected =
                Comparator.comparing(
                                (SortKey key) -> key.name == null ? null : key.name.getBytes(UTF_8),
                                byBytes)
                        .thenComparing(SortKey::bytes, byBytes.reversed())
                        .thenComparing(SortKey::score, Comparator.reverseOrder())
                        .thenComparing(SortKey::count, Comparator.nullsFirst(Integer::compare));

        assertOrder(SortKey.class, left, right, expected);
    }

    @Property(tries = 500)
    void ordersPrimitivesByValue(@ForAll long left, @ForAll long right) {
        assertOrder(Long.class, left, right, Long::compare);
        assertOrder(Short.class, (short) left, (short) right, Short::compare);
        assertOrder(Byte.class, (byte) left, (byte) right, Byte::compare);
        assertOrder(Character.class, (char) left, (char) right, Character::compare);
        assertOrder(
                Float.class,
                Float.intBitsToFloat((int) left),
                Float.intBitsToFloat((int) right),
                Float::compare);
        assertOrder(long[].class, new long[] {left}, new long[] {right, left}, Arrays::compare);
    }

    @Test
    void namesTheUnsupportedComponent() {
        assertThatThrownBy(() -> Codecs.getCodec(Unsupported.class))
                .hasMessageContaining(
                        "Unsupported.attributes[] has the unsupported type java.util.Map");
        assertThatThrownBy(() -> Codecs.getCodec(Tree.class)).hasMessageContaining("recursive");
    }

    @Test
    void supportsRecordsUpToTheSlotLimitAndRefusesWiderOnes(@TempDir Path directory)
            throws Exception {
        String components =
                IntStream.range(0, 126).mapToObj(index -> "double c" + index).collect(joining(","));
        Path source =
                Files.writeString(
                        directory.resolve("Records.java"),
                        "record Widest(%s, int last) {} record TooWide(%s, double last) {}"
                                .formatted(components, components));
        assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
                .isZero();

        try (var loader = new URLClassLoader(new URL[] {directory.toUri().toURL()})) {
            assertRoundTripOfZeros(loader.loadClass("Widest"));
            assertThatThrownBy(() -> DataType.analyzeType(loader.loadClass("TooWide")))
                    .hasMessageContaining("the limit is 253");
        }
    }

    private static <T> void assertRoundTripOfZeros(Class<T> type) throws Exception {
        Constructor<?> constructor = type.getDeclaredConstructors()[0];
        constructor.setAccessible(true);
        T record =
                type.cast(
                        constructor.newInstance(
                                Collections.nCopies(constructor.getParameterCount(), 0).toArray()));
        assertThat(roundTripValue(type, record)).isEqualTo(record);
    }

    @Test
    void refusesUnpairedSurrogate() {
        assertThatThrownBy(() -> roundTripValue(String.class, "a\ud83e"))
                .isInstanceOf(UnsupportedDataException.class)
                .hasMessageContaining("index 1");
        String valid = "?😀".repeat(10);
        assertThat(roundTripValue(String.class, valid)).isEqualTo(valid);
        assertThatThrownBy(() -> roundTripValue(String.class, valid + "\ude00\ud83e"))
                .hasMessageContaining("index 30");
    }

    private static <T> void assertOrder(Class<T> type, T left, T right, Comparator<T> expected) {
        Encoder<T> encoder = OrderEncoders.getEncoder(type);
        int comparison =
                Arrays.compareUnsigned(encodeValue(encoder, left), encodeValue(encoder, right));
        assertThat(Integer.signum(comparison))
                .isEqualTo(Integer.signum(expected.compare(left, right)));
    }

    private static <T> T roundTripValue(Class<T> type, T value) {
        byte[] bytes = encodeValue(Codecs.getCodec(type), value);
        ByteReader reader = new ByteReader();
        reader.setSource(Arrays.copyOf(bytes, bytes.length + Bytes.PADDING_BYTES), 0);
        T decoded = Codecs.getCodec(type).decode(reader);
        assertThat(reader.getPosition()).isEqualTo(bytes.length);
        return decoded;
    }

    private static <T> byte[] encodeValue(Encoder<T> encoder, T value) {
        ByteWriter writer = new ByteWriter();
        encoder.encode(writer, value);
        return Arrays.copyOf(writer.getBuffer(), writer.getPosition());
    }
}
