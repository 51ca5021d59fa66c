package io.spotline.api;

import java.util.function.Function;

/**
 * The function of {@link Dataset#writeText} for SQL's {@code COPY}. Its rows have RFC 4180 quoting
 * and an empty field for null, which the output's manifest records for the readers.
 */
@FunctionalInterface
public interface CsvRowFormatter<T> extends Function<T, String> {}
