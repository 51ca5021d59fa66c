package io.spotline.api;

import java.util.Optional;

/**
 * The dialect of a delimited file with RFC 4180 quoting. Start from {@link #DEFAULT}.
 *
 * @param separator one or more characters
 * @param hasHeader whether columns map to components by name, rather than by position
 * @param nullMarker the unquoted text that stands for null
 * @param section the section that holds the table, as in an Illumina sample sheet
 * @param isSplittable whether several tasks can share one file
 * @param rejectsStrayQuotes whether a row of several lines is an error if each line would be a
 *     complete row without quoting, unless SQL's COPY has written it
 */
public record CsvOptions(
        String separator,
        boolean hasHeader,
        Optional<String> nullMarker,
        Optional<String> section,
        boolean isSplittable,
        boolean rejectsStrayQuotes) {
    /** Commas and a header. An empty field is null. */
    public static final CsvOptions DEFAULT =
            new CsvOptions(",", true, Optional.empty(), Optional.empty(), true);

    public CsvOptions {
        if (!separator.matches("[^\"\r\n]+")) {
            throw new IllegalArgumentException(
                    "separator=\"%s\" must not be empty or contain a quote or a line break"
                            .formatted(separator));
        }
    }

    public CsvOptions(
            String separator,
            boolean hasHeader,
            Optional<String> nullMarker,
            Optional<String> section,
            boolean isSplittable) {
        this(separator, hasHeader, nullMarker, section, isSplittable, false);
    }

    public CsvOptions withSeparator(String separator) {
        return new CsvOptions(
                separator, hasHeader, nullMarker, section, isSplittable, rejectsStrayQuotes);
    }

    /** Maps columns by position. A row may end with a separator, as in TPC-H's files. */
    public CsvOptions withoutHeader() {
        return new CsvOptions(
                separator, false, nullMarker, section, isSplittable, rejectsStrayQuotes);
    }

    /** Reads only the unquoted {@code nullMarker} as null, and an empty field as a value. */
    public CsvOptions withNullMarker(String nullMarker) {
        return new CsvOptions(
                separator,
                hasHeader,
                Optional.of(nullMarker),
                section,
                isSplittable,
                rejectsStrayQuotes);
    }

    /** Reads the table between the line {@code [section]} and the next such line. */
    public CsvOptions withSection(String section) {
        return new CsvOptions(
                separator,
                hasHeader,
                nullMarker,
                Optional.of(section),
                isSplittable,
                rejectsStrayQuotes);
    }

    public CsvOptions withoutSplitting() {
        return new CsvOptions(separator, hasHeader, nullMarker, section, false, rejectsStrayQuotes);
    }

    /** For files that may have no quoting, as most with tabs do. */
    public CsvOptions withoutStrayQuotes() {
        return new CsvOptions(separator, hasHeader, nullMarker, section, isSplittable, true);
    }

    /** Stored jobs have a digest of this text, so it omits a false {@code rejectsStrayQuotes}. */
    @Override
    public String toString() {
        return "CsvOptions[separator=%s, hasHeader=%s, nullMarker=%s, section=%s, isSplittable=%s%s]"
                .formatted(
                        separator,
                        hasHeader,
                        nullMarker,
                        section,
                        isSplittable,
                        rejectsStrayQuotes ? ", rejectsStrayQuotes=true" : "");
    }
}
