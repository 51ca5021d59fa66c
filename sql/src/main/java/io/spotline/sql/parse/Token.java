package io.spotline.sql.parse;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A word, a literal or a symbol of a script, at its offset. */
public record Token(String text, int offset) {
    private static final Pattern NEXT =
            Pattern.compile(
                    "(?<space>[\\s\\u00a0\\ufeff]++|--[^\\r\\n]*+)"
                            + "|[eE]'(?:[^'\\\\]++|''|\\\\.)*+'"
                            + "|(?:[xXnN]|[uU]&)?'(?:[^']++|'')*+'"
                            + "|\"(?:[^\"]++|\"\")*+\""
                            + "|(?:\\d++\\.?\\d*+|\\.\\d++)(?:[eE][-+]?\\d++)?[\\p{L}_]*+"
                            + "|[\\p{L}_$][\\p{L}\\p{N}_$]*+"
                            + "|::|=>|<>|<=|>=|!=|\\|\\||!?~\\*?|/\\*|.",
                    Pattern.DOTALL);
    private static final Pattern COMMENT_DELIMITER = Pattern.compile("/\\*|\\*/");

    /** Omits white space and comments. */
    public static List<Token> splitScript(
            String script, BiFunction<Integer, String, RuntimeException> createError) {
        List<Token> tokens = new ArrayList<>();
        Matcher matcher = NEXT.matcher(script);
        for (int offset = 0; matcher.find(offset); ) {
            Token token = new Token(matcher.group(), offset);
            offset = matcher.end();
            if (token.text.equals("/*")) {
                Matcher delimiter = COMMENT_DELIMITER.matcher(script);
                for (int depth = 1; depth > 0; offset = delimiter.end()) {
                    if (!delimiter.find(offset)) {
                        throw createError.apply(token.offset, "the comment does not end");
                    }
                    depth += delimiter.group().equals("/*") ? 1 : -1;
                }
            } else if (token.text.equals("'") || token.text.equals("\"")) {
                throw createError.apply(token.offset, "the quoted text does not end");
            } else if (token.text.matches("\\.?\\d.*[\\p{L}_]")) {
                throw createError.apply(token.offset, token.text + " is not a number");
            } else if (token.text.regionMatches(/* ignoreCase= */ true, 0, "e'", 0, 2)) {
                String literal =
                        EscapeStrings.respellLiteral(token.text)
                                .orElseThrow(
                                        () ->
                                                createError.apply(
                                                        token.offset,
                                                        "the escapes of %.80s are not Unicode text"
                                                                .formatted(token.text)));
                tokens.add(new Token(literal, token.offset));
            } else if (matcher.group("space") == null) {
                tokens.add(token);
            }
        }
        return tokens;
    }

    public boolean matchesText(String expected) {
        return text.equalsIgnoreCase(expected);
    }

    boolean isString() {
        return text.startsWith("'");
    }

    public boolean isName() {
        return text.startsWith("\"")
                || ((Character.isLetter(text.codePointAt(0)) || text.startsWith("_"))
                        && !text.endsWith("'"));
    }

    /** Returns a name or a string without its quotes. */
    public String unquoteText() {
        String quote = text.substring(0, 1);
        return isString() || quote.equals("\"")
                ? text.substring(1, text.length() - 1).replace(quote + quote, quote)
                : text;
    }
}
