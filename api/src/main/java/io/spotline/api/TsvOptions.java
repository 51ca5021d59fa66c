package io.spotline.api;

import java.util.Optional;

/**
 * How TSV fields map to values. Start from {@link #DEFAULT}. For an exact round trip, give the
 * writer and the reader the same options, with a null marker and literal quotes.
 *
 * @param nullMarker the only text that stands for null. Without it, null is written as a period,
 *     and a period or an empty field is read as null.
 * @param hasLiteralQuotes whether a field such as {@code "a, b"} is read with its quotes. Otherwise
 *     it is rejected, because a spreadsheet saves the value {@code a, b} that way.
 * @param commentPrefix the start of the lines that readers skip
 */
public record TsvOptions(
        Optional<String> nullMarker, boolean hasLiteralQuotes, Optional<String> commentPrefix) {
    public static final TsvOptions DEFAULT = new TsvOptions(Optional.empty(), false);

    public TsvOptions {
        if (nullMarker.isPresent() && !nullMarker.get().matches("[!-~]*")) {
            throw new IllegalArgumentException(
                    "nullMarker=\"%s\" must be printable ASCII without spaces, such as NA or \\N"
                            .formatted(nullMarker.get()));
        }
        if (commentPrefix.isPresent() && !commentPrefix.get().matches("[\\p{Punct}&&[^-]][!-~]*")) {
            throw new IllegalArgumentException(
                    "commentPrefix=\"%s\" must start with punctuation other than a minus sign, such as #"
                            .formatted(commentPrefix.get()));
        }
    }

    public TsvOptions(Optional<String> nullMarker, boolean hasLiteralQuotes) {
        this(nullMarker, hasLiteralQuotes, Optional.empty());
    }

    /** With a marker, writing a row that would not be read back as it is fails the job. */
    public TsvOptions withNullMarker(String nullMarker) {
        return new TsvOptions(Optional.of(nullMarker), hasLiteralQuotes, commentPrefix);
    }

    public TsvOptions withLiteralQuotes() {
        return new TsvOptions(nullMarker, true, commentPrefix);
    }

    /** Readers then skip the lines that start with {@code prefix}, also before the header. */
    public TsvOptions withCommentPrefix(String prefix) {
        return new TsvOptions(nullMarker, hasLiteralQuotes, Optional.of(prefix));
    }

    /** Stored jobs have a digest of this text, so it omits an absent {@code commentPrefix}. */
    @Override
    public String toString() {
        return "TsvOptions[nullMarker=%s, hasLiteralQuotes=%s%s]"
                .formatted(
                        nullMarker,
                        hasLiteralQuotes,
                        commentPrefix.map(", commentPrefix="::concat).orElse(""));
    }
}
