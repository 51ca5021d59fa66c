package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DATE;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.TIMESTAMP;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.plan.SqlType.ListType;
import io.spotline.sql.runtime.Aggregates;
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.LikePattern;
import io.spotline.sql.runtime.Lists;
import io.spotline.sql.runtime.Regexes;
import io.spotline.sql.runtime.SequencingFields;
import io.spotline.sql.runtime.Strings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The scalar functions, by lowercase name. */
public final class ScalarFunctions {
    private static final Set<String> NONDETERMINISTIC_NAMES =
            Set.of(
                    "random",
                    "rand",
                    "uuid",
                    "gen_random_uuid",
                    "now",
                    "today",
                    "current_date",
                    "current_time",
                    "current_timestamp",
                    "localtime",
                    "localtimestamp",
                    "clock_timestamp");
    private static final int VARIADIC = Integer.MAX_VALUE;
    // The microseconds of a minute have the most digits.
    private static final int DATE_FIELD_DIGIT_COUNT = 8;
    private static final Literal SPACE = Literal.createText(" ");
    private static final Literal EMPTY = Literal.createText("");
    private static final Literal ZERO = Literal.createInteger(0);
    private static final Map<String, List<Overload>> OVERLOADS = new HashMap<>();

    private record Overload(
            int minCount, int maxCount, Function<List<Expression>, Expression> createCall) {}

    static {
        defineConditionals();
        defineMath();
        defineText();
        defineDates();
    }

    private ScalarFunctions() {}

    public static void rejectNondeterministic(String name) {
        if (NONDETERMINISTIC_NAMES.contains(name)) {
            throw new QueryException(
                    name
                            + " would differ when a lost task runs again; pass the value as a parameter");
        }
    }

    public static Expression createCall(String name, List<Expression> arguments) {
        rejectNondeterministic(name);
        List<Overload> overloads = OVERLOADS.get(name);
        if (overloads == null) {
            throw new QueryException("the function " + name + " is unknown");
        }
        return overloads.stream()
                .filter(
                        overload ->
                                arguments.size() >= overload.minCount
                                        && arguments.size() <= overload.maxCount)
                .findFirst()
                .orElseThrow(() -> createSignatureException(name, arguments))
                .createCall
                .apply(arguments);
    }

    static QueryException createSignatureException(String name, List<Expression> arguments) {
        return new QueryException(
                "the function %s does not take (%s)"
                        .formatted(name, Casts.describeTypes(arguments)));
    }

    public static Expression createLike(List<Expression> arguments, boolean ignoresCase) {
        List<Expression> texts = new ArrayList<>(arguments);
        texts.add(Literal.createText("\\"));
        texts.replaceAll(text -> Casts.coerceValue(text, VARCHAR));
        SqlType type = new SqlType.Opaque(LikePattern.class);
        Expression text = texts.getFirst();
        Expression pattern =
                Call.create(LikePattern.class, "compilePattern", type, texts.get(1), texts.get(2));
        if (ignoresCase) {
            text = Call.create(Strings.class, "toLowerCase", VARCHAR, text);
            pattern = Call.create(LikePattern.class, "toLowerCase", type, pattern);
        }
        return Call.create(
                LikePattern.class, "matchesPattern", BOOLEAN, text, checkConstant(pattern));
    }

