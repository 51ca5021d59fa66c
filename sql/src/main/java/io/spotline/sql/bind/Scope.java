package io.spotline.sql.bind;

import io.spotline.sql.function.ListFunctions;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.QueryException;
import java.util.List;
import java.util.Optional;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The fields of one FROM clause or one named query, inside the enclosing scopes. */
record Scope(@Nullable Scope outer, List<Field> fields, @Nullable QueryName queryName) {
    static final Scope EMPTY = new Scope(null, List.of(), null);

    /** A view or an item of WITH. References bind it in its own context and scope. */
    record NamedQuery(List<String> columnNames, SqlNode query, Context context, Scope scope) {}

    record QueryName(String name, NamedQuery query) {}

    Scope withFields(List<Field> innerFields) {
        return new Scope(this, innerFields, null);
    }

    Scope withQuery(String name, List<String> columnNames, SqlNode query, Context context) {
        return withQuery(name, new NamedQuery(columnNames, query, context, this));
    }

    Scope withQuery(String name, NamedQuery query) {
        return new Scope(this, List.of(), new QueryName(name, query));
    }

    Optional<NamedQuery> findQuery(String name) {
        if (queryName != null && queryName.name.equalsIgnoreCase(name)) {
            return Optional.of(queryName.query);
        }
        return outer == null ? Optional.empty() : outer.findQuery(name);
    }

    /** With an empty {@code tableName}, returns the fields that need no qualifier. */
    List<Field> listFields(String tableName) {
        return fields.stream()
                .filter(
                        field ->
                                tableName.isEmpty()
                                        ? !field.isHidden()
                                        : field.tableName().equalsIgnoreCase(tableName))
                .toList();
    }

    /** Resolves {@code column} or {@code table.column}, and then the fields of structs. */
    Optional<Expression> findValue(List<String> names) {
        return findValue(names, /* isQualified= */ true)
                .or(() -> findValue(names, /* isQualified= */ false));
    }

    private Optional<Expression> findValue(List<String> names, boolean isQualified) {
        int nameIndex = isQualified ? 1 : 0;
        if (nameIndex >= names.size()) {
            return Optional.empty();
        }
        List<Field> candidates = listFields(isQualified ? names.getFirst() : "");
        List<Field> matches = Field.findMatches(candidates, names.get(nameIndex));
        if (matches.size() > 1) {
            throw new QueryException(
                    "the column \"%s\" is ambiguous".formatted(String.join(".", names)));
        } else if (matches.isEmpty()) {
            boolean hidesOuterTable = isQualified && !candidates.isEmpty();
            return outer == null || hidesOuterTable
                    ? Optional.empty()
                    : outer.findValue(names, isQualified);
        }
        Expression value = matches.getFirst().value();
        for (String name : names.subList(nameIndex + 1, names.size())) {
            value = ListFunctions.getField(value, name);
        }
        return Optional.of(value);
    }
}
