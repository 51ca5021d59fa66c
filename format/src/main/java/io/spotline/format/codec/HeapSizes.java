package io.spotline.format.codec;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.lang.reflect.UndeclaredThrowableException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a decoded value occupies, from its content alone. */
public final class HeapSizes {
    private static final int OBJECT_BYTES = 24;
    private static final int FIELD_BYTES = 8;
    private static final int SAMPLE_SIZE = 256;

    /** {@code getters} has only the components that are objects. */
    private record RecordShape(int shallowBytes, List<MethodHandle> getters) {}

    private static final ClassValue<RecordShape> SHAPES =
            new ClassValue<>() {
                @Override
                protected RecordShape computeValue(Class<?> type) {
                    var record = (DataType.Composite) DataType.analyzeType(type);
                    return new RecordShape(
                            OBJECT_BYTES + FIELD_BYTES * record.components().size(),
                            record.components().stream()
                                    .filter(component -> !component.declaredType().isPrimitive())
                                    .map(
                                            component ->
                                                    RecordCodecGenerator.findGetter(
                                                            record, component))
                                    .toList());
                }
            };

    private HeapSizes() {}

    /** {@code value} has a supported type, or is an array or a list of such values. */
    public static long estimateBytes(@Nullable Object value) {
        return estimateBytes(value, /* samplesLists= */ false);
    }

    /** Like {@link #estimateBytes(Object)}, but reads only a sample of each long list. */
    public static long extrapolateBytes(@Nullable Object value) {
        return estimateBytes(value, /* samplesLists= */ true);
    }

    /** Returns at most {@code SAMPLE_SIZE} evenly spaced ones of {@code elements}. */
    static List<?> sampleElements(List<?> elements) {
        long size = elements.size();
        return size <= SAMPLE_SIZE
                ? elements
                : IntStream.range(0, SAMPLE_SIZE)
                        .mapToObj(index -> elements.get((int) (index * size / SAMPLE_SIZE)))
                        .toList();
    }

    private static long estimateBytes(@Nullable Object value, boolean samplesLists) {
        return switch (value) {
            case null -> 0;
            case String text -> 2L * OBJECT_BYTES + text.length();
            case Record record -> estimateRecordBytes(record, samplesLists);
            case BigInteger number -> 2L * OBJECT_BYTES + number.bitLength() / Byte.SIZE;
            case BigDecimal number -> OBJECT_BYTES + estimateBytes(number.unscaledValue());
            case byte[] bytes -> (long) OBJECT_BYTES + bytes.length;
            case Object[] elements -> estimateBytes(Arrays.asList(elements), samplesLists);
            case List<?> elements -> {
                List<?> sample = samplesLists ? sampleElements(elements) : elements;
                long sampleBytes = 0;
                for (Object element : sample) {
                    sampleBytes += FIELD_BYTES + estimateBytes(element, samplesLists);
                }
                yield 2L * OBJECT_BYTES
                        + sampleBytes * elements.size() / Math.max(1, sample.size());
            }
            default ->
                    OBJECT_BYTES
                            + (value.getClass().isArray()
                                    ? (long) FIELD_BYTES * Array.getLength(value)
                                    : 0);
        };
    }

    private static long estimateRecordBytes(Object record, boolean samplesLists) {
        RecordShape shape = SHAPES.get(record.getClass());
        long byteCount = shape.shallowBytes();
        try {
            for (MethodHandle getter : shape.getters()) {
                byteCount += estimateBytes((Object) getter.invokeExact(record), samplesLists);
            }
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
        return byteCount;
    }
}
