package io.spotline.sql.function;

import static io.spotline.sql.plan.SqlType.Scalar.BIGINT;
import static io.spotline.sql.plan.SqlType.Scalar.BOOLEAN;

import io.spotline.sql.plan.Call;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.Literal;
import io.spotline.sql.plan.Operation;
import io.spotline.sql.plan.Operator;
import io.spotline.sql.plan.QueryException;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.ListType;
import io.spotline.sql.runtime.Lists;
import java.util.List;

/** Lists and structs. */
public final class ListFunctions {
    private ListFunctions() {}

    public static Expression createList(List<Expression> elements) {
        List<Expression> values = Casts.unifyTypes(elements);
        SqlType type = values.isEmpty() ? SqlType.Scalar.VARCHAR : values.getFirst().type();
        return Operation.create(
                Operator.LIST, new ListType(type), values.stream().map(Casts::toExternal).toList());
    }

    /** Returns a list of values of any types, for a runtime function that formats them. */
    public static Expression createMixedList(List<? extends Expression> values) {
        return Operation.create(
                Operator.LIST,
                new SqlType.Opaque(List.class),
                values.stream().map(Casts::toExternal).toList());
    }

    public static SqlType getElementType(Expression list) {
        if (list.type() instanceof ListType(SqlType elementType)) {
            return elementType;
        }
        throw new QueryException("expected an array, but found " + list.type());
    }

    /** Applies {@code container[index]}, which for a struct names a field. */
    public static Expression getItem(Expression container, Expression index) {
        if (container.type() instanceof SqlType.Struct
                && index instanceof Literal(String name, _)) {
            return getField(container, name);
        }
        SqlType type = getElementType(container).toExternal();
        return Casts.fromExternal(
                Call.create(
                        Lists.class,
                        "getElement",
                        type,
                        container,
                        Casts.coerceValue(index, BIGINT)));
    }

    public static Expression getField(Expression struct, String name) {
        List<SqlType.Struct.Field> fields =
                struct.type() instanceof SqlType.Struct type ? type.fields() : List.of();
        List<String> names = fields.stream().map(SqlType.Struct.Field::name).toList();
        List<String> matches =
                names.contains(name)
                        ? List.of(name)
                        : names.stream().filter(name::equalsIgnoreCase).toList();
        if (matches.size() != 1) {
            throw new QueryException(
                    "%.300s has %s field \"%s\""
                            .formatted(
                                    struct.type(),
                                    matches.isEmpty() ? "no" : "more than one",
                                    name));
        }
        int index = names.indexOf(matches.getFirst());
        return Casts.fromExternal(
                Operation.create(
                        Operator.FIELD,
                        fields.get(index).type().toExternal(),
                        List.of(struct, Literal.createInteger(index))));
    }

    static Expression containsElement(Expression list, Expression value) {
        SqlType type = getElementType(list);
        Expression element =
                value instanceof Literal && value.type().isInteger() && type.isNumeric()
                        ? Casts.castValue(value, type)
                        : Casts.coerceValue(value, type);
        return Call.create(
                Lists.class, "containsElement", BOOLEAN, list, Casts.toExternal(element));
    }

    /** Applies {@code value = ANY(list)}, which is null if only a null could match. */
    public static Expression equalsAnyElement(Expression value, Expression list) {
        Expression isFound = containsElement(list, value);
        Expression isEmpty =
                Comparisons.compareValues(
                        Operator.EQUAL,
                        Call.create(Lists.class, "countElements", SqlType.Scalar.INTEGER, list),
                        Literal.createInteger(0));
        Expression mayBeFound =
                Operation.createAnd(
                        List.of(
                                Call.create(Lists.class, "containsNull", BOOLEAN, list),
                                Literal.createNull(BOOLEAN)));
        return Operation.createCase(
                isEmpty, Literal.FALSE, Operation.createOr(List.of(isFound, mayBeFound)));
    }
}
