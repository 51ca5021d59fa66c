package io.spotline.format.parquet.read;

import static java.lang.invoke.MethodType.methodType;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.Decimal;
import io.spotline.api.MalformedRecordException;
import io.spotline.format.source.FieldParsers;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.net.URLDecoder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The columns that a file's {@code key=value} directories give. */
public final class PartitionValues {
    /** DuckDB's null before version 1.5, and an ordinary text for other writers. */
    public static final String NULL_TEXT = "NULL";

    private static final String NULL_MARKER = "__HIVE_DEFAULT_PARTITION__";
    private static final Pattern NULL_TEXT_WRITER =
            Pattern.compile("DuckDB(?: version v(?:0|1\\.[0-4])\\..*)?");
    private static final Pattern DATE_PREFIX = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");
    private static final DateTimeFormatter TIME_FORMAT =
            new DateTimeFormatterBuilder()
                    .append(DateTimeFormatter.ISO_LOCAL_DATE)
                    .optionalStart()
                    .appendLiteral('T')
                    .append(DateTimeFormatter.ISO_LOCAL_TIME)
                    .optionalStart()
                    .parseLenient()
                    .appendOffset("+HH", "Z")
                    .optionalEnd()
                    .optionalEnd()
                    .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
                    .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
                    .toFormatter(Locale.ROOT)
                    .withResolverStyle(ResolverStyle.STRICT);

    private PartitionValues() {}

    /** Returns each key's value, which is empty for null. Of equal keys, the last one counts. */
    public static Map<String, Optional<String>> parseUri(String fileUri) {
        Map<String, Optional<String>> valuesByKey = new LinkedHashMap<>();
        String[] names = fileUri.split("/", -1);
        for (int index = 0; index < names.length - 1; index++) {
            String[] pair = names[index].split("=", 2);
            if (pair.length == 2 && !pair[0].isEmpty()) {
                valuesByKey.put(
                        decodeName(pair[0]),
                        pair[1].equals(NULL_MARKER)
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

    /** Converts the directory {@code key=text} of a file whose footer names {@code writer}. */
    static @Nullable Object parseValue(
            String key, String text, RecordComponent component, String writer) {
        Class<?> type = methodType(component.getType()).unwrap().returnType();
        if (text.equals(NULL_TEXT)
                && (!canHoldNullText(type) || NULL_TEXT_WRITER.matcher(writer).matches())) {
            return null;
        }
        try {
            return parseText(text, type, component.getAnnotation(Decimal.class));
        } catch (MalformedRecordException | ArithmeticException | DateTimeException cause) {
            throw new MalformedRecordException(
                    "the directory %s=%.80s is not exactly a value of the column's type: %s"
                            .formatted(key, text, cause.getMessage()));
        }
    }

    private static boolean canHoldNullText(Class<?> type) {
        return type == String.class
                || (type.isEnum()
                        && Arrays.stream(type.getEnumConstants())
                                .anyMatch(
                                        constant -> ((Enum<?>) constant).name().equals(NULL_TEXT)));
    }

    /** As in a column, a date can be an int, and a timestamp or an unscaled decimal a long. */
    private static Object parseText(String text, Class<?> type, @Nullable Decimal decimal) {
        boolean hasDate = DATE_PREFIX.matcher(text).lookingAt();
        if (decimal != null && type != double.class) {
            BigDecimal value =
                    ((BigDecimal) FieldParsers.parseText(text, BigDecimal.class))
                            .setScale(decimal.scale(), RoundingMode.UNNECESSARY);
            return type == BigDecimal.class
                    ? value
                    : FieldParsers.parseText(value.unscaledValue().toString(), type);
        } else if (type == Instant.class || (type == long.class && hasDate)) {
            Instant time =
                    TIME_FORMAT.parse(text.replaceFirst(" ", "T").replace(" ", ""), Instant::from);
            return type == Instant.class ? time : ValueConverter.convertToMicros(time);
        } else if (type == int.class && hasDate) {
            return Math.toIntExact(LocalDate.parse(text).toEpochDay());
        }
        return FieldParsers.parseText(text, type);
    }
}
