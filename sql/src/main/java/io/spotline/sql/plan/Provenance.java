package io.spotline.sql.plan;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Integers;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** What the binder must know about the origin of a value, beyond its type. */
public sealed interface Provenance {
    Provenance NONE = new None();

    record None() implements Provenance {}

    /**
     * Text that spells numbers or dates, such as {@code example}, and so does not sort by value.
     *
     * @param hasOtherNotation whether a value is neither in SQL's notation nor a marker such as NA
     */
    record FormattedText(String columnName, String example, boolean hasOtherNotation)
            implements Provenance {}

    /** A DOUBLE that PostgreSQL computes as an exact number, whose ties round away from zero. */
    record ExactQuotient() implements Provenance {}

    /**
     * A term of {@code generate_series} that is an INTEGER in PostgreSQL. It is computed as BIGINT
     * if {@code maxMagnitude} exceeds that type.
     *
     * @param isTight whether the bound derives only from series and literals
     */
    record SeriesTerm(double maxMagnitude, boolean isTight) implements Provenance {
        // PostgreSQL overflows for nearly all rows of a larger term, so it has no result to follow.
        private static final double MAX_INTEGER_SUM_MAGNITUDE = 0x1p36;

        /** Returns whether the term's sum is a BIGINT, as that of an INTEGER is. */
        public boolean hasIntegerSum() {
            return !isTight || maxMagnitude <= MAX_INTEGER_SUM_MAGNITUDE;
        }
    }

    static Provenance deriveFrom(Expression value) {
        SqlType type = value.type();
        if (type != VARCHAR && type != DOUBLE && !type.isInteger()) {
            return NONE;
        }
        List<Expression> operands = value.operands();
        return switch (value) {
            case Column column -> column.getProvenance();
            case Call call when type == DOUBLE && isExtreme(call) ->
                    mergeAlternatives(
                            operands.getFirst().hasOperator(Operator.LIST)
                                    ? operands.getFirst().operands()
                                    : operands);
            case Call call when type == DOUBLE ->
                    isExactQuotient(call) ? new ExactQuotient() : NONE;
            case Call call when call.method().getDeclaringClass() == Integers.class ->
                    deriveFromIntegers(call.method().getName(), operands);
            case Operation _ when value.hasOperator(Operator.COALESCE) ->
                    mergeAlternatives(operands);
            case Operation _ when value.hasOperator(Operator.CASE) ->
                    mergeAlternatives(
                            IntStream.range(0, operands.size())
                                    .filter(index -> index % 2 == 1 || index == operands.size() - 1)
                                    .mapToObj(operands::get)
                                    .toList());
            default -> NONE;
        };
    }

    /** Returns the provenance of a value that is one of {@code values}, which have one type. */
    static Provenance mergeAlternatives(List<Expression> values) {
        List<Provenance> provenances = values.stream().map(Provenance::deriveFrom).toList();
        Provenance first =
                provenances.stream().filter(other -> !other.equals(NONE)).findFirst().orElse(NONE);
        if (first instanceof SeriesTerm) {
            return createSeriesTerm(
                    values,
                    provenances,
                    IntStream.range(0, values.size())
                            .mapToDouble(
                                    index ->
                                            getMagnitude(values.get(index), provenances.get(index)))
                            .reduce(0, Math::max));
        }
        boolean hasInexactValue =
                first instanceof ExactQuotient
                        && IntStream.range(0, values.size())
                                .anyMatch(
                                        index ->
                                                provenances.get(index).equals(NONE)
                                                        && !isExact(values.get(index)));
        return hasInexactValue ? NONE : first;
    }

    /**
     * Returns the provenance of the result of the method {@code methodName} of {@link Integers}.
     */
    static Provenance deriveFromIntegers(String methodName, List<Expression> operands) {
        List<Provenance> provenances = operands.stream().map(Provenance::deriveFrom).toList();
        if (provenances.stream().noneMatch(SeriesTerm.class::isInstance)) {
            return NONE;
        }
        double first = getMagnitude(operands.getFirst(), provenances.getFirst());
        double last = getMagnitude(operands.getLast(), provenances.getLast());
        return createSeriesTerm(
                operands,
                provenances,
                switch (Double.isNaN(first + last) ? "" : methodName) {
                    case "add", "subtract" -> first + last;
                    case "andBits", "orBits" -> 2 * Math.max(first, last);
                    case "multiply" -> first * last;
                    case "divide", "widenInteger" -> first;
                    case "modulo" -> Math.min(first, last);
                    case "toInteger" -> Math.min(first, -(double) Integer.MIN_VALUE);
                    default -> Double.NaN;
                });
    }

    private static Provenance createSeriesTerm(
            List<Expression> operands, List<Provenance> provenances, double maxMagnitude) {
        boolean isTight =
                IntStream.range(0, operands.size())
                        .allMatch(
                                index ->
                                        operands.get(index) instanceof Literal
                                                || (provenances.get(index)
                                                                instanceof SeriesTerm term
                                                        && term.isTight));
        return Double.isNaN(maxMagnitude)
                ? NONE
                : new SeriesTerm(Math.min(maxMagnitude, Long.MAX_VALUE), isTight);
    }

    /** Returns NaN for a value that is a BIGINT in PostgreSQL. */
    private static double getMagnitude(Expression value, Provenance provenance) {
        if (provenance instanceof SeriesTerm(double maxMagnitude, _)) {
            return maxMagnitude;
        } else if (value instanceof Literal literal) {
            long number = literal.value() instanceof Number other ? other.longValue() : 0;
            return number == (int) number ? Math.abs(number) : Double.NaN;
        }
        boolean isInteger =
                value.type() == INTEGER
                        || (value instanceof Call call
                                && call.isMethodOf(Integers.class, "widenInteger"));
        return isInteger ? -(double) Integer.MIN_VALUE : Double.NaN;
    }

    /** Matches {@code least} and {@code greatest}, which take a pair or a list. */
    private static boolean isExtreme(Call call) {
        return Set.of("selectMin", "selectMax").contains(call.method().getName());
    }

    private static boolean isExactQuotient(Call call) {
        return call.isMethodOf(Decimals.class, "divide")
                || (call.method().getDeclaringClass() == Doubles.class
                        && Set.of("add", "subtract", "multiply", "divide", "normalizeZero")
                                .contains(call.method().getName())
                        && mergeAlternatives(call.operands()) instanceof ExactQuotient);
    }

    /** Returns whether the DOUBLE {@code value} is a literal or a converted exact number. */
    private static boolean isExact(Expression value) {
        return value instanceof Literal
                || (value instanceof Call call
                        && (call.isMethodOf(Decimals.class, "toDouble")
                                || (call.isMethodOf(Doubles.class, "toDouble")
                                        && call.operands().getFirst().type() == BIGINT)));
    }
}