    private static void defineConditionals() {
        define(
                "coalesce ifnull",
                1,
                VARIADIC,
                arguments -> {
                    List<Expression> values = Casts.unifyTypes(arguments);
                    return Operation.create(Operator.COALESCE, values.getFirst().type(), values);
                });
        define(
                "nullif",
                2,
                2,
                arguments -> {
                    Expression value =
                            Comparisons.convertLeftOperand(
                                    arguments.getFirst(), arguments.getLast());
                    return Operation.createCase(
                            Comparisons.compareValues(Operator.EQUAL, value, arguments.getLast()),
                            Literal.createNull(value.type()),
                            value);
                });
        define(
                "if",
                3,
                3,
                arguments -> {
                    List<Expression> values = Casts.unifyTypes(arguments.subList(1, 3));
                    return Operation.createCase(
                            Casts.coerceValue(arguments.getFirst(), BOOLEAN),
                            values.getFirst(),
                            values.getLast());
                });
        define(
                "least",
                1,
                VARIADIC,
                arguments -> selectExtreme("selectMin", Casts.unifyTypes(arguments)));
        define(
                "greatest",
                1,
                VARIADIC,
                arguments -> selectExtreme("selectMax", Casts.unifyTypes(arguments)));
        define("array_length", 1, 1, arguments -> countElements(arguments.getFirst()));
        define(
                "cardinality",
                1,
                1,
                arguments -> {
                    Expression list = arguments.getFirst();
                    return ListFunctions.getElementType(list) instanceof ListType
                            ? Call.create(
                                    Lists.class,
                                    "countElements",
                                    INTEGER,
                                    Call.create(
                                            Lists.class,
                                            "flattenList",
                                            new SqlType.Opaque(List.class),
                                            list))
                            : countElements(list);
                });
        define(
                "array_contains list_contains",
                2,
                2,
                arguments ->
                        ListFunctions.containsElement(arguments.getFirst(), arguments.getLast()));
    }

    private static void defineMath() {
        define(
                "abs",
                1,
                1,
                arguments -> {
                    Expression value = resolveNumber(arguments.getFirst());
                    Expression negated = Arithmetic.negateValue(value);
                    return Operation.createCase(
                            Comparisons.compareValues(Operator.LESS, value, ZERO),
                            negated,
                            value.type().isFloatingPoint()
                                    ? Call.create(
                                            Doubles.class, "normalizeZero", value.type(), value)
                                    : Casts.widenValue(value, negated.type()));
                });
        define(
                "sign",
                1,
                1,
                arguments -> {
                    Expression value = resolveNumber(arguments.getFirst());
                    return value.type() instanceof Decimal
                            ? Call.create(
                                    Decimals.class,
                                    "getSign",
                                    new Decimal(1, 0),
                                    Casts.toWideDecimal(value))
                            : Call.create(
                                    Doubles.class,
                                    "getSign",
                                    DOUBLE,
                                    Casts.castValue(value, DOUBLE));
                });
        define(
                "mod",
                2,
                2,
                arguments ->
                        Arithmetic.MODULO.createCall(arguments.getFirst(), arguments.getLast()));
        define("round", 1, 2, arguments -> roundNumber("roundValue", "rint", arguments));
        define("trunc", 1, 2, arguments -> roundNumber("truncateValue", "", arguments));
        define("floor", 1, 1, arguments -> roundNumber("computeFloor", "floor", arguments));
        define("ceil ceiling", 1, 1, arguments -> roundNumber("computeCeiling", "ceil", arguments));
        define("pi", 0, 0, _ -> new Literal(Math.PI, DOUBLE));
        define(
                "isnan",
                1,
                1,
                arguments ->
                        Comparisons.compareValues(
                                Operator.EQUAL,
                                arguments.getFirst(),
                                new Literal(Double.NaN, DOUBLE)));
        defineCall("power pow", Doubles.class, "computePower", DOUBLE, DOUBLE, DOUBLE);
        defineCall("exp", Doubles.class, "computeExponential", DOUBLE, DOUBLE);
        defineCall("sqrt", Doubles.class, "computeSquareRoot", DOUBLE, DOUBLE);
        defineCall("ln", Doubles.class, "computeLog", DOUBLE, DOUBLE);
        defineCall("log log10", Doubles.class, "computeLog10", DOUBLE, DOUBLE);
        defineCall("log", Doubles.class, "computeLog", DOUBLE, DOUBLE, DOUBLE);
        defineCall("log2", Doubles.class, "computeLog2", DOUBLE, DOUBLE);
        defineCall("asin", Doubles.class, "computeArcSine", DOUBLE, DOUBLE);
        defineCall("acos", Doubles.class, "computeArcCosine", DOUBLE, DOUBLE);
        defineCall("atan2", StrictMath.class, "atan2", DOUBLE, DOUBLE, DOUBLE);
        for (String name : List.of("cbrt", "sin", "cos", "tan", "atan")) {
            defineCall(name, StrictMath.class, name, DOUBLE, DOUBLE);
        }
        // Script spells & as <<.
        define("<< bitand", 2, 2, arguments -> combineBits("andBits", arguments));
        define("bitor", 2, 2, arguments -> combineBits("orBits", arguments));
    }

