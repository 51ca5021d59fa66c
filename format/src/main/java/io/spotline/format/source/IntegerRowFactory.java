package io.spotline.format.source;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.format.codec.HiddenClassBuilder;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Builds a record whose components are all {@code long} or {@code int} from parsed columns. */
final class IntegerRowFactory<T> {
    private final BiFunction<long[], int[], T> createRecord;

    @SuppressWarnings("unchecked")
    private IntegerRowFactory(Class<T> type, MethodHandle createRecord) {
        this.createRecord =
                HiddenClassBuilder.implementInterface(
                        type.getSimpleName() + "RowFactory", BiFunction.class, createRecord);
    }

    /** Returns null if a component has another type. {@code constructor} is accessible. */
    static <T> @Nullable IntegerRowFactory<T> createFactory(Constructor<T> constructor)
            throws ReflectiveOperationException {
        RecordComponent[] components = constructor.getDeclaringClass().getRecordComponents();
        if (components.length == 0
                || !Arrays.stream(components)
                        .map(RecordComponent::getType)
                        .allMatch(type -> type == long.class || type == int.class)) {
            return null;
        }
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        MethodHandle[] readers = new MethodHandle[components.length];
        for (int index = 0; index < components.length; index++) {
            Class<?> type = components[index].getType();
            MethodHandle getValue =
                    lookup.findStatic(
                            IntegerRowFactory.class,
                            type == long.class ? "getLong" : "getInt",
                            methodType(type, int.class, long[].class, int[].class));
            readers[index] = MethodHandles.insertArguments(getValue, 0, index);
        }
        return new IntegerRowFactory<>(
                constructor.getDeclaringClass(),
                RecordHandles.composeConstructor(constructor, readers, long[].class, int[].class));
    }

    /**
     * Reads component {@code i} from {@code columns[fieldIndexes[i]]}. Returns null if a value is
     * out of range or the constructor throws, which {@link RowParser#parseRow} then describes.
     */
    @Nullable T tryCreateRecord(long[] columns, int[] fieldIndexes) {
        try {
            return createRecord.apply(columns, fieldIndexes);
        } catch (RuntimeException _) {
            return null;
        }
    }

    static long getLong(int componentIndex, long[] columns, int[] fieldIndexes) {
        return columns[fieldIndexes[componentIndex]];
    }

    static int getInt(int componentIndex, long[] columns, int[] fieldIndexes) {
        return Math.toIntExact(getLong(componentIndex, columns, fieldIndexes));
    }
}
