package io.spotline.format.arrow;

import io.spotline.format.parquet.Field;
import java.util.Base64;

/** The columns of a record type. Any other type is the only column, {@code value}. */
public final class ArrowType<T> {
    private static final ClassValue<ArrowType<?>> TYPES =
            new ClassValue<>() {
                @Override
                protected ArrowType<?> computeValue(Class<?> type) {
                    return new ArrowType<>(type);
                }
            };

    private final Field root;
    private final byte[] schema;
    private final RecordAccess.Appender appender;
    private final RecordAccess.Getter getter;

    private ArrowType(Class<T> type) {
        root = Field.createRoot(type);
        schema = Messages.encodeSchema(root);
        try {
            appender = RecordAccess.createAppender(root);
            getter = RecordAccess.createGetter(root);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalArgumentException("cannot access " + type.getName(), exception);
        }
    }

    @SuppressWarnings("unchecked")
    public static <T> ArrowType<T> getType(Class<T> type) {
        return (ArrowType<T>) TYPES.get(type);
    }

    /**
     * Returns a text that covers the names and types of the columns, or throws {@link
     * IllegalArgumentException} for an unsupported type.
     */
    public static String describeColumns(Class<?> type) {
        return Base64.getEncoder().encodeToString(Messages.encodeSchema(Field.createRoot(type)));
    }

    /** Returns the schema as an IPC message. */
    public byte[] getSchema() {
        return schema.clone();
    }

    public BatchWriter<T> createWriter() {
        return new BatchWriter<>(root, appender);
    }

    public BatchReader<T> createReader() {
        return new BatchReader<>(root, getter);
    }
}
