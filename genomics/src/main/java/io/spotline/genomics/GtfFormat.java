package io.spotline.genomics;

import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * GTF, whose attributes have the form {@code gene_id "g1"; level 2;}. Comment, track and browser
 * lines are skipped.
 */
public final class GtfFormat extends FeatureFormat {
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
        for (int index = skipCharacters(text, 0, "; \t");
                index < text.length() && text.charAt(index) != '#';
                index = skipCharacters(text, index, "; \t")) {
            int nameEnd = findCharacter(text, index, " \t;=\"");
            int valueStart = skipCharacters(text, nameEnd, " \t");
            boolean isQuoted = text.startsWith("\"", valueStart);
            int valueEnd =
                    isQuoted
                            ? findClosingQuote(text, valueStart)
                            : findCharacter(text, valueStart, ";\"");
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
        for (int count = 0; count < 2 && (index = text.indexOf('"', index + 1)) >= 0; count++) {
            int nextIndex = skipCharacters(text, index + 1, " \t");
            if (nextIndex == text.length() || ";#".indexOf(text.charAt(nextIndex)) >= 0) {
                return index;
            }
        }
        return -1;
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
