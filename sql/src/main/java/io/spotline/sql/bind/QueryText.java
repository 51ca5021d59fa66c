package io.spotline.sql.bind;

import java.util.Map;

/**
 * A script with the values of its parameters and the queries behind its table names. Each text is
 * parsed by itself, so a client composes queries without splicing text.
 *
 * @param parameterTypes the type of a parameter: a name that CAST accepts, NUMERIC for the type of
 *     a number with these digits, or NULL. Without one, a value acts as a quoted literal.
 * @param tables scripts that end in a SELECT. References to one instance see the same rows.
 */
public record QueryText(
        String text,
        Map<String, String> parameters,
        Map<String, String> parameterTypes,
        Map<String, QueryText> tables) {
    public QueryText(String text, Map<String, String> parameters) {
        this(text, parameters, Map.of(), Map.of());
    }
}
