package io.spotline.sql.runtime;

import io.spotline.api.MalformedRecordException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** Regular expressions in Java's syntax, with PostgreSQL's flags and replacements. */
public final class Regexes {
    // Java would accept these with another meaning than PostgreSQL's.
    private static final Pattern POSIX_CLASS = Pattern.compile("\\[:\\^?[a-z]+:]");

    // Enough for about a million repetitions. Only the pages in use take memory.
    private static final long LARGE_STACK_BYTES = 512L << 20;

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
        return findMatch(pattern.matcher(text), 0);
    }

    /**
     * Java's matcher recurses for each repetition of a group, so a long text needs a large stack.
     */
    private static boolean findMatch(Matcher matcher, int start) {
        try {
            return matcher.find(start);
        } catch (StackOverflowError _) {
            Executor executor =
                    task -> Thread.ofPlatform().daemon().stackSize(LARGE_STACK_BYTES).start(task);
            return CompletableFuture.supplyAsync(
                            () -> {
                                try {
                                    return Optional.of(matcher.find(start));
                                } catch (StackOverflowError _) {
                                    return Optional.<Boolean>empty();
                                }
                            },
                            executor)
                    .join()
                    .orElseThrow(
                            () ->
                                    new MalformedRecordException(
                                            "the pattern '%.80s' repeats a group too often in a text of %d characters; repeat a class instead, as in [ACGT]+"
                                                    .formatted(
                                                            matcher.pattern(),
                                                            matcher.regionEnd())));
        }
    }

    /** Returns a group of the first match, or null if there is none. */
    public static @Nullable String extractGroup(String text, Pattern pattern, int groupIndex) {
        Matcher matcher = pattern.matcher(text);
        if (groupIndex < 0 || groupIndex > matcher.groupCount()) {
            throw new MalformedRecordException("the pattern has no group " + groupIndex);
        }
        return findMatch(matcher, 0) ? matcher.group(groupIndex) : null;
    }

    /** In {@code replacement}, {@code \1} is the first group and {@code \&} the match. */
    public static String replaceMatches(
            String text, Pattern pattern, String replacement, String flags) {
        Matcher matcher = pattern.matcher(text);
        StringBuilder result = new StringBuilder();
        int end = 0;
        for (int start = 0; findMatch(matcher, start); ) {
            appendReplacement(result.append(text, end, matcher.start()), matcher, replacement);
            end = matcher.end();
            if (!flags.contains("g") || (end == text.length() && matcher.start() == end)) {
                break;
            }
            // After an empty match, the search continues behind a whole code point.
            start = matcher.start() == end ? text.offsetByCodePoints(end, 1) : end;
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
