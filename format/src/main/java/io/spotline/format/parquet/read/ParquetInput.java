package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;

import io.spotline.api.Emitter;
import io.spotline.api.FileSplit;
import io.spotline.api.InputFormat;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.ParquetOptions;
import io.spotline.api.PinnedObject;
import io.spotline.format.codec.DataType;
import io.spotline.format.codec.HiddenClassBuilder;
import io.spotline.format.source.RecordHandles;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.ref.SoftReference;
import java.lang.reflect.Constructor;
import java.lang.reflect.RecordComponent;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Parquet files as records. A row group belongs to the split that has its middle byte. */
public final class ParquetInput<T> implements InputFormat<T> {
    private static final int MAX_CACHED_FOOTER_COUNT = 16;

    /** Public only for its generated implementations. */
    public interface RecordFactory {
        /** Takes an array with a vector per component. */
        Object createRecord(Object vectors, int row);
    }

    private final Class<T> type;
    private final ParquetOptions options;
    private final List<ValueFilter> filters;
    // The splits of a file are neighbors, and parsing its footer can take longer than reading one.
    private final Map<PinnedObject, SoftReference<ParquetFile>> footers;
    private final RecordFactory factory;

    /** Throws {@link IllegalArgumentException} for an unsupported type or an invalid condition. */
    public ParquetInput(Class<T> type, ParquetOptions options) {
        DataType.analyzeType(type);
        this.type = type;
        this.options = options;
        filters =
                options.conditions().stream()
                        .map(condition -> ValueFilter.createFilter(condition, type))
                        .toList();
        footers = new ConcurrentHashMap<>();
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
            factory =
                    HiddenClassBuilder.implementInterface(
                            "ParquetRecordFactory",
                            RecordFactory.class,
                            RecordHandles.composeConstructor(
                                            constructor, getters, Vector[].class, int.class)
                                    .asType(methodType(Object.class, Object.class, int.class)));
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot construct " + type.getName(), exception);
        }
    }

    private ParquetInput(ParquetInput<T> original, List<ValueFilter> filters) {
        type = original.type;
        options = original.options;
        footers = original.footers;
        factory = original.factory;
        this.filters = filters;
    }

    /** Returns a format with one of {@code keySets} for each {@link ParquetOptions.Keys}. */
    public ParquetInput<T> withKeySets(List<KeySet> keySets) {
        Iterator<KeySet> remaining = keySets.iterator();
        return new ParquetInput<>(
                this,
                filters.stream()
                        .map(
                                filter ->
                                        filter instanceof ValueFilter.Keys
                                                ? new ValueFilter.Keys(
                                                        filter.componentIndex(), remaining.next())
                                                : filter)
                        .toList());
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
    @SuppressWarnings("unchecked") // The factory constructs T.
    public void readRecords(FileSplit split, Emitter<T> output) throws IOException {
        ParquetFile file = loadFooter(split);
        if (split.isFirst()) {
            compareDurationUnits(split, file);
        }
        new SplitReader(split, file, type, options.allowsMissingColumns(), filters)
                .readBatches(
                        (vectors, rows, count) -> {
                            for (int index = 0; index < count; index++) {
                                output.emit((T) factory.createRecord(vectors, rows[index]));
                            }
                        });
    }

    /** A component receives a duration as the stored integer. */
    private void compareDurationUnits(FileSplit split, ParquetFile file) throws IOException {
        DurationUnits units = file.parseDurationUnits();
        for (RecordComponent component : type.getRecordComponents()) {
            Optional<String> name =
                    units.unitsByPath().isEmpty()
                            ? Optional.empty()
                            : ColumnBinder.findColumn(component, file.getColumns())
                                    .map(ParquetColumn::name)
                                    .filter(units::hasDuration);
            if (name.isPresent() && split.findFirstFile().isPresent()) {
                FileSplit firstFile = split.findFirstFile().orElseThrow();
                Optional<String> conflict =
                        units.findConflict(name.get(), loadFooter(firstFile).parseDurationUnits());
                if (conflict.isPresent()) {
                    throw new MalformedRecordException(
                            "%s, %s; read them separately"
                                    .formatted(conflict.get(), firstFile.describeFile()));
                }
            }
        }
    }

    private ParquetFile loadFooter(FileSplit split) throws IOException {
        SoftReference<ParquetFile> cached = footers.get(split.getStoredFile());
        ParquetFile file = cached == null ? null : cached.get();
        if (file == null) {
            file = ParquetFile.readFooter(split);
            if (footers.size() >= MAX_CACHED_FOOTER_COUNT) {
                footers.clear();
            }
            footers.put(split.getStoredFile(), new SoftReference<>(file));
        }
        return file;
    }
}
