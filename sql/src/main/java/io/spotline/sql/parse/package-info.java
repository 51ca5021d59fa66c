/** Divides a script into statements, and parses their queries with Calcite's Babel parser. */
package io.spotline.sql.parse;
