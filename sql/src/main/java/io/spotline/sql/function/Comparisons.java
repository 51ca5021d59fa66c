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
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.runtime.Dates;
import java.util.ArrayList;
import java.util.List;

/** Comparisons of values whose types may differ. */
public final class Comparisons {
    private Comparisons() {}

    public static Expression compareValues(Operator operator, Expression left, Expression right) {
        List<Expression> operands =
                Casts.unifyTypes(List.of(narrowToDate(left, right), narrowToDate(right, left)));
        if (operands.getFirst().type() == INTERVAL) {
            throw new QueryException("comparing intervals is unsupported");
        }
        return Operation.create(operator, BOOLEAN, operands);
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

    public static Expression createIn(Expression value, List<Expression> candidates) {
        List<Expression> operands = Casts.unifyTypes(Plan.concatLists(List.of(value), candidates));
        Expression probe = operands.getFirst();
        List<Expression> literals = new ArrayList<>(List.of(probe));
        List<Expression> alternatives = new ArrayList<>();
        for (Expression candidate : operands.subList(1, operands.size())) {
            if (candidate instanceof Literal literal
                    && literal.value() != null
                    && !probe.type().isFloatingPoint()
                    && candidates.size() > 1) {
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
        return Casts.resolveUnknown(value);
    }
}
