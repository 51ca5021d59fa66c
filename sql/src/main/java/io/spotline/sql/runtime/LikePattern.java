package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A pattern of LIKE. Matching never backtracks over a {@code %}. */
public final class LikePattern {
    // Stands for the underscore in a segment. It is a noncharacter, which a pattern must not have.
    private static final char WILDCARD = '\uFFFF';

    // The parts between the percent signs.
    private final String[] segments;

    private LikePattern(List<String> segments) {
        this.segments = segments.toArray(String[]::new);
    }

    public static LikePattern compilePattern(String pattern, String escape) {
        if (escape.length() > 1 || pattern.indexOf(WILDCARD) >= 0) {
            throw new MalformedRecordException(
                    "LIKE requires an escape of one character, and a pattern without U+FFFF");
        }
        List<String> segments = new ArrayList<>();
        StringBuilder segment = new StringBuilder();
        int index = 0;
        while (index < pattern.length()) {
            char character = pattern.charAt(index++);
            if (escape.indexOf(character) >= 0) {
                if (index == pattern.length()) {
                    throw new MalformedRecordException(
                            "the LIKE pattern '%.80s' ends with its escape".formatted(pattern));
                }
                segment.append(pattern.charAt(index++));
            } else if (character == '%') {
                segments.add(segment.toString());
                segment.setLength(0);
            } else {
                segment.append(character == '_' ? WILDCARD : character);
            }
        }
        segments.add(segment.toString());
        return new LikePattern(segments);
    }

    public static LikePattern toLowerCase(LikePattern pattern) {
        return new LikePattern(Arrays.stream(pattern.segments).map(Strings::toLowerCase).toList());
    }

    public static boolean matchesPattern(String text, LikePattern pattern) {
        String[] segments = pattern.segments;
        int offset = matchSegment(text, 0, segments[0]);
        if (segments.length == 1) {
            return offset == text.length();
        }
        for (int index = 1; offset >= 0 && index < segments.length - 1; index++) {
            offset = findSegment(text, offset, segments[index]);
        }
        String last = segments[segments.length - 1];
        int length = Strings.countCharacters(last);
        return offset >= 0
                && text.codePointCount(offset, text.length()) >= length
                && matchSegment(text, text.offsetByCodePoints(text.length(), -length), last) >= 0;
    }

    /** Returns the end of the first match from {@code start} on, or -1. */
    private static int findSegment(String text, int start, String segment) {
        if (segment.indexOf(WILDCARD) < 0) {
            int index = text.indexOf(segment, start);
            return index < 0 ? -1 : index + segment.length();
        }
        for (int index = start; index < text.length(); index = text.offsetByCodePoints(index, 1)) {
            int end = matchSegment(text, index, segment);
            if (end >= 0) {
                return end;
            }
        }
        return -1;
    }

    /** Returns the end of the match at {@code start}, or -1. */
    private static int matchSegment(String text, int start, String segment) {
        int offset = start;
        for (int index = 0; index < segment.length(); index++) {
            char expected = segment.charAt(index);
            if (offset == text.length()
                    || (expected != WILDCARD && expected != text.charAt(offset))) {
                return -1;
            }
            offset += expected == WILDCARD ? Character.charCount(text.codePointAt(offset)) : 1;
        }
        return offset;
    }
}
