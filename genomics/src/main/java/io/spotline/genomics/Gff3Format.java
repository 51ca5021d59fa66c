package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.ByteArrays;
import io.spotline.api.LineReader;
import io.spotline.api.TabFields;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * GFF3, whose attributes have the form {@code ID=t1;Parent=g1,g2}, with escapes such as {@code
 * %3B}. Comments, directives and the sequences after {@code ##FASTA} are skipped. One task reads
 * each file, because only its earlier lines show that a line is a sequence.
 */
public final class Gff3Format extends FeatureFormat {
    private static final Pattern ESCAPES = Pattern.compile("(?:%[0-9A-Fa-f]{2})++");

    public Gff3Format() {}

    @Override
    public boolean isSplittable() {
        return false;
    }

    @Override
    Predicate<LineReader> createHeaderTest() {
        return new Predicate<>() {
            private boolean isInSequence;

            @Override
            public boolean test(LineReader lines) {
                // Features follow sequences in concatenated files.
                isInSequence =
                        lines.startsWith('>')
                                || (isInSequence
                                        && ByteArrays.findByte(
                                                        lines.getBuffer(),
                                                        lines.getStart(),
                                                        lines.getEnd(),
                                                        (byte) '\t')
                                                == lines.getEnd());
                return isInSequence || BedFormat.isHeaderLine(lines);
            }
        };
    }

    @Override
    String decodeText(TabFields fields, int index) {
        return decodeEscapes(fields, index, fields.decodeString(index));
    }

    @Override
    List<FeatureRecord.Attribute> parseAttributes(TabFields fields, String text) {
        List<FeatureRecord.Attribute> attributes = new ArrayList<>();
        for (String entry : text.split(";", -1)) {
            if (entry.isBlank()) {
                continue;
            }
            int equalsIndex = entry.indexOf('=');
            String name = entry.substring(0, Math.max(equalsIndex, 0)).strip();
            if (name.isEmpty() || name.indexOf('"') >= 0 || entry.indexOf('\t') >= 0) {
                throw fields.createException(
                        ATTRIBUTES_INDEX,
                        "attributes such as ID=g1;Name=a%3Bb; for gene_id \"g1\", use GtfFormat");
            }
            for (String value : entry.substring(equalsIndex + 1).split(",", -1)) {
                attributes.add(
                        new FeatureRecord.Attribute(
                                decodeEscapes(fields, ATTRIBUTES_INDEX, name),
                                decodeEscapes(fields, ATTRIBUTES_INDEX, value)));
            }
        }
        return attributes;
    }

    /** A percent sign without two hexadecimal digits stays, and so does a plus sign. */
    private static String decodeEscapes(TabFields fields, int index, String text) {
        if (text.indexOf('%') < 0) {
            return text;
        }
        return ESCAPES.matcher(text)
                .replaceAll(
                        escapes -> {
                            byte[] bytes = HexFormat.of().withPrefix("%").parseHex(escapes.group());
                            String characters = new String(bytes, UTF_8);
                            if (!ByteArrays.isExactDecoding(characters, bytes, 0, bytes.length)) {
                                throw fields.createException(index, "escapes of UTF-8 text");
                            }
                            return Matcher.quoteReplacement(characters);
                        });
    }
}
