package io.spotline.sql.bind;

import io.spotline.sql.bind.Scope.NamedQuery;
import io.spotline.sql.plan.Plan;
import io.spotline.sql.plan.QueryException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Binds the references to views and items of WITH, once if their rows could otherwise differ. */
final class NamedRelations {
    private final IdentityHashMap<NamedQuery, Relation> sharedRelations = new IdentityHashMap<>();
    private final IdentityHashMap<NamedQuery, List<NamedQuery>> dependents =
            new IdentityHashMap<>();
    private final Deque<NamedQuery> enclosingQueries = new ArrayDeque<>();
    private final IdentityHashMap<NamedQuery, List<String>> namesByReplacedQuery =
            new IdentityHashMap<>();

    /**
     * Omits the columns that {@code query} has appended to the {@code initialQuery} that it
     * replaces.
     */
    @SuppressWarnings("ReferenceEquality")
    Relation bindReference(String name, NamedQuery query, NamedQuery initialQuery) {
        Relation relation = bindQuery(name, query).projectFields(name, query.columnNames());
        if (initialQuery == query) {
            return relation;
        }
        List<String> names = namesByReplacedQuery.get(initialQuery);
        if (names == null) {
            names = listNames(bindReference(name, initialQuery, initialQuery).fields());
            namesByReplacedQuery.put(initialQuery, names);
        }
        List<Field> fields = relation.fields().stream().limit(names.size()).toList();
        return listNames(fields).equals(names) ? new Relation(relation.plan(), fields) : relation;
    }

    private static List<String> listNames(List<Field> fields) {
        return fields.stream().map(field -> field.name().toLowerCase(Locale.ROOT)).toList();
    }

    @SuppressWarnings("ReferenceEquality")
    private Relation bindQuery(String name, NamedQuery query) {
        if (enclosingQueries.stream().anyMatch(enclosing -> enclosing == query)) {
            throw new QueryException("the view \"%s\" refers to itself".formatted(name));
        } else if (!enclosingQueries.isEmpty()) {
            dependents
                    .computeIfAbsent(query, _ -> new ArrayList<>())
                    .add(enclosingQueries.element());
        }
        Relation relation = sharedRelations.get(query);
        if (relation == null) {
            enclosingQueries.push(query);
            try {
                relation =
                        new QueryBinder(query.context(), query.scope())
                                .bindQuery(query.query())
                                .share();
            } finally {
                enclosingQueries.pop();
            }
            if (relation.plan() instanceof Plan.Shared) {
                sharedRelations.put(query, relation);
            }
        }
        return relation;
    }

    /** Discards the relations that have read {@code query}, directly or indirectly. */
    void invalidateQuery(NamedQuery query) {
        sharedRelations.remove(query);
        Objects.requireNonNullElse(dependents.remove(query), List.<NamedQuery>of())
                .forEach(this::invalidateQuery);
    }
}