    private static void defineText() {
        define("||", 2, 2, arguments -> concatValues(arguments.getFirst(), arguments.getLast()));
        define("concat", 1, VARIADIC, arguments -> joinValues(arguments, EMPTY));
        define(
                "concat_ws",
                2,
                VARIADIC,
                arguments ->
                        joinValues(arguments.subList(1, arguments.size()), arguments.getFirst()));
        define(
                "array_to_string",
                2,
                2,
                arguments -> {
                    ListFunctions.getElementType(arguments.getFirst());
                    return Call.create(
                            Strings.class,
                            "joinTexts",
                            VARCHAR,
                            arguments.getFirst(),
                            Casts.coerceValue(arguments.getLast(), VARCHAR));
                });
        define(
                "length len char_length character_length",
                1,
                1,
                arguments ->
                        arguments.getFirst().type() instanceof ListType
                                ? countElements(arguments.getFirst())
                                : Call.create(
                                        Strings.class,
                                        "countCharacters",
                                        INTEGER,
                                        Casts.coerceValue(arguments.getFirst(), VARCHAR)));
        defineCall("octet_length", Strings.class, "countBytes", INTEGER, VARCHAR);
        defineCall("lower", Strings.class, "toLowerCase", VARCHAR, VARCHAR);
        defineCall("upper", Strings.class, "toUpperCase", VARCHAR, VARCHAR);
        defineCall("substr", Strings.class, "getSubstring", VARCHAR, VARCHAR, BIGINT);
        defineCall("substr", Strings.class, "getSubstring", VARCHAR, VARCHAR, BIGINT, BIGINT);
        define(
                "substring",
                2,
                3,
                arguments -> {
                    // PostgreSQL takes a quoted literal for a pattern, even if it is a number.
                    if (arguments.stream()
                            .skip(1)
                            .allMatch(
                                    value ->
                                            Casts.convertsImplicitly(value.type(), VARCHAR)
                                                    && !Literal.isNull(value))) {
                        throw new QueryException(
                                "substring takes no pattern; use regexp_extract, or cast the position to INTEGER");
                    }
                    return createCall("substr", arguments);
                });
        defineCall("left", Strings.class, "getPrefix", VARCHAR, VARCHAR, BIGINT);
        defineCall("right", Strings.class, "getSuffix", VARCHAR, VARCHAR, BIGINT);
        defineCall("strpos", Strings.class, "findPosition", INTEGER, VARCHAR, VARCHAR);
        define("position", 2, 2, arguments -> createCall("strpos", arguments.reversed()));
        defineCall("contains", Strings.class, "containsText", BOOLEAN, VARCHAR, VARCHAR);
        defineCall("starts_with", Strings.class, "hasPrefix", BOOLEAN, VARCHAR, VARCHAR);
        defineCall("ends_with", Strings.class, "hasSuffix", BOOLEAN, VARCHAR, VARCHAR);
        defineCall("ltrim", Strings.class, "trimStart", VARCHAR, VARCHAR, VARCHAR);
        defineCall("rtrim", Strings.class, "trimEnd", VARCHAR, VARCHAR, VARCHAR);
        defineCall("btrim", Strings.class, "trimEnds", VARCHAR, VARCHAR, VARCHAR);
        defineCall("lpad", Strings.class, "padStart", VARCHAR, VARCHAR, BIGINT, VARCHAR);
        defineCall("rpad", Strings.class, "padEnd", VARCHAR, VARCHAR, BIGINT, VARCHAR);
        defineDefault("ltrim rtrim btrim", 1, SPACE);
        defineDefault("lpad rpad", 2, SPACE);
        defineCall("repeat", Strings.class, "repeatText", VARCHAR, VARCHAR, BIGINT);
        defineCall("replace", Strings.class, "replaceText", VARCHAR, VARCHAR, VARCHAR, VARCHAR);
        defineCall("reverse", Strings.class, "reverseText", VARCHAR, VARCHAR);
        // The parser renames translate.
        defineCall(
                "translate3", Strings.class, "translateText", VARCHAR, VARCHAR, VARCHAR, VARCHAR);
        defineCall("split_part", Strings.class, "getPart", VARCHAR, VARCHAR, VARCHAR, BIGINT);
        define(
                "string_to_array",
                2,
                2,
                arguments -> {
                    SqlType type = new ListType(VARCHAR);
                    Expression text = Casts.coerceValue(arguments.getFirst(), VARCHAR);
                    Expression separator = Casts.coerceValue(arguments.getLast(), VARCHAR);
                    return Operation.createCase(
                            Operation.createIsNull(separator),
                            Call.create(Strings.class, "splitCharacters", type, text),
                            Call.create(Strings.class, "splitText", type, text, separator));
                });
        defineCall("ascii", Strings.class, "getFirstCodePoint", INTEGER, VARCHAR);
        defineCall("chr", Strings.class, "fromCodePoint", VARCHAR, BIGINT);
        defineCall("md5", Strings.class, "computeMd5", VARCHAR, VARCHAR);
        define(
                "regexp_like",
                3,
                3,
                arguments ->
                        Call.create(
                                Regexes.class,
                                "containsMatch",
                                BOOLEAN,
                                Casts.coerceValue(arguments.getFirst(), VARCHAR),
                                compileRegex(arguments.get(1), arguments.get(2))));
        define(
                "regexp_replace",
                4,
                4,
                arguments ->
                        Call.create(
                                Regexes.class,
                                "replaceMatches",
                                VARCHAR,
                                Casts.coerceValue(arguments.getFirst(), VARCHAR),
                                compileRegex(arguments.get(1), arguments.get(3)),
                                Casts.coerceValue(arguments.get(2), VARCHAR),
                                Casts.coerceValue(arguments.get(3), VARCHAR)));
        define(
                "regexp_extract",
                3,
                3,
                arguments ->
                        Call.create(
                                Regexes.class,
                                "extractGroup",
                                VARCHAR,
                                Casts.coerceValue(arguments.getFirst(), VARCHAR),
                                compileRegex(arguments.get(1), EMPTY),
                                Casts.coerceValue(arguments.get(2), INTEGER)));
        defineCall("get_tag", SequencingFields.class, "findTag", VARCHAR, VARCHAR, VARCHAR);
        defineCall(
                "get_attribute",
                SequencingFields.class,
                "findAttribute",
                VARCHAR,
                new ListType(VARCHAR),
                VARCHAR);
        defineDefault("regexp_like", 2, EMPTY);
        defineDefault("regexp_replace", 3, EMPTY);
        defineDefault("regexp_extract", 2, ZERO);
    }

