/** The table functions. They read the schemas and statistics of files while a query is planned. */
package io.spotline.sql.table;
