package io.spotline.sql.plan;

import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Finds the calls that fail for ordinary values, so that queries guard them with conditions. An
 * overflow of a sum or a product does not count: it would keep nearly all operators from moving.
 */
public final class Failures {
    private static final Set<String> PARTIAL_METHOD_NAMES =
            Set.of(
                    "parseText",
                    "parseBoolean",
                    "parseDate",
                    "parseTimestamp",
                    "createDate",
                    "castValue",
                    "toInteger",
                    "checkWidth",
                    "toExactLong",
                    "computeSquareRoot",
                    "computePower",
                    "computeLog",
                    "computeLog2",
                    "computeLog10",
                    "computeArcSine",
                    "computeArcCosine",
                    "fromCodePoint",
                    "compilePattern",
                    "checkSingleRow");

    private Failures() {}

    public static boolean mayFail(Expression expression) {
        return (expression instanceof Call call && isPartial(call))
                || expression.operands().stream().anyMatch(Failures::mayFail);
    }

    /** Returns whether an expression of {@code plan} or of its inputs may fail. */
    public static boolean mayFail(Plan plan) {
        AtomicBoolean result = new AtomicBoolean();
        plan.mapAllExpressions(
                expression -> {
                    result.compareAndSet(false, mayFail(expression));
                    return expression;
                });
        return result.get();
    }

    private static boolean isPartial(Call call) {
        String name = call.method().getName();
        boolean hasConstantOptions =
                call.operands().stream().skip(1).allMatch(Simplifier::isConstant);
        if (name.equals("divide")
                || name.equals("modulo")
                || name.equals("getSubstring")
                || name.equals("getPart")) {
            return !hasConstantOptions;
        }
        return PARTIAL_METHOD_NAMES.contains(name) && !Simplifier.isConstant(call);
    }
}