    private static void defineDates() {
        define(
                "extract",
                2,
                2,
                arguments -> extractField(getFieldName(arguments.getFirst()), arguments.getLast()));
        define(
                "date_part",
                2,
                2,
                arguments -> Casts.castValue(createCall("extract", arguments), DOUBLE));
        for (String name : List.of("year", "quarter", "month", "week", "day", "hour", "minute")) {
            define(
                    name,
                    1,
                    1,
                    arguments -> callWithField("extractField", BIGINT, name, arguments.getFirst()));
        }
        define(
                "date_trunc",
                2,
                2,
                arguments ->
                        callWithField(
                                "truncateTimestamp",
                                TIMESTAMP,
                                getFieldName(arguments.getFirst()),
                                arguments.getLast()));
        define(
                "make_date",
                3,
                3,
                arguments ->
                        Call.create(
                                Dates.class,
                                "createDate",
                                DATE,
                                arguments.stream()
                                        .map(
                                                value ->
                                                        Casts.castValue(
                                                                Casts.coerceValue(value, BIGINT),
                                                                INTEGER))
                                        .toArray(Expression[]::new)));
        define("date", 1, 1, arguments -> Casts.castValue(arguments.getFirst(), DATE));
        defineCall("to_timestamp", Dates.class, "fromEpochSeconds", TIMESTAMP, DOUBLE);
    }

