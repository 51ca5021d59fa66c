package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.ParquetOptions;
import io.spotline.format.codec.DataType;
import io.spotline.format.source.RecordHandles;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.UndeclaredThrowableException;
import java.util.List;

/** Parquet files as records. A row group belongs to the split that has its middle byte. */
public final class ParquetInput<T> implements InputFormat<T> {
    private final Class<T> type;
    private final ParquetOptions options;
    private final List<RangeFilter> filters;
    // Takes a vector per component and a row index. One handle serves all tasks, so the JIT
    // compiles it once.
    private final MethodHandle createRecord;

    /** Throws {@link IllegalArgumentException} for an unsupported type or an invalid range. */
    public ParquetInput(Class<T> type, ParquetOptions options) {
        DataType.analyzeType(type);
        this.type = type;
        this.options = options;
        filters =
                options.ranges().stream()
                        .map(range -> RangeFilter.createFilter(range, type))
                        .toList();
        Constructor<?> constructor = RecordHandles.getConstructor(type);
        Class<?>[] componentTypes = constructor.getParameterTypes();
        MethodHandle[] getters = new MethodHandle[componentTypes.length];
        try {
            for (int index = 0; index < getters.length; index++) {
                MethodHandle getVector =
                        MethodHandles.insertArguments(
                                MethodHandles.arrayElementGetter(Vector[].class), 1, index);
                getters[index] =
                        MethodHandles.filterArguments(
                                findGetter(componentTypes[index]), 0, getVector);
            }
            createRecord =
                    RecordHandles.composeConstructor(
                            constructor, getters, Vector[].class, int.class);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot construct " + type.getName(), exception);
        }
    }

    private static MethodHandle findGetter(Class<?> type) throws ReflectiveOperationException {
        Class<?> resultType = type == long.class || type == int.class ? type : Object.class;
        String name = type == long.class ? "getLong" : type == int.class ? "getInt" : "getObject";
        return MethodHandles.lookup()
                .findVirtual(Vector.class, name, methodType(resultType, int.class))
                .asType(methodType(type, Vector.class, int.class));
    }

    @Override
    public Class<T> getRecordType() {
        return type;
    }

    @Override
    public boolean isSplittable() {
        return true;
    }

    @Override
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        new SplitReader(split, type, options.allowsMissingColumns(), filters)
                .readBatches(
                        (vectors, rows, count) -> {
                            for (int index = 0; index < count; index++) {
                                output.emit(createRecord(vectors, rows[index]));
                            }
                        });
    }

    private T createRecord(Vector[] vectors, int row) {
        try {
            return type.cast((Object) createRecord.invokeExact(vectors, row));
        } catch (RuntimeException | Error exception) {
            throw exception;
        } catch (Throwable exception) {
            throw new UndeclaredThrowableException(exception);
        }
    }
}
