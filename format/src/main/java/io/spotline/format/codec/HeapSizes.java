package io.spotline.format.codec;

import static io.spotline.format.codec.HiddenClassBuilder.findMethod;
import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Array;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that a decoded value occupies, from its content alone. */
public final class HeapSizes {
    private static final int OBJECT_BYTES = 24;
    private static final int FIELD_BYTES = 8;
    private static final int SAMPLE_SIZE = 256;

    /** See {@link #findFixedBytes}. */
    public static final int VARIABLE_BYTES = -1;

    /** The estimates for the values of one type. */
    @FunctionalInterface
    public interface Estimator {
        /** If {@code samplesLists}, reads only a sample of each long list. */
        long estimateBytes(@Nullable Object value, boolean samplesLists);
    }

    private static final ClassValue<Estimator> ESTIMATORS =
            new ClassValue<>() {
                @Override
                protected Estimator computeValue(Class<?> type) {
                    int fixedBytes = findFixedBytes(type);
                    if (fixedBytes != VARIABLE_BYTES) {
                        // These types share one class, which is compiled once and usually inlined.
                        return (value, _) -> value == null ? 0 : fixedBytes;
                    }
                    return type.isRecord()
                            ? HiddenClassBuilder.implementInterface(
                                    type.getSimpleName() + "HeapEstimator",
                                    Estimator.class,
                                    createHandle(DataType.analyzeType(type)))
                            : HeapSizes::estimateBytes;
                }
            };

    private HeapSizes() {}

    /** Returns a faster equivalent of this class's methods, for values of {@code type} and null. */
    public static Estimator getEstimator(Class<?> type) {
        return ESTIMATORS.get(type);
    }

    /**
     * Returns the estimate for every value of {@code type} but null, or {@link #VARIABLE_BYTES}.
     */
    public static int findFixedBytes(Class<?> type) {
        if (!type.isRecord()) {
            return methodType(type).unwrap().returnType().isPrimitive()
                    ? OBJECT_BYTES
                    : VARIABLE_BYTES;
        }
        RecordComponent[] components = type.getRecordComponents();
        return Arrays.stream(components).allMatch(component -> component.getType().isPrimitive())
                ? OBJECT_BYTES + FIELD_BYTES * components.length
                : VARIABLE_BYTES;
    }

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

    static long estimateBytes(@Nullable Object value, boolean samplesLists) {

        return switch (value) {
            case null -> 0;
            case Long _ -> OBJECT_BYTES;
            case String text -> estimateText(text);
            case Record record ->
                    getEstimator(record.getClass()).estimateBytes(record, samplesLists);
            case BigInteger number -> 2L * OBJECT_BYTES + number.bitLength() / Byte.SIZE;
            case BigDecimal number -> estimateDecimal(number);
            case byte[] bytes -> estimateByteArray(bytes);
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
            default -> value.getClass().isArray() ? estimateArray(value) : OBJECT_BYTES;
        };
    }

    /** Returns a handle with the type of {@link Estimator#estimateBytes}. */
    private static MethodHandle createHandle(DataType dataType) {
        MethodHandle estimate =
                switch (dataType) {
                    case DataType.Text _ -> findEstimate("estimateText", String.class);
                    case DataType.PrimitiveArray(Class<?> type) ->
                            type == byte.class
                                    ? findEstimate("estimateByteArray", byte[].class)
                                    : findEstimate("estimateArray", Object.class);
                    case DataType.Value(Class<?> type) when type == BigDecimal.class ->
                            findEstimate("estimateDecimal", BigDecimal.class);
                    case DataType.Primitive _, DataType.Enumeration _, DataType.Value _ ->
                            createConstant(OBJECT_BYTES);
                    case DataType.Sequence _ ->
                            findMethod(
                                    HeapSizes.class,
                                    "estimateBytes",
                                    long.class,
                                    Object.class,
                                    boolean.class);
                    case DataType.Composite record -> createRecordHandle(record);
                };
        return MethodHandles.guardWithTest(
                findMethod(Objects.class, "isNull", boolean.class, Object.class),
                createConstant(0),
                estimate);
    }

    private static MethodHandle createRecordHandle(DataType.Composite record) {
        List<MethodHandle> terms = new ArrayList<>();
        terms.add(createConstant(OBJECT_BYTES + FIELD_BYTES * record.components().size()));
        for (DataType.Component component : record.components()) {
            if (!component.declaredType().isPrimitive()) {
                terms.add(
                        MethodHandles.filterArguments(
                                createHandle(component.type()),
                                0,
                                RecordCodecGenerator.findGetter(record, component)));
            }
        }
        return addTerms(terms);
    }

    /** Adds in a balanced tree, because the JIT compiler limits the depth of inlining. */
    private static MethodHandle addTerms(List<MethodHandle> terms) {
        if (terms.size() == 1) {
            return terms.getFirst();
        }
        int middleIndex = terms.size() / 2;
        MethodHandle sum = findMethod(Long.class, "sum", long.class, long.class, long.class);
        return MethodHandles.foldArguments(
                MethodHandles.collectArguments(
                        sum, 1, addTerms(terms.subList(middleIndex, terms.size()))),
                addTerms(terms.subList(0, middleIndex)));
    }

    private static MethodHandle createConstant(long byteCount) {
        return MethodHandles.dropArguments(
                MethodHandles.constant(long.class, byteCount), 0, Object.class, boolean.class);
    }

    private static MethodHandle findEstimate(String name, Class<?> valueType) {
        MethodHandle estimate =
                findMethod(HeapSizes.class, name, long.class, valueType)
                        .asType(methodType(long.class, Object.class));
        return MethodHandles.dropArguments(estimate, 1, boolean.class);
    }

    static long estimateText(String text) {
        return 2L * OBJECT_BYTES + text.length();
    }

    static long estimateDecimal(BigDecimal number) {
        return 3L * OBJECT_BYTES + number.unscaledValue().bitLength() / Byte.SIZE;
    }

    static long estimateByteArray(byte[] bytes) {
        return (long) OBJECT_BYTES + bytes.length;
    }

    static long estimateArray(Object array) {
        return OBJECT_BYTES + (long) FIELD_BYTES * Array.getLength(array);
    }
}