    /** {@code names} are separated by spaces. */
    private static void define(
            String names,
            int minCount,
            int maxCount,
            Function<List<Expression>, Expression> createCall) {
        for (String name : names.split(" ", -1)) {
            OVERLOADS
                    .computeIfAbsent(name, _ -> new ArrayList<>())
                    .add(new Overload(minCount, maxCount, createCall));
        }
    }

    private static void defineCall(
            String names,
            Class<?> owner,
            String methodName,
            SqlType resultType,
            SqlType... parameterTypes) {
        define(
                names,
                parameterTypes.length,
                parameterTypes.length,
                arguments ->
                        Call.create(
                                owner,
                                methodName,
                                resultType,
                                IntStream.range(0, parameterTypes.length)
                                        .mapToObj(
                                                index ->
                                                        Casts.coerceValue(
                                                                arguments.get(index),
                                                                parameterTypes[index]))
                                        .toArray(Expression[]::new)));
    }

    /** Appends {@code value} to a call with {@code argumentCount} arguments. */
    private static void defineDefault(String names, int argumentCount, Literal value) {
        for (String name : names.split(" ", -1)) {
            define(
                    name,
                    argumentCount,
                    argumentCount,
                    arguments -> {
                        List<Expression> allArguments = new ArrayList<>(arguments);
                        allArguments.add(value);
                        return createCall(name, allArguments);
                    });
        }
    }

    /** Skips nulls. */
    private static Expression selectExtreme(String methodName, List<Expression> values) {
        if (values.size() == 1) {
            return values.getFirst();
        } else if (values.size() > 2) {
            // The expression for a pair has each value twice.
            values.forEach(Comparisons::requireSortable);
            SqlType type = values.getFirst().type();
            return Casts.fromExternal(
                    Call.create(
                            Lists.class,
                            methodName,
                            type.toExternal(),
                            ListFunctions.createList(values)));
        }
        Expression left = values.getFirst();
        Expression right = values.getLast();
        Expression selected =
                Call.create(
                        Aggregates.class,
                        methodName,
                        left.type(),
                        Comparisons.requireSortable(left),
                        Comparisons.requireSortable(right));
        return Operation.create(Operator.COALESCE, left.type(), List.of(selected, left, right));
    }

    private static Expression combineBits(String methodName, List<Expression> arguments) {
        Expression bits =
                Call.create(
                        Integers.class,
                        methodName,
                        BIGINT,
                        Casts.coerceValue(Casts.widenInteger(arguments.getFirst()), BIGINT),
                        Casts.coerceValue(Casts.widenInteger(arguments.getLast()), BIGINT));
        return Casts.castValue(bits, Casts.findIntegerType(arguments));
    }

    static Expression resolveNumber(Expression value) {
        return value.type().isNumeric() ? value : Casts.coerceValue(value, DOUBLE);
    }

