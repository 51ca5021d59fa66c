package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Regular expressions in Java's syntax, with PostgreSQL's flags and replacements. */
public final class Regexes {
    // Java would accept these with another meaning than PostgreSQL's.
    private static final Pattern POSIX_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");

    private Regexes() {}

    public static Pattern compilePattern(String pattern, String flags) {
        if (!flags.matches("[gi]*")) {
            throw new MalformedRecordException("flags='" + flags + "' may have only g and i");
        }
        if (POSIX_CLASS.matcher(pattern).find()) {
            throw new MalformedRecordException(
                    "the pattern '%.80s' has a POSIX class; write \\p{Alpha} for [:alpha:]"
                            .formatted(pattern));
        }
        int caseFlags = flags.contains("i") ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0;
        try {
            return Pattern.compile(pattern, Pattern.DOTALL | Pattern.UNIX_LINES | caseFlags);
        } catch (PatternSyntaxException exception) {
            throw new MalformedRecordException(
                    "the pattern '%.80s' is invalid: %s"
                            .formatted(pattern, exception.getDescription()));
        }
    }

    public static boolean containsMatch(String text, Pattern pattern) {
        return pattern.matcher(text).find();
    }

    /** Returns a group of the first match, or null if there is none. */
    public static @Nullable String extractGroup(String text, Pattern pattern, int groupIndex) {
        Matcher matcher = pattern.matcher(text);
        if (groupIndex < 0 || groupIndex > matcher.groupCount()) {
            throw new MalformedRecordException("the pattern has no group " + groupIndex);
        }
        return matcher.find() ? matcher.group(groupIndex) : null;
    }

    /** In {@code replacement}, {@code \1} is the first group and {@code \&} the match. */
    public static String replaceMatches(
            String text, Pattern pattern, String replacement, String flags) {
        Matcher matcher = pattern.matcher(text);
        StringBuilder result = new StringBuilder();
        int end = 0;
        boolean replacesNext = true;
        while (replacesNext && matcher.find()) {
            if (matcher.start() < text.length()
                    && Character.isLowSurrogate(text.charAt(matcher.start()))) {
                // After an empty match, the matcher advances by one char.
                continue;
            }
            appendReplacement(result.append(text, end, matcher.start()), matcher, replacement);
            end = matcher.end();
            replacesNext = flags.contains("g");
        }
        return result.append(text, end, text.length()).toString();
    }

    private static void appendReplacement(StringBuilder result, Matcher match, String replacement) {
        int index = 0;
        while (index < replacement.length()) {
            char character = replacement.charAt(index++);
            char next = index < replacement.length() ? replacement.charAt(index) : ' ';
            int group = next == '&' ? 0 : next >= '1' && next <= '9' ? next - '0' : -1;
            if (character != '\\' || group < 0) {
                result.append(character);
            } else if (group <= match.groupCount() && match.group(group) != null) {
                result.append(match.group(group));
            }
            if (character == '\\' && (group >= 0 || next == '\\')) {
                index++;
            }
        }
    }
}
