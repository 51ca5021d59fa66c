package io.spotline.sql.table;

import io.spotline.sql.function.Casts;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.Simplifier;
import io.spotline.sql.plan.SqlType;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The call of a table function. Names are in lowercase. */
public record TableArguments(
        String functionName, List<Expression> positional, Map<String, Expression> options) {
    /** Returns the only positional argument, and refuses options other than {@code optionNames}. */
    String getGlob(String... optionNames) {
        checkShape(1, "one path", optionNames);
        return (String) evaluateArgument(positional.getFirst(), SqlType.Scalar.VARCHAR);
    }

    public void checkShape(int positionalCount, String description, String... optionNames) {
        if (positional.size() != positionalCount
                || !List.of(optionNames).containsAll(options.keySet())) {
            throw new QueryException(
                    "%s takes %s%s"
                            .formatted(
                                    functionName,
                                    description,
                                    optionNames.length == 0
                                            ? ""
                                            : ", and the options "
                                                    + String.join(", ", optionNames)));
        }
    }

    public Optional<String> findText(String name) {
        return Optional.ofNullable(options.get(name))
                .map(value -> (String) evaluateArgument(value, SqlType.Scalar.VARCHAR));
    }

    public boolean getFlag(String name, boolean defaultValue) {
        return (Boolean)
                evaluateArgument(
                        options.getOrDefault(name, Literal.createBoolean(defaultValue)),
                        SqlType.Scalar.BOOLEAN);
    }

    public Object evaluateArgument(Expression argument, SqlType type) {
        Expression value = Casts.coerceValue(argument, type);
        Object result = Simplifier.isConstant(value) ? Simplifier.evaluateConstant(value) : null;
        if (result == null) {
            throw new QueryException("the arguments of " + functionName + " must be constants");
        }
        return result;
    }
}
