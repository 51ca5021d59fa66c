package io.spotline.sql.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.MalformedRecordException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.StringJoiner;

/** Functions of text. Lengths and positions count code points, from 1. */
public final class Strings {
    private static final int MAX_LENGTH = 1 << 28;

    private Strings() {}

    /** Compares code points, which gives the order of the UTF-8 bytes. */
    public static int compareValues(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    public static int countCharacters(String text) {
        return text.codePointCount(0, text.length());
    }

    public static int countBytes(String text) {
        return text.getBytes(UTF_8).length;
    }

    public static String concatTexts(String left, String right) {
        return left.concat(right);
    }

    /** Skips null elements, and flattens nested lists. */
    public static String joinTexts(List<?> texts, String separator) {
        StringJoiner result = new StringJoiner(separator);
        for (Object text : Lists.flattenList(texts)) {
            if (text != null) {
                result.add(Formats.formatElement(text));
            }
        }
        return result.toString();
    }

    public static String toLowerCase(String text) {
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(code -> result.appendCodePoint(Character.toLowerCase(code)));
        return result.toString();
    }

    public static String toUpperCase(String text) {
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(code -> result.appendCodePoint(Character.toUpperCase(code)));
        return result.toString();
    }

    public static String getSubstring(String text, long start) {
        return sliceText(text, Math.max(start, 1) - 1, Long.MAX_VALUE);
    }

    public static String getSubstring(String text, long start, long length) {
        if (length < 0) {
            throw new MalformedRecordException("substring has the negative length " + length);
        }
        return sliceText(
                text, Math.max(start, 1) - 1, Math.max(Integers.add(start, length), 1) - 1);
    }

    public static String getPrefix(String text, long length) {
        return sliceText(text, 0, length < 0 ? countCharacters(text) + length : length);
    }

    public static String getSuffix(String text, long length) {
        return sliceText(
                text, length < 0 ? -length : countCharacters(text) - length, Long.MAX_VALUE);
    }

    private static String sliceText(String text, long start, long end) {
        int count = countCharacters(text);
        int first = Math.clamp(start, 0, count);
        int last = Math.clamp(end, first, count);
        return count == text.length()
                ? text.substring(first, last)
                : text.substring(
                        text.offsetByCodePoints(0, first), text.offsetByCodePoints(0, last));
    }

    /** Returns 0 if {@code part} does not occur. */
    public static int findPosition(String text, String part) {
        int index = text.indexOf(part);
        return index < 0 ? 0 : text.codePointCount(0, index) + 1;
    }

    public static boolean containsText(String text, String part) {
        return text.contains(part);
    }

    public static boolean hasPrefix(String text, String prefix) {
        return text.startsWith(prefix);
    }

    public static boolean hasSuffix(String text, String suffix) {
        return text.endsWith(suffix);
    }

    public static String trimStart(String text, String characters) {
        int start = 0;
        while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
            start = text.offsetByCodePoints(start, 1);
        }
        return text.substring(start);
    }

    public static String trimEnd(String text, String characters) {
        int end = text.length();
        while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
            end = text.offsetByCodePoints(end, -1);
        }
        return text.substring(0, end);
    }

    public static String trimEnds(String text, String characters) {
        return trimEnd(trimStart(text, characters), characters);
    }

    public static String padStart(String text, long length, String fill) {
        return createPadding(text, length, fill) + sliceText(text, 0, length);
    }

    public static String padEnd(String text, long length, String fill) {
        return sliceText(text, 0, length) + createPadding(text, length, fill);
    }

    private static String createPadding(String text, long length, String fill) {
        long count = Math.max(length, 0) - countCharacters(text);
        return fill.isEmpty()
                ? ""
                : sliceText(repeatText(fill, Math.ceilDiv(count, countCharacters(fill))), 0, count);
    }

    public static String repeatText(String text, long count) {
        if ((double) count * text.length() > MAX_LENGTH) {
            throw new MalformedRecordException("a text would exceed " + MAX_LENGTH + " characters");
        }
        return text.repeat(Math.clamp(count, 0, MAX_LENGTH));
    }

    public static String replaceText(String text, String part, String replacement) {
        return part.isEmpty() ? text : text.replace(part, replacement);
    }

    public static String reverseText(String text) {
        return new StringBuilder(text).reverse().toString();
    }

    /** Removes the characters of {@code from} that have no counterpart in {@code to}. */
    public static String translateText(String text, String from, String to) {
        int[] replacements = to.codePoints().toArray();
        StringBuilder result = new StringBuilder(text.length());
        for (int code : text.codePoints().toArray()) {
            int offset = from.indexOf(code);
            int index = offset < 0 ? -1 : from.codePointCount(0, offset);
            if (index < replacements.length) {
                result.appendCodePoint(index < 0 ? code : replacements[index]);
            }
        }
        return result.toString();
    }

    public static List<String> splitText(String text, String separator) {
        List<String> parts = new ArrayList<>();
        int start = 0;
        for (int end; !separator.isEmpty() && (end = text.indexOf(separator, start)) >= 0; ) {
            parts.add(text.substring(start, end));
            start = end + separator.length();
        }
        if (!text.isEmpty()) {
            parts.add(text.substring(start));
        }
        return parts;
    }

    public static List<String> splitCharacters(String text) {
        return text.codePoints().mapToObj(Character::toString).toList();
    }

    /** A negative {@code position} counts from the end. */
    public static String getPart(String text, String separator, long position) {
        if (position == 0) {
            throw new MalformedRecordException("the position of split_part must not be 0");
        }
        List<String> parts = splitText(text, separator);
        long index = position > 0 ? position - 1 : parts.size() + position;
        return index >= 0 && index < parts.size() ? parts.get((int) index) : "";
    }

    public static int getFirstCodePoint(String text) {
        return text.isEmpty() ? 0 : text.codePointAt(0);
    }

    public static String fromCodePoint(long code) {
        if (code <= 0
                || code > Character.MAX_CODE_POINT
                || Character.getType((int) code) == Character.SURROGATE) {
            throw new MalformedRecordException(code + " is not the code of a character");
        }
        return Character.toString((int) code);
    }

    public static String computeMd5(String text) throws NoSuchAlgorithmException {
        return HexFormat.of()
                .formatHex(MessageDigest.getInstance("MD5").digest(text.getBytes(UTF_8)));
    }

    public static byte[] parseHex(String digits) {
        return HexFormat.of().parseHex(digits);
    }
}
