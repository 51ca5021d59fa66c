package io.spotline.sql.bind;

import io.spotline.sql.plan.Expression;
import java.util.List;

/**
 * A value that a query can name.
 *
 * @param tableName empty if it has none
 * @param isHidden whether only a qualified name finds it, as for both columns of a USING
 */
record Field(String tableName, String name, Expression value, boolean isHidden) {
    Field(String name, Expression value) {
        this("", name, value, false);
    }

    static List<Expression> listValues(List<Field> fields) {
        return fields.stream().map(Field::value).toList();
    }

    /** Returns the fields with exactly {@code name}, or else those with it in another case. */
    static List<Field> findMatches(List<Field> fields, String name) {
        List<Field> matches = fields.stream().filter(field -> field.name.equals(name)).toList();
        return matches.isEmpty()
                ? fields.stream().filter(field -> field.name.equalsIgnoreCase(name)).toList()
                : matches;
    }
}
