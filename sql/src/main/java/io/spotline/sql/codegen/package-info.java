/**
 * Converts plans to the classes of an ordinary job: a record per shape of rows, a class per
 * function, and a {@code define} method that connects them. It writes class files, never source,
 * and a query's texts become only string constants. The entry point is {@link
 * io.spotline.sql.codegen.JobGenerator}.
 */
package io.spotline.sql.codegen;
