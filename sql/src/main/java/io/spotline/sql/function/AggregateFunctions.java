package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;
import static io.spotline.sql.plan.SqlType.Scalar.DOUBLE;
import static io.spotline.sql.plan.SqlType.Scalar.INTEGER;
import static io.spotline.sql.plan.SqlType.Scalar.REAL;
import static io.spotline.sql.plan.SqlType.Scalar.VARCHAR;

import io.spotline.api.Sketches;
import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Fold;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Decimal;
import io.spotline.sql.runtime.Aggregates;
import io.spotline.sql.runtime.Approximations;
import io.spotline.sql.runtime.Decimals;
import io.spotline.sql.runtime.Doubles;
import io.spotline.sql.runtime.Integers;
import io.spotline.sql.runtime.Lists;
import io.spotline.sql.runtime.Strings;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Set;

/** Expresses SQL's aggregate functions by folds, for groups and for window frames. */
public final class AggregateFunctions {
    private static final Set<String> UNARY_NAMES =
            Set.of(
                    "count",
                    "sum",
                    "avg",
                    "min",
                    "max",
                    "any_value",
                    "bool_and",
                    "every",
                    "bool_or",
                    "stddev",
                    "stddev_samp",
                    "stddev_pop",
                    "variance",
                    "var_samp",
                    "var_pop",
                    "array_agg",
                    "median",
                    "bit_and",
                    "bit_or");
    private static final Set<String> BINARY_NAMES =
            Set.of(
                    "string_agg",
                    "corr",
                    "covar_samp",
                    "covar_pop",
                    "percentile_cont",
                    "percentile_disc");
    private static final Literal ZERO = Literal.createLong(0);

    @FunctionalInterface
    public interface Folder {
        /** Returns the result of a {@link io.spotline.sql.plan.Fold}. */
        Expression addFold(Expression state, Method merge);
    }

    private final Folder folder;

    public AggregateFunctions(Folder folder) {
        this.folder = folder;
    }

    /** Returns functions that append their folds to {@code folds}. */
    public static AggregateFunctions collectInto(List<Fold> folds) {
        return new AggregateFunctions(
                (state, merge) -> {
                    folds.add(new Fold(Column.createFor(state), state, merge));
                    return folds.getLast().column();
                });
    }

    public static boolean isAggregate(String name) {
        return UNARY_NAMES.contains(name) || BINARY_NAMES.contains(name) || isApproximate(name);
    }

    /** Returns whether the function aggregates the distinct results of {@link #getCell}. */
    public static boolean isApproximate(String name) {
        return name.equals("approx_count_distinct") || name.equals("approx_quantile");
    }

    public static Expression getCell(String name, List<Expression> arguments) {
        Expression value = Casts.resolveUnknown(arguments.getFirst());
        if (arguments.size() != (name.equals("approx_quantile") ? 2 : 1)) {
            throw ScalarFunctions.createSignatureException(name, arguments);
        } else if (arguments.size() == 2) {
            return Call.create(
                    Sketches.class, "getQuantileCell", DOUBLE, Casts.coerceValue(value, DOUBLE));
        }
        Expression hashed =
                value.type().isStoredAsInteger()
                        ? Call.create(Integers.class, "toLong", BIGINT, value)
                        : Casts.castValue(value, VARCHAR);
        return Call.create(Approximations.class, "getDistinctCell", INTEGER, hashed);
    }

    /** Applies an approximate function to each distinct {@code cell} and its number of rows. */
    public Expression createApproximation(
            List<Expression> arguments, Expression cell, Expression rowCount) {
        if (arguments.size() == 1) {
            return Operation.createCoalesce(
                    Call.create(
                            Approximations.class,
                            "estimateDistinctCount",
                            BIGINT,
                            collectValues(cell)),
                    ZERO);
        }
        return Call.create(
                Approximations.class,
                "findQuantile",
                DOUBLE,
                collectValues(cell, rowCount),
                requireConstant(arguments.getLast(), DOUBLE));
    }

