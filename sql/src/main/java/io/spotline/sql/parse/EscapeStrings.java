package io.spotline.sql.parse;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** PostgreSQL's literals with backslash escapes, such as {@code E'a\tb'}. */
final class EscapeStrings {
    private static final Pattern BYTE = Pattern.compile("\\\\(?:([0-7]{1,3})|x(\\p{XDigit}{1,2}))");
    private static final Pattern ESCAPE =
            Pattern.compile(
                    "(?:" + BYTE + ")++|\\\\(u\\p{XDigit}{4}|U\\p{XDigit}{8}|.)|''",
                    Pattern.DOTALL);
    private static final int CHARACTER_GROUP = 3;

    private EscapeStrings() {}

    /** Returns the literal in plain quotes, or none if its escapes are not Unicode text. */
    static Optional<String> respellLiteral(String literal) {
        Matcher escape = ESCAPE.matcher(literal.substring(2, literal.length() - 1));
        StringBuilder text = new StringBuilder();
        try {
            while (escape.find()) {
                escape.appendReplacement(text, Matcher.quoteReplacement(decodeEscape(escape)));
            }
        } catch (CharacterCodingException | IllegalArgumentException _) {
            return Optional.empty();
        }
        return Optional.of("'" + escape.appendTail(text).toString().replace("'", "''") + "'")
                .filter(UTF_8.newEncoder()::canEncode);
    }

    private static String decodeEscape(MatchResult escape) throws CharacterCodingException {
        if (escape.group().equals("''")) {
            return "'";
        }
        return switch (escape.group(CHARACTER_GROUP)) {
            case null -> decodeBytes(escape.group());
            case "b" -> "\b";
            case "f" -> "\f";
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case String code when code.matches("[uU].*") ->
                    Character.toString(Integer.parseInt(code.substring(1), 16));
            case String character -> character;
        };
    }

    private static String decodeBytes(String escapes) throws CharacterCodingException {
        StringBuilder bytes = new StringBuilder();
        BYTE.matcher(escapes)
                .results()
                .forEach(
                        match ->
                                bytes.append(
                                        (char)
                                                (0xff
                                                        & (match.group(1) == null
                                                                ? Integer.parseInt(
                                                                        match.group(2), 16)
                                                                : Integer.parseInt(
                                                                        match.group(1), 8)))));
        return UTF_8.newDecoder()
                .decode(ByteBuffer.wrap(bytes.toString().getBytes(ISO_8859_1)))
                .toString();
    }
}
