package io.spotline.execution.plan;

import io.spotline.api.Command;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Encodes the parameters of operators, so that different values never have the same text. */
final class Signatures {
    /** The components of {@link Command} that do not affect its output. */
    private static final Set<String> OMITTED_COMMAND_NAMES =
            Set.of("coreCount", "memoryBytes", "timeout", "isTraced");

    private Signatures() {}

    /** Throws for a type whose {@code toString} is not known to be complete. */
    static String encodeValue(@Nullable Object value) {
        return switch (value) {
            case null -> "null";
            case List<?> list ->
                    list.stream()
                            .map(Signatures::encodeValue)
                            .collect(Collectors.joining("", "[", "]"));
            case Optional<?> optional -> encodeValue(optional.stream().toList());
            case Command command -> encodeRecord(command, OMITTED_COMMAND_NAMES);
            case Record record -> encodeRecord(record, Set.of());
            case Enum<?> constant -> encodeValue(constant.name());
            case String _, Number _, Boolean _ -> value.toString().length() + ":" + value;
            default ->
                    throw new IllegalStateException(
                            "an operator's parameter of type=%s has no encoding"
                                    .formatted(value.getClass().getName()));
        };
    }

    private static String encodeRecord(Record record, Set<String> omittedNames) {
        return encodeValue(
                Arrays.stream(record.getClass().getRecordComponents())
                        .filter(component -> !omittedNames.contains(component.getName()))
                        .map(component -> readComponent(component, record))
                        .toList());
    }

    private static @Nullable Object readComponent(RecordComponent component, Record record) {
        try {
            component.getAccessor().setAccessible(true);
            return component.getAccessor().invoke(record);
        } catch (ReflectiveOperationException exception) {
            throw new IllegalStateException("cannot read component=" + component, exception);
        }
    }
}