    /**
     * Adds the folds of the function {@code name}, and returns its result.
     *
     * @param arguments for a percentile, the value and then the fraction
     * @param isDescending the order of a percentile's values
     */
    public Expression createCall(String name, List<Expression> arguments, boolean isDescending) {
        if (arguments.size() != (UNARY_NAMES.contains(name) ? 1 : 2)) {
            throw ScalarFunctions.createSignatureException(name, arguments);
        }
        Expression value = Casts.resolveUnknown(arguments.getFirst());
        Expression second = arguments.getLast();
        return switch (name) {
            case "count" -> countValues(value);
            case "sum" -> {
                Expression sum = sumValues(arguments.getFirst());
                yield value.type() == REAL ? Casts.castValue(sum, REAL) : sum;
            }
            case "avg" -> {
                Expression sum = sumValues(arguments.getFirst());
                yield Arithmetic.DIVIDE.createCall(
                        sum.type() == BIGINT ? Casts.toWideDecimal(sum) : sum, countValues(value));
            }
            case "min" ->
                    addFold(Comparisons.requireSortable(value), Aggregates.class, "selectMin");
            case "max" ->
                    addFold(Comparisons.requireSortable(value), Aggregates.class, "selectMax");
            case "any_value" -> addFold(value, Aggregates.class, "selectFirst");
            case "bool_and", "every" ->
                    addFold(Casts.coerceValue(second, BOOLEAN), Aggregates.class, "selectMin");
            case "bool_or" ->
                    addFold(Casts.coerceValue(second, BOOLEAN), Aggregates.class, "selectMax");
            case "bit_and", "bit_or" ->
                    Casts.castValue(
                            addFold(
                                    Casts.coerceValue(second, BIGINT),
                                    Integers.class,
                                    name.equals("bit_and") ? "andBits" : "orBits"),
                            Casts.findIntegerType(arguments));
            case "variance", "var_samp", "covar_samp" -> computeCovariance(arguments, 1);
            case "var_pop", "covar_pop" -> computeCovariance(arguments, 0);
            case "stddev", "stddev_samp", "stddev_pop" ->
                    Call.create(
                            Doubles.class,
                            "computeSquareRoot",
                            DOUBLE,
                            computeCovariance(arguments, name.endsWith("pop") ? 0 : 1));
            case "corr" ->
                    Call.create(
                            Aggregates.class, "computeCorrelation", DOUBLE, foldMoments(arguments));
            case "array_agg" ->
                    addFold(ListFunctions.createList(List.of(value)), Lists.class, "concatLists");
            case "string_agg" ->
                    Call.create(
                            Strings.class,
                            "joinTexts",
                            VARCHAR,
                            collectValues(Casts.castValue(value, VARCHAR)),
                            Operation.createCoalesce(
                                    requireConstant(second, VARCHAR), Literal.createText("")));
            case "median" ->
                    createCall("percentile_cont", List.of(value, new Literal(0.5, DOUBLE)), false);
            case "percentile_cont" ->
                    Call.create(
                            Aggregates.class,
                            "interpolatePercentile",
                            DOUBLE,
                            collectValues(Casts.coerceValue(value, DOUBLE)),
                            requireConstant(second, DOUBLE),
                            Literal.createBoolean(isDescending));
            case "percentile_disc" ->
                    Casts.fromExternal(
                            Call.create(
                                    Aggregates.class,
                                    "selectPercentile",
                                    value.type().toExternal(),
                                    collectValues(Comparisons.rejectFormattedText(value)),
                                    requireConstant(second, DOUBLE),
                                    Literal.createBoolean(isDescending)));
            default -> throw new QueryException(name + " is unsupported with OVER");
        };
    }

    public Expression addFold(Expression state, Class<?> owner, String mergeName) {
        return folder.addFold(
                state, Call.findMethod(owner, mergeName, List.of(state.type(), state.type())));
    }

    private Expression countValues(Expression value) {
        Expression count =
                Operation.createCase(Operation.createIsNull(value), ZERO, Literal.createLong(1));
        return Operation.createCoalesce(addFold(count, Integers.class, "add"), ZERO);
    }

    private Expression sumValues(Expression argument) {
        Expression value = ScalarFunctions.resolveNumber(argument);
        if (value.type() == INTEGER
                || (Provenance.deriveFrom(value) instanceof Provenance.SeriesTerm term
                        && term.hasIntegerSum())) {
            return addFold(Casts.castValue(value, BIGINT), Integers.class, "add");
        }
        return value.type().isFloatingPoint()
                ? addFold(Casts.castValue(value, DOUBLE), Doubles.class, "add")
                : addFold(
                        Casts.widenValue(
                                Casts.toWideDecimal(value),
                                Decimal.createCapped(
                                        Math.max(
                                                Decimal.MAX_PRECISION,
                                                Casts.getDecimalType(value).precision()),
                                        Casts.getDecimalType(value).scale())),
                        Decimals.class,
                        "add");
    }

    private Expression computeCovariance(List<Expression> arguments, int correction) {
        return Call.create(
                Aggregates.class,
                "computeCovariance",
                DOUBLE,
                foldMoments(arguments),
                Literal.createInteger(correction));
    }

    private Expression foldMoments(List<Expression> arguments) {
        Expression state =
                Call.create(
                        Aggregates.class,
                        "createMoments",
                        new SqlType.Opaque(Aggregates.Moments.class),
                        Casts.coerceValue(arguments.getFirst(), DOUBLE),
                        Casts.coerceValue(arguments.getLast(), DOUBLE));
        return addFold(state, Aggregates.class, "mergeMoments");
    }

    /** Returns the {@code values} of the rows whose first is not null, or null without any. */
    private Expression collectValues(Expression... values) {
        Expression value = values[0];
        Expression list = ListFunctions.createList(List.of(values));
        Expression state =
                Operation.createCase(
                        Operation.createIsNull(value), Literal.createNull(list.type()), list);
        return addFold(state, Lists.class, "concatLists");
    }

    private static Expression requireConstant(Expression argument, SqlType type) {
        if (!Simplifier.isConstant(argument)) {
            throw new QueryException("a separator or a fraction must be a constant");
        }
        return Casts.coerceValue(argument, type);
    }
}
