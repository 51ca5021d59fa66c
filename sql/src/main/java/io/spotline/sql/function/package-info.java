/**
 * SQL's typing rules: each method takes typed expressions, converts them as PostgreSQL would, and
 * returns an expression of runtime calls. Nothing here depends on a parser.
 */
package io.spotline.sql.function;
