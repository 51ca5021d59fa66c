/** The parts of {@code spotline sql} that need the SQL module, which other commands lack. */
package io.spotline.cli.sql;
