package io.spotline.storage.object;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;

/**
 * A glob without braces, over a path that is relative to some directory.
 *
 * <p>The JDK's {@code PathMatcher} does not fit: it cannot report a literal prefix, its {@code **}
 * cannot match zero directories, and it matches hidden names.
 *
 * @param literalPrefix the unescaped text before the first wildcard
 */
public record GlobPattern(
        String literalPrefix, boolean isLiteral, boolean isRecursive, Pattern regex) {
    private static final int MAX_ALTERNATIVE_COUNT = 10_000;
    private static final String NOT_HIDDEN = "(?!\\.)";

    /** Returns the globs that the braces of {@code glob} stand for. */
    public static List<String> expandBraces(String glob) {
        List<String> globs = new ArrayList<>();
        addAlternatives(glob, globs);
        return globs;
    }

    private static void addAlternatives(String glob, List<String> globs) {
        List<Integer> delimiterIndexes = new ArrayList<>();
        int depth = 0;
        for (int index = 0; index < glob.length(); index++) {
            char character = glob.charAt(index);
            if (character == '\\') {
                index++;
            } else if (character == '{' ? ++depth == 1 : character == ',' && depth == 1) {
                delimiterIndexes.add(index);
            } else if (character == '}' && depth > 0 && --depth == 0) {
                delimiterIndexes.add(index);
                String prefix = glob.substring(0, delimiterIndexes.getFirst());
                for (int choice = 1; choice < delimiterIndexes.size(); choice++) {
                    String alternative =
                            glob.substring(
                                    delimiterIndexes.get(choice - 1) + 1,
                                    delimiterIndexes.get(choice));
                    addAlternatives(prefix + alternative + glob.substring(index + 1), globs);
                }
                return;
            }
        }
        if (depth > 0) {
            throw new IllegalArgumentException("a { is not closed; write \\{ for the character");
        }
        if (globs.size() == MAX_ALTERNATIVE_COUNT) {
            throw new IllegalArgumentException(
                    "its braces give more than " + MAX_ALTERNATIVE_COUNT + " alternatives");
        }
        globs.add(glob);
    }

    /** Throws {@link IllegalArgumentException} for an invalid character class. */
    public static GlobPattern compileGlob(String glob) {
        StringBuilder regex = new StringBuilder();
        StringBuilder literalPrefix = new StringBuilder();
        boolean isLiteral = true;
        boolean isRecursive = false;
        for (int index = 0; index < glob.length(); ) {
            int codePoint = glob.codePointAt(index);
            boolean isSegmentStart = index == 0 || glob.charAt(index - 1) == '/';
            if (codePoint == '*' || codePoint == '?' || codePoint == '[') {
                isLiteral = false;
                if (isSegmentStart && glob.startsWith("**/", index)) {
                    isRecursive = true;
                    regex.append("(?:" + NOT_HIDDEN + "[^/]*/)*");
                    index += 3;
                    continue;
                }
                regex.append(isSegmentStart ? NOT_HIDDEN : "");
            }
            if (glob.startsWith("**", index)) {
                isRecursive = true;
                regex.append("[^/]*(?:/" + NOT_HIDDEN + "[^/]*)*");
                index += 2;
            } else if (codePoint == '*' || codePoint == '?') {
                regex.append(codePoint == '*' ? "[^/]*" : "[^/]");
                index++;
            } else if (codePoint == '[') {
                index = appendCharacterClass(glob, index + 1, regex);
            } else {
                if (codePoint == '\\' && index + 1 < glob.length()) {
                    codePoint = glob.codePointAt(++index);
                }
                regex.append(quoteCodePoint(codePoint));
                if (isLiteral) {
                    literalPrefix.appendCodePoint(codePoint);
                }
                index += Character.charCount(codePoint);
            }
        }
        try {
            return new GlobPattern(
                    literalPrefix.toString(),
                    isLiteral,
                    isRecursive,
                    Pattern.compile(regex.toString()));
        } catch (PatternSyntaxException e) {
            throw new IllegalArgumentException(e.getDescription(), e);
        }
    }

    public boolean matchesPath(String relativePath) {
        return regex.matcher(relativePath).matches();
    }

    /** Translates the class whose content starts at {@code index}; returns the index after it. */
    private static int appendCharacterClass(String glob, int index, StringBuilder regex) {
        boolean isNegated = glob.startsWith("!", index) || glob.startsWith("^", index);
        int startIndex = isNegated ? index + 1 : index;
        int endIndex = glob.indexOf(']', startIndex + 1);
        if (endIndex < 0) {
            throw new IllegalArgumentException("a [ is not closed; write \\[ for the character");
        }
        regex.append(isNegated ? "(?!/)[^" : "(?!/)[");
        glob.substring(startIndex, endIndex)
                .codePoints()
                .forEach(
                        codePoint ->
                                regex.append(codePoint == '-' ? "-" : quoteCodePoint(codePoint)));
        regex.append(']');
        return endIndex + 1;
    }

    private static String quoteCodePoint(int codePoint) {
        return "\\x{" + Integer.toHexString(codePoint) + "}";
    }
}
