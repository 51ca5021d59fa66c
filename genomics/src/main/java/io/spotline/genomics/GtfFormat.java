package io.spotline.genomics;

import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * GTF, whose attributes have the form {@code gene_id "g1"; level 2;}. A list such as {@code tag
 * "a","b";} gives an attribute per value. Comment, track and browser lines are skipped.
 */
public final class GtfFormat extends FeatureFormat {
    private static final Pattern QUOTED_VALUE = Pattern.compile("\"([^\"]*+)\"");
    private static final Pattern VALUE_LIST =
            Pattern.compile("\"[^\"]*+\"(?:[, ]++\"[^\"]*+\")++(?=[ \t]*+(?:;|$)|[ \t]++#)");

    private static final Pattern VALUE_END = Pattern.compile("\"[ \t]*+;");
    private static final Pattern SPACED_COMMENT = Pattern.compile("[ \t]#");

    public GtfFormat() {}

    @Override
    Predicate<LineReader> createHeaderTest() {
        return BedFormat::isHeaderLine;
    }

    @Override
    String decodeText(TabFields fields, int index) {
        return fields.decodeString(index);
    }

    @Override
    List<FeatureRecord.Attribute> parseAttributes(TabFields fields, String text) {
        List<FeatureRecord.Attribute> attributes = new ArrayList<>();
        Matcher list = VALUE_LIST.matcher(text);
        for (int index = skipCharacters(text, 0, "; \t");
                index < text.length() && text.charAt(index) != '#';
                index = skipCharacters(text, index, "; \t")) {
            int nameEnd = findCharacter(text, index, " \t;=\"");
            int valueStart = skipCharacters(text, nameEnd, " \t");
            boolean isQuoted = text.startsWith("\"", valueStart);
            int firstValueEnd = isQuoted ? text.indexOf('"', valueStart + 1) : -1;
            if (firstValueEnd >= 0
                    && !text.startsWith(";", firstValueEnd + 1)
                    && nameEnd > index
                    && valueStart > nameEnd
                    && list.region(valueStart, text.length()).lookingAt()) {
                String name = text.substring(index, nameEnd);
                QUOTED_VALUE
                        .matcher(list.group())
                        .results()
                        .forEach(
                                value ->
                                        attributes.add(
                                                new FeatureRecord.Attribute(name, value.group(1))));
                index = list.end();
                continue;
            }
            int valueEnd =
                    isQuoted
                            ? findClosingQuote(text, valueStart)
                            : findUnquotedEnd(text, valueStart);
            if (nameEnd == index
                    || valueStart == nameEnd
                    || valueEnd < 0
                    || (!isQuoted && text.startsWith("\"", valueEnd))) {
                throw fields.createException(
                        ATTRIBUTES_INDEX,
                        "attributes such as gene_id \"g1\"; for ID=g1, use Gff3Format");
            }
            attributes.add(
                    new FeatureRecord.Attribute(
                            text.substring(index, nameEnd),
                            isQuoted
                                    ? text.substring(valueStart + 1, valueEnd)
                                    : text.substring(valueStart, valueEnd).strip()));
            index = isQuoted ? valueEnd + 1 : valueEnd;
        }
        return attributes;
    }

    /**
     * GTF has no escapes, so a value ends at a quote before a separator. Returns -1 without one, or
     * if the value has the opening quote of another, as after a missing semicolon.
     */
    private static int findClosingQuote(String text, int openingIndex) {
        int index = openingIndex;
        for (int count = 0; count < 2 && (index = text.indexOf('"', index + 1)) >= 0; ) {
            int nextIndex = skipCharacters(text, index + 1, " \t");
            if (nextIndex == text.length()
                    || text.charAt(nextIndex) == ';'
                    || isComment(text, nextIndex)) {
                return index;
            }
            count += text.charAt(index - 1) == '\\' ? 0 : 1;
        }
        return -1;
    }

    /** A last value without a semicolon ends at a comment. */
    private static int findUnquotedEnd(String text, int start) {
        int end = findCharacter(text, start, ";\"");
        if (text.startsWith(";", end)) {
            return end;
        }
        Matcher comment = SPACED_COMMENT.matcher(text).region(start, end);
        return comment.find() ? comment.start() : end;
    }

    /**
     * An unpaired quote in the rest ends a value, unless a space sets the rest apart and no
     * semicolon follows a quote in it.
     */
    private static boolean isComment(String text, int start) {
        return text.charAt(start) == '#'
                && (text.chars().skip(start).filter(character -> character == '"').count() % 2 == 0
                        || (text.charAt(start - 1) != '"' && !VALUE_END.matcher(text).find(start)));
    }

    private static int skipCharacters(String text, int start, String characters) {
        int index = start;
        while (index < text.length() && characters.indexOf(text.charAt(index)) >= 0) {
            index++;
        }
        return index;
    }

    private static int findCharacter(String text, int start, String characters) {
        int index = start;
        while (index < text.length() && characters.indexOf(text.charAt(index)) < 0) {
            index++;
        }
        return index;
    }
}
