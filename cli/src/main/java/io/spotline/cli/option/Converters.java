package io.spotline.cli.option;

import com.google.common.primitives.Doubles;
import java.time.Duration;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsers of option values. */
public final class Converters {
    private static final Pattern DURATION = Pattern.compile("(\\d{1,6}(?:\\.\\d+)?)(ms|s|m|h|)");
    private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,5})([kmgt])");

    private Converters() {}

    /** Parses a number with the unit ms, s, m or h. A number without a unit is in seconds. */
    public static Duration parseDuration(String text) {
        Matcher matcher = DURATION.matcher(text);
        if (!matcher.matches()) {
            throw new TypeConversionException(
                    "'" + text + "' is not a duration such as 500ms, 30s, 10m or 4h");
        }
        double unitNanos =
                switch (matcher.group(2)) {
                    case "ms" -> 1e6;
                    case "m" -> 60e9;
                    case "h" -> 3600e9;
                    default -> 1e9;
                };
        return Duration.ofNanos(Math.round(Double.parseDouble(matcher.group(1)) * unitNanos));
    }

    /** Reports the {@link IllegalArgumentException}s of {@code parser} by their message alone. */
    public static <T> ITypeConverter<T> adaptParser(Function<String, T> parser) {
        return text -> {
            try {
                return parser.apply(text);
            } catch (IllegalArgumentException e) {
                throw new TypeConversionException(e.getMessage());
            }
        };
    }

    /** A byte count with the binary unit k, m, g or t. */
    public static final class ByteSize implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            Matcher matcher = SIZE.matcher(text.toLowerCase(Locale.ROOT));
            if (!matcher.matches()) {
                throw new TypeConversionException("'" + text + "' is not a size such as 64m or 2g");
            }
            return Long.parseLong(matcher.group(1))
                    << (10 * ("kmgt".indexOf(matcher.group(2)) + 1));
        }
    }

    /** A heap size, in the syntax that the launcher passes to the JVM. */
    public static final class HeapSize implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            if (!text.matches("[1-9]\\d*[mMgG]") || new ByteSize().convert(text) < 32 << 20) {
                throw new TypeConversionException(
                        "'" + text + "' is not a heap size of at least 32m, such as 512m or 4g");
            }
            return text;
        }
    }

    /** An integer from 1 to 9,999. */
    public static final class PositiveCount implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            if (!text.matches("[1-9]\\d{0,3}")) {
                throw new TypeConversionException("'" + text + "' is not a count from 1 to 9999");
            }
            return Integer.valueOf(text);
        }
    }

    /** A finite number above 0. */
    public static final class PositiveNumber implements ITypeConverter<Double> {
        @Override
        public Double convert(String text) {
            Double value = Doubles.tryParse(text);
            if (value == null || !Double.isFinite(value) || value <= 0) {
                throw new TypeConversionException("'" + text + "' is not a positive number");
            }
            return value;
        }
    }
}