    /** {@code integerMethodName} is the method of StrictMath that rounds to an integer, if any. */
    private static Expression roundNumber(
            String methodName, String integerMethodName, List<Expression> arguments) {
        Expression value = resolveNumber(arguments.getFirst());
        Expression digitCount =
                arguments.size() == 1 ? ZERO : Casts.coerceValue(arguments.getLast(), INTEGER);
        if (value.type().isFloatingPoint() || (value.type().isInteger() && arguments.size() == 1)) {
            value = Casts.castValue(value, DOUBLE);
            if (arguments.size() == 1 && integerMethodName.equals("rint")) {
                return Casts.roundToInteger(value);
            }
            return arguments.size() == 1 && !integerMethodName.isEmpty()
                    ? Call.create(StrictMath.class, integerMethodName, DOUBLE, value)
                    : Call.create(Doubles.class, methodName, DOUBLE, value, digitCount);
        } else if (!(digitCount instanceof Literal(Integer count, _))
                || count > Decimal.MAX_PRECISION) {
            throw new QueryException(
                    "rounding an exact number requires a constant of up to 38 digits");
        } else {
            int scale = Math.max(0, count);
            Decimal type =
                    Decimal.createCapped(
                            Casts.getDecimalType(value).getIntegerDigitCount() + 1 + scale, scale);
            Expression wide = Casts.toWideDecimal(value);
            return Casts.fromWideDecimal(
                    Call.create(
                            Decimals.class,
                            methodName,
                            new Decimal(Decimal.MAX_PRECISION, scale),
                            wide,
                            digitCount),
                    type);
        }
    }

    private static Expression countElements(Expression list) {
        ListFunctions.getElementType(list);
        return Call.create(Lists.class, "countElements", INTEGER, list);
    }

    private static Expression concatValues(Expression left, Expression right) {
        if (left.type() instanceof ListType || right.type() instanceof ListType) {
            List<Expression> lists = Casts.unifyTypes(List.of(left, right));
            SqlType type = lists.getFirst().type();
            Expression both =
                    Call.create(
                            Lists.class, "concatLists", type, lists.getFirst(), lists.getLast());
            return Operation.create(
                    Operator.COALESCE, type, List.of(both, lists.getFirst(), lists.getLast()));
        } else if (!Casts.convertsImplicitly(left.type(), VARCHAR)
                && !Casts.convertsImplicitly(right.type(), VARCHAR)) {
            throw createSignatureException("||", List.of(left, right));
        }
        return Call.create(
                Strings.class,
                "concatTexts",
                VARCHAR,
                Casts.castValue(left, VARCHAR),
                Casts.castValue(right, VARCHAR));
    }

    private static Expression joinValues(List<Expression> values, Expression separator) {
        Expression texts =
                ListFunctions.createMixedList(
                        values.stream()
                                .map(
                                        value ->
                                                value.type() == BOOLEAN
                                                        ? value
                                                        : Casts.castValue(value, VARCHAR))
                                .toList());
        return Call.create(
                Strings.class, "joinTexts", VARCHAR, texts, Casts.coerceValue(separator, VARCHAR));
    }

    private static Expression compileRegex(Expression pattern, Expression flags) {
        return checkConstant(
                Call.create(
                        Regexes.class,
                        "compilePattern",
                        new SqlType.Opaque(Pattern.class),
                        Casts.coerceValue(pattern, VARCHAR),
                        Casts.coerceValue(flags, VARCHAR)));
    }

    private static Expression checkConstant(Expression pattern) {
        if (Simplifier.isConstant(pattern)) {
            Simplifier.evaluateConstant(pattern);
        }
        return pattern;
    }

    private static String getFieldName(Expression field) {
        if (field instanceof Literal(String name, _)) {
            return Intervals.normalizeUnit(name);
        }
        throw new QueryException("the field of a date must be a constant, such as 'year'");
    }

    private static Expression extractField(String field, Expression time) {
        Decimal seconds = new Decimal(Decimal.MAX_SHORT_PRECISION, 6);
        return switch (field) {
            case "epoch" ->
                    Call.create(
                            Integers.class, "toLong", seconds, Casts.coerceValue(time, TIMESTAMP));
            case "second" -> callWithField("extractField", seconds, "microsecond", time);
            default ->
                    callWithField(
                            "extractField", new Decimal(DATE_FIELD_DIGIT_COUNT, 0), field, time);
        };
    }

    private static Expression callWithField(
            String methodName, SqlType type, String field, Expression time) {
        Literal name = Literal.createText(field);
        checkConstant(Call.create(Dates.class, methodName, type, name, new Literal(0L, TIMESTAMP)));
        return Call.create(Dates.class, methodName, type, name, Casts.coerceValue(time, TIMESTAMP));
    }
}
