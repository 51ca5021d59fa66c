package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.MalformedRecordException;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The columns that a file's {@code key=value} directories give. */
public final class PartitionValues {
    // Those of Hive, Spark and pyarrow, and that of DuckDB.
    private static final Set<String> NULL_MARKERS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

    private PartitionValues() {}

    /** Returns each key's value, which is empty for null. */
    public static Map<String, Optional<String>> parseUri(String fileUri) {
        Map<String, Optional<String>> valuesByKey = new LinkedHashMap<>();
        String[] names = fileUri.split("/", -1);
        for (int index = 0; index < names.length - 1; index++) {
            String[] pair = names[index].split("=", 2);
            if (pair.length == 2 && !pair[0].isEmpty()) {
                valuesByKey.put(
                        decodeName(pair[0]),
                        NULL_MARKERS.contains(pair[1])
                                ? Optional.empty()
                                : Optional.of(decodeName(pair[1])));
            }
        }
        return valuesByKey;
    }

    private static String decodeName(String name) {
        return URLDecoder.decode(
                name.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
    }

    /** Converts a directory's value, or a string column's value for an enum or a char. */
    static Object parseText(String text, Class<?> javaType) {
        Class<?> type = methodType(javaType).unwrap().returnType();
        try {
            if (type == String.class) {
                return text;
            } else if (type == long.class) {
                return Long.valueOf(text);
            } else if (type == int.class) {
                return text.lastIndexOf('-') > 0
                        ? Math.toIntExact(LocalDate.parse(text).toEpochDay())
                        : Integer.parseInt(text);
            } else if (type == short.class) {
                return Short.valueOf(text);
            } else if (type == byte.class) {
                return Byte.valueOf(text);
            } else if (type == double.class) {
                return Double.valueOf(text);
            } else if (type == float.class) {
                return Float.valueOf(text);
            } else if (type == boolean.class && text.matches("(?i)true|false")) {
                return Boolean.valueOf(text);
            } else if (type == char.class && text.length() == 1) {
                return text.charAt(0);
            } else if (type == BigDecimal.class) {
                return new BigDecimal(text);
            } else if (type == LocalDate.class) {
                return LocalDate.parse(text);
            } else if (type == Instant.class) {
                return LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC);
            } else if (type.isEnum()) {
                return Arrays.stream(type.getEnumConstants())
                        .filter(constant -> ((Enum<?>) constant).name().equals(text))
                        .findFirst()
                        .orElseThrow(() -> createException(text, type));
            }
        } catch (NumberFormatException | DateTimeException _) {
            throw createException(text, type);
        }
        throw createException(text, type);
    }

    private static MalformedRecordException createException(String text, Class<?> type) {
        return new MalformedRecordException(
                "\"%.80s\" is not a value of %s".formatted(text, type.getSimpleName()));
    }
}
