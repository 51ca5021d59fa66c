package io.spotline.format.codec;

import com.dynatrace.hash4j.hashing.HashSink;
import com.dynatrace.hash4j.hashing.Hashing;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Estimates how much of each value repeats large parts of earlier ones. The result depends only on
 * the content of the values, never on their identity or the JVM.
 */
public final class RepeatedValues {
    private static final int MAX_HASH_COUNT = 1 << 16;
    private static final ClassValue<List<MethodHandle>> GETTERS =
            new ClassValue<>() {
                @Override
                protected List<MethodHandle> computeValue(Class<?> type) {
                    var record = (DataType.Composite) DataType.analyzeType(type);
                    return record.components().stream()
                            .map(component -> RecordCodecGenerator.findGetter(record, component))
                            .map(getter -> getter.asType(MethodType.genericMethodType(1)))
                            .toList();
                }
            };

    private final long minPartBytes;
    private final long minListBytes;
    private final Set<Long> partHashes = new HashSet<>();

    /** Ignores lists below {@code minListBytes}, and other parts below {@code minPartBytes}. */
    public RepeatedValues(long minPartBytes, long minListBytes) {
        this.minPartBytes = minPartBytes;
        this.minListBytes = minListBytes;
    }

    /** Returns the {@linkplain HeapSizes size} of the parts of {@code value} that are repeated. */
    public long addValue(@Nullable Object value) {
        if (value instanceof Record) {
            return addParts(value);
        }
        long byteCount = HeapSizes.extrapolateBytes(value);
        if (value == null || byteCount < (value instanceof List ? minListBytes : minPartBytes)) {
            return 0;
        }
        if (partHashes.size() == MAX_HASH_COUNT) {
            partHashes.clear();
        }
        if (!partHashes.add(Hashing.xxh3_64().hashToLong(value, RepeatedValues::addContent))) {
            return byteCount;
        }
        return value instanceof List<?> elements
                ? addParts(elements) * elements.size() / listParts(elements).size()
                : 0;
    }

    private long addParts(Object value) {
        long repeatedBytes = 0;
        for (Object part : listParts(value)) {
            repeatedBytes += addValue(part);
        }
        return repeatedBytes;
    }

    private static void addContent(@Nullable Object value, HashSink hash) {
        switch (value) {
            case null -> hash.putBoolean(false);
            case Enum<?> constant -> hash.putString(constant.name());
            case boolean[] array -> hash.putBooleanArray(array);
            case byte[] array -> hash.putByteArray(array);
            case short[] array -> hash.putShortArray(array);
            case char[] array -> hash.putCharArray(array);
            case int[] array -> hash.putIntArray(array);
            case long[] array -> hash.putLongArray(array);
            case float[] array -> hash.putFloatArray(array);
            case double[] array -> hash.putDoubleArray(array);
            case Record _, List<?> _ ->
                    hash.putOrderedIterable(listParts(value), RepeatedValues::addContent);
            default -> hash.putInt(value.hashCode());
        }
    }

    /** Returns the components of a record, or a sample of the elements of a list. */
    private static List<?> listParts(Object value) {
        if (value instanceof List<?> elements) {
            return HeapSizes.sampleElements(elements);
        }
        List<Object> components = new ArrayList<>();
        try {
            for (MethodHandle getter : GETTERS.get(value.getClass())) {
                components.add((Object) getter.invokeExact(value));
            }
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
        return components;
    }
}
