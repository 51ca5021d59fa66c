package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DATE;
import static io.spotline.sql.plan.SqlType.Scalar.INTERVAL;
import static io.spotline.sql.plan.SqlType.Scalar.TIMESTAMP;

import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Dates;
import io.spotline.sql.runtime.TextValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Comparisons of values whose types may differ. */
public final class Comparisons {
    private Comparisons() {}

    public static Expression compareValues(Operator operator, Expression left, Expression right) {
        List<Expression> operands =
                Casts.unifyOperands(narrowToDate(left, right), narrowToDate(right, left));
        if (operands.getFirst().type() == INTERVAL) {
            throw new QueryException("comparing intervals is unsupported");
        }
        if (operator.compareTo(Operator.LESS) >= 0 || mixesDateNotations(operands)) {
            operands.forEach(Comparisons::rejectFormattedText);
        }
        return Operation.create(operator, BOOLEAN, operands);
    }

    private static boolean mixesDateNotations(List<Expression> operands) {
        return operands.stream().anyMatch(Comparisons::hasOtherNotation)
                && operands.stream().anyMatch(Comparisons::isDateText);
    }

    private static boolean hasOtherNotation(Expression value) {
        return Provenance.deriveFrom(value) instanceof Provenance.FormattedText text
                && text.hasOtherNotation();
    }

    private static boolean isDateText(Expression value) {
        return value instanceof Literal(String text, _) && TextValues.parseTimestamp(text) != null;
    }

    /** Returns {@code value}, unless its order or equality as text differs from that by value. */
    static Expression rejectFormattedText(Expression value) {
        if (Provenance.deriveFrom(value)
                instanceof Provenance.FormattedText(String name, String example, _)) {
            throw new QueryException(
                    "the column \"%s\" is text because of values such as '%.80s', so it would not compare by value; declare a null marker with nullstr, convert the text with replace or split_part and a cast, or write \"%1$s\" || '' to compare the text"
                            .formatted(name, example));
        }
        return value;
    }

    /** Returns {@code left} with the type that PostgreSQL's operator for the two types takes. */
    static Expression convertLeftOperand(Expression left, Expression right) {
        SqlType type = left.type();
        if (type.isInteger() && right.type() instanceof SqlType.Decimal) {
            return Casts.widenValue(left, Casts.getDecimalType(left));
        }
        boolean isConverted =
                type == SqlType.Scalar.UNKNOWN
                        || (!type.isFloatingPoint() && right.type().isFloatingPoint());
        return isConverted ? Casts.unifyOperands(left, right).getFirst() : left;
    }

    /** Leaves a date column unconverted beside a constant midnight, so that scans can use it. */
    private static Expression narrowToDate(Expression value, Expression other) {
        return other.type() == DATE
                        && value instanceof Literal(Long micros, SqlType type)
                        && type == TIMESTAMP
                        && micros % Dates.MICROS_PER_DAY == 0
                ? Casts.castValue(value, DATE)
                : value;
    }

    /** Several constant {@code candidates} share one type with {@code value}. */
    public static Expression createIn(Expression value, List<Expression> candidates) {
        Map<Boolean, List<Expression>> candidatesByConstancy =
                candidates.stream()
                        .collect(
                                Collectors.partitioningBy(
                                        candidate -> candidate.findColumns().isEmpty()));
        List<Expression> constants = candidatesByConstancy.getOrDefault(true, List.of());
        List<Expression> alternatives = new ArrayList<>();
        if (constants.size() > 1) {
            alternatives.add(compareWithConstants(value, constants));
        }
        (constants.size() > 1 ? candidatesByConstancy.getOrDefault(false, List.of()) : candidates)
                .forEach(
                        candidate ->
                                alternatives.add(compareValues(Operator.EQUAL, value, candidate)));
        return Operation.createOr(alternatives);
    }

    private static Expression compareWithConstants(Expression value, List<Expression> constants) {
        List<Expression> operands = Casts.unifyTypes(Plan.concatLists(List.of(value), constants));
        Expression probe = operands.getFirst();
        if (mixesDateNotations(operands)) {
            operands.forEach(Comparisons::rejectFormattedText);
        }
        List<Expression> literals = new ArrayList<>(List.of(probe));
        List<Expression> alternatives = new ArrayList<>();
        for (Expression candidate : operands.subList(1, operands.size())) {
            if (candidate instanceof Literal literal
                    && literal.value() != null
                    && !probe.type().isFloatingPoint()) {
                literals.add(candidate);
            } else {
                alternatives.add(compareValues(Operator.EQUAL, probe, candidate));
            }
        }
        if (literals.size() > 1) {
            alternatives.addFirst(Operation.create(Operator.IN, BOOLEAN, literals));
        }
        return Operation.createOr(alternatives);
    }

    /** Returns {@code value}, or throws if the engine cannot sort it as SQL does. */
    public static Expression requireSortable(Expression value) {
        SqlType type = value.type();
        if (type == INTERVAL
                || type instanceof SqlType.ListType
                || type instanceof SqlType.Struct) {
            throw new QueryException("sorting by " + type + " is unsupported");
        }
        return Casts.resolveUnknown(rejectFormattedText(value));
    }
}
