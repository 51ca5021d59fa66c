package io.spotline.format.parquet.read;

import io.spotline.api.MalformedRecordException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.arrow.flatbuf.Duration;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.TimeUnit;
import org.apache.arrow.flatbuf.Type;
import org.apache.parquet.format.KeyValue;

/**
 * The units of a file's durations. Parquet has no such type, so Arrow's writers store an integer,
 * and its unit only in a copy of their own schema.
 *
 * @param unitsByPath by the names from a top-level column to a duration, without those of list
 *     elements
 */
public record DurationUnits(Map<List<String>, String> unitsByPath) {
    private static final String SCHEMA_KEY = "ARROW:schema";
    private static final int CONTINUATION_MARKER = -1;
    private static final int MAX_FIELD_COUNT = 1 << 20;

    static DurationUnits parseMetadata(List<KeyValue> metadata) {
        Map<List<String>, String> unitsByPath = new HashMap<>();
        for (KeyValue entry : metadata) {
            if (SCHEMA_KEY.equals(entry.getKey()) && entry.getValue() != null) {
                try {
                    addUnits(
                            ByteBuffer.wrap(Base64.getDecoder().decode(entry.getValue())),
                            unitsByPath);
                } catch (RuntimeException cause) {
                    throw new MalformedRecordException(
                            "the footer's %s is damaged: %s".formatted(SCHEMA_KEY, cause));
                }
            }
        }
        return new DurationUnits(unitsByPath);
    }

    private static void addUnits(ByteBuffer message, Map<List<String>, String> unitsByPath) {
        // The message follows its length, and since Arrow 0.15 also a marker.
        message.position(
                message.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
        Schema schema =
                (Schema)
                        Objects.requireNonNull(
                                Message.getRootAsMessage(message).header(new Schema()));
        record NamedField(List<String> path, Field field) {}
        List<NamedField> fields = new ArrayList<>();
        for (int index = 0; index < Math.min(schema.fieldsLength(), MAX_FIELD_COUNT); index++) {
            fields.add(
                    new NamedField(
                            List.of(String.valueOf(schema.fields(index).name())),
                            schema.fields(index)));
        }
        for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index).field();
            List<String> path = fields.get(index).path();
            if (field.typeType() == Type.Duration) {
                Duration type = (Duration) Objects.requireNonNull(field.type(new Duration()));
                unitsByPath.put(path, TimeUnit.name(type.unit()).toLowerCase(Locale.ROOT));
            }
            for (int childIndex = 0;
                    childIndex < field.childrenLength() && fields.size() < MAX_FIELD_COUNT;
                    childIndex++) {
                Field child = field.children(childIndex);
                List<String> childPath = new ArrayList<>(path);
                if (field.typeType() == Type.Struct_) {
                    childPath.add(String.valueOf(child.name()));
                }
                fields.add(new NamedField(childPath, child));
            }
        }
    }

    /**
     * Describes a duration in the top-level column {@code name} that has another unit in {@code
     * other}.
     */
    public Optional<String> findConflict(String name, DurationUnits other) {
        return unitsByPath.entrySet().stream()
                .filter(entry -> entry.getKey().getFirst().equals(name))
                .filter(
                        entry ->
                                !other.unitsByPath
                                        .getOrDefault(entry.getKey(), entry.getValue())
                                        .equals(entry.getValue()))
                .findFirst()
                .map(
                        entry ->
                                "%s is a duration in %ss in one file and in %ss in another"
                                        .formatted(
                                                String.join(".", entry.getKey()),
                                                entry.getValue(),
                                                other.unitsByPath.get(entry.getKey())));
    }

    /** Returns whether the top-level column {@code name} has a duration. */
    public boolean hasDuration(String name) {
        return unitsByPath.keySet().stream().anyMatch(path -> path.getFirst().equals(name));
    }
}
