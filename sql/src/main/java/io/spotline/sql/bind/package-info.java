/**
 * Converts Calcite's syntax trees to plans: resolves names, applies the typing rules, and replaces
 * subqueries with joins. A node that no rule matches is refused with its position. The entry point
 * is {@link io.spotline.sql.bind.ScriptBinder}.
 */
package io.spotline.sql.bind;
