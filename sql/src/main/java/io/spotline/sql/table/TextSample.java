package io.spotline.sql.table;

import io.spotline.sql.plan.Column;
import io.spotline.sql.plan.Provenance;
import io.spotline.sql.plan.SqlType;
import io.spotline.sql.plan.SqlType.Scalar;
import io.spotline.sql.runtime.TextValues;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the sampled values of a text column whether it holds numbers or dates that no parser
 * takes. They can be read, but their order as text would be a wrong answer.
 */
final class TextSample {
    private static final String DIGITS =
            "(0|[1-9]\\d*+([,.' \\u00a0\\u202f]\\d{3}(?!\\d))*+)([,.]\\d++)?([eE][-+]?\\d++)?";
    private static final Pattern FORMATTED_NUMBER =
            Pattern.compile(
                    "([<>]=? ?)?[-+\\u2212(]?(\\p{Sc} ?-?)?" + DIGITS + "(\\h?[%\\p{Sc}])?\\)?");
    private static final String MONTH =
            "(?i:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]{0,6}";
    // A year that precedes a month and a day of two digits sorts correctly.
    private static final Pattern SORTABLE_DATE =
            Pattern.compile("\\d{4}[-/.]\\d\\d[-/.]\\d\\d([ T]\\d\\d.*)?");
    private static final Pattern FORMATTED_DATE =
            Pattern.compile(
                    "(\\d\\d?/\\d\\d?/\\d\\d|\\d\\d?[-/.]\\d\\d?[-/.]\\d{4}|\\d{4}[-/.]\\d\\d?[-/.]\\d\\d?"
                            + "|\\d\\d?[- ]%1$s[- ]\\d\\d(\\d\\d)?|%1$s \\d\\d?, \\d{4})([ T]\\d.*)?"
                                    .formatted(MONTH));
    private static final Pattern MISSING_VALUE =
            Pattern.compile(
                    "(?i)#[A-Z][A-Z/0]*[!?]?|N[/.]?[AD]\\.?|NULL|None|NaT|missing|unknown|\\\\N|[-.?]");
    // Such a column has identifiers, of which some look like numbers.
    private static final Pattern TELEPHONE_NUMBER = Pattern.compile("\\+[1-9]\\d{7,14}");

    // Such values alone leave a column text, since they can be names or have grouped digits.
    private static final Pattern AMBIGUOUS_NUMBER =
            Pattern.compile("\\d+[eE]\\d+|-?[1-9]\\d{0,2}\\.\\d{3}");

    private static final Pattern UNSIGNED_NUMBER = Pattern.compile("\\d+(\\.\\d+)?");

    private @Nullable String formattedValue;
    private @Nullable String missingValue;
    private @Nullable String plainNumber;
    // Unsigned numbers with equally many integer digits sort correctly. Others count as -1.
    private final Set<Integer> integerLengths = new HashSet<>();
    private boolean hasPlainDate;
    private boolean hasOtherText;

    void addValue(String text) {
        if (hasOtherText) {
            return;
        } else if (MISSING_VALUE.matcher(text).matches()) {
            missingValue = text;
        } else if (TELEPHONE_NUMBER.matcher(text).matches()) {
            hasOtherText = true;
        } else if (SORTABLE_DATE.matcher(text).matches()) {
            hasPlainDate = true;
        } else if (isPlainNumber(text)) {
            plainNumber = text;
            integerLengths.add(
                    UNSIGNED_NUMBER.matcher(text).matches() ? (text + ".").indexOf('.') : -1);
        } else if (FORMATTED_NUMBER.matcher(text).matches()
                || FORMATTED_DATE.matcher(text).matches()) {
            formattedValue = formattedValue == null ? text : formattedValue;
        } else {
            hasOtherText = true;
        }
    }

    private static boolean isPlainNumber(String text) {
        return TextValues.parseDouble(text) != null && !AMBIGUOUS_NUMBER.matcher(text).matches();
    }

    Column createColumn(String name, SqlType type) {
        String example =
                Stream.of(
                                formattedValue,
                                hasPlainDate || plainNumber != null ? missingValue : null,
                                integerLengths.size() > 1 || integerLengths.contains(-1)
                                        ? plainNumber
                                        : null)
                        .filter(Objects::nonNull)
                        .findFirst()
                        .orElse(null);
        return new Column(
                name,
                type,
                type != Scalar.VARCHAR || hasOtherText || example == null
                        ? Provenance.NONE
                        : new Provenance.FormattedText(name, example, formattedValue != null));
    }
}
