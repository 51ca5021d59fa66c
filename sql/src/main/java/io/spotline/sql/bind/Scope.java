package io.spotline.sql.bind;

import io.spotline.sql.function.ListFunctions;
import io.spotline.sql.plan.Expression;
import io.spotline.sql.plan.QueryException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one FROM clause, or named queries, inside the enclosing scopes.
 *
 * @param queriesByName ignores the case of names
 * @param initialQueriesByName in a view's scope, {@code queriesByName} at the view's creation
 */
record Scope(
        @Nullable Scope outer,
        List<Field> fields,
        Map<String, NamedQuery> queriesByName,
        Map<String, NamedQuery> initialQueriesByName) {
    static final Scope EMPTY = new Scope(null, List.of(), Map.of());

    /** A view or an item of WITH. References bind it in its own context and scope. */
    record NamedQuery(List<String> columnNames, SqlNode query, Context context, Scope scope) {}

    Scope(@Nullable Scope outer, List<Field> fields, Map<String, NamedQuery> queriesByName) {
        this(outer, fields, queriesByName, Map.of());
    }

    Scope withFields(List<Field> innerFields) {
        return new Scope(this, innerFields, Map.of());
    }

    Scope withQuery(String name, List<String> columnNames, SqlNode query, Context context) {
        Map<String, NamedQuery> queries = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        queries.put(name, new NamedQuery(columnNames, query, context, this));
        return new Scope(this, List.of(), queries);
    }

    Optional<NamedQuery> findQuery(String name) {
        if (queriesByName.containsKey(name)) {
            return Optional.of(queriesByName.get(name));
        }
        return outer == null ? Optional.empty() : outer.findQuery(name);
    }

    /** Returns the definition of {@code name} when the enclosing view, if any, was created. */
    Optional<NamedQuery> findInitialQuery(String name) {
        return outer == null || queriesByName.containsKey(name)
                ? Optional.ofNullable(initialQueriesByName.get(name))
                : outer.findInitialQuery(name);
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
