package io.spotline.sql.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.genomics.SamRecord;
import io.spotline.sql.runtime.SequencingFiles.Alignment;
import io.spotline.sql.runtime.SequencingFiles.Feature;
import io.spotline.sql.runtime.SequencingFiles.Read;
import io.spotline.sql.runtime.SequencingFiles.Region;
import io.spotline.sql.runtime.SequencingFiles.Variant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The columns of the sequencing tables. Positions start at 0, and exclude the end. */
public final class SequencingFields {
    private static final int UNMAPPED_FLAG = 4;

    private SequencingFields() {}

    public static String getFileName(Alignment row) {
        return row.fileName();
    }

    public static String getFileName(Read row) {
        return row.fileName();
    }

    public static String getFileName(Region row) {
        return row.fileName();
    }

    public static String getFileName(Feature row) {
        return row.fileName();
    }

    public static String getFileName(Variant row) {
        return row.fileName();
    }

    public static String getName(Alignment row) {
        return row.record().readName();
    }

    public static String getName(Read row) {
        return splitTitle(row)[0];
    }

    public static @Nullable String getName(Region row) {
        return row.record().name();
    }

    public static int getFlags(Alignment row) {
        return row.record().flags();
    }

    public static @Nullable String getContig(Alignment row) {
        return dropPlaceholder(row.record().contig());
    }

    public static String getContig(Region row) {
        return row.record().contig();
    }

    public static String getContig(Feature row) {
        return row.record().contig();
    }

    public static String getContig(Variant row) {
        return row.record().contig();
    }

    public static @Nullable Long getStart(Alignment row) {
        return row.record().position() == 0 ? null : row.record().position() - 1L;
    }

    public static long getStart(Region row) {
        return row.record().start();
    }

    public static long getStart(Feature row) {
        return row.record().start() - 1;
    }

    public static long getStart(Variant row) {
        return Math.max(0, row.record().position() - 1);
    }

    /** As in an index, an unmapped read covers only its position, even if it has a CIGAR. */
    public static @Nullable Long getEnd(Alignment row) {
        SamRecord record = row.record();
        boolean isMapped = (record.flags() & UNMAPPED_FLAG) == 0;
        long end = isMapped ? record.computeEndPosition() : record.position();
        return record.position() == 0 ? null : end;
    }

    public static long getEnd(Region row) {
        return row.record().end();
    }

    public static long getEnd(Feature row) {
        return row.record().end();
    }

    /** A variant extends to its END, or else over its reference allele. */
    public static long getEnd(Variant row) {
        String end = findInfo(getInfo(row), "END");
        long position = end != null && end.matches("\\d{1,18}") ? Long.parseLong(end) : 0;
        return position > getStart(row)
                ? position
                : getStart(row) + Math.max(1, row.record().reference().length());
    }

    public static int getMappingQuality(Alignment row) {
        return row.record().mappingQuality();
    }

    public static @Nullable String getCigar(Alignment row) {
        return dropPlaceholder(row.record().cigar());
    }

    public static @Nullable String getMateContig(Alignment row) {
        return row.record().mateContig().equals("=")
                ? getContig(row)
                : dropPlaceholder(row.record().mateContig());
    }

    public static @Nullable Long getMateStart(Alignment row) {
        return row.record().matePosition() == 0 ? null : row.record().matePosition() - 1L;
    }

    public static int getTemplateLength(Alignment row) {
        return row.record().templateLength();
    }

    public static @Nullable String getBases(Alignment row) {
        return dropPlaceholder(decodeText(row.record().bases()));
    }

    public static String getBases(Read row) {
        return decodeText(row.record().bases());
    }

    public static @Nullable String getQualities(Alignment row) {
        return row.record().countBases() == 1 && row.record().qualities().length == 2
                ? "*"
                : dropPlaceholder(decodeText(row.record().qualities()));
    }

    public static String getQualities(Read row) {
        return decodeText(row.record().qualities());
    }

    public static String getTags(Alignment row) {
        return row.record().tags();
    }

    public static @Nullable String getComment(Read row) {
        return splitTitle(row).length > 1 ? splitTitle(row)[1] : null;
    }

    public static @Nullable String getScore(Region row) {
        return row.record().score();
    }

    public static @Nullable Double getScore(Feature row) {
        return row.record().score();
    }

    public static @Nullable String getStrand(Region row) {
        return row.record().strand();
    }

    public static @Nullable String getStrand(Feature row) {
        return row.record().strand();
    }

    public static @Nullable String getOtherColumns(Region row) {
        return row.record().otherColumns();
    }

    public static @Nullable String getSource(Feature row) {
        return row.record().source();
    }

    public static String getType(Feature row) {
        return row.record().type();
    }

    public static @Nullable Integer getPhase(Feature row) {
        return row.record().phase();
    }

    public static List<String> getAttributes(Feature row) {
        return row.record().attributes().stream()
                .map(attribute -> attribute.name() + "=" + attribute.value())
                .toList();
    }

    public static @Nullable String getId(Variant row) {
        return row.record().id();
    }

    public static String getReference(Variant row) {
        return row.record().reference();
    }

    public static List<String> getAlternates(Variant row) {
        return row.record().alternates();
    }

    public static @Nullable Double getQuality(Variant row) {
        return row.record().quality();
    }

    public static @Nullable String getFilter(Variant row) {
        return row.record().filter();
    }

    public static String getInfo(Variant row) {
        return Objects.requireNonNullElse(row.record().info(), "");
    }

    public static String getFormat(Variant row) {
        return Objects.requireNonNullElse(row.record().format(), "");
    }

    public static List<String> getSamples(Variant row) {
        return row.record().samples();
    }

    /** Returns the value of a SAM tag such as {@code NM:i:2}. */
    public static @Nullable String findTag(String tags, String name) {
        String tag = findItem(tags, '\t', name + ":");
        return tag == null || tag.length() < 2 ? null : tag.substring(2);
    }

    /** Returns the first value of an attribute of a GTF or GFF3 feature. */
    public static @Nullable String findAttribute(List<?> attributes, String name) {
        for (Object attribute : attributes) {
            if (attribute instanceof String text && text.startsWith(name + "=")) {
                return text.substring(name.length() + 1);
            }
        }
        return null;
    }

    public static @Nullable String findInfo(String info, String name) {
        return dropMissing(findItem(info, ';', name + "="));
    }

    public static boolean hasFlag(String info, String name) {
        return (";" + info + ";").contains(";" + name + ";") || findInfo(info, name) != null;
    }

    /** Counts from 1. */
    public static String getSampleName(Variant row, long position) {
        return row.sampleNames().get((int) position - 1);
    }

    /** Takes a sample's column after its FORMAT column and a tab. */
    public static @Nullable String findSampleValue(String formatAndSample, String name) {
        int tabIndex = formatAndSample.indexOf('\t');
        int index = Strings.splitText(formatAndSample.substring(0, tabIndex), ":").indexOf(name);
        List<String> values = Strings.splitText(formatAndSample.substring(tabIndex + 1), ":");
        return index < 0 || index >= values.size() ? null : dropMissing(values.get(index));
    }

    /** Parses the values of a VCF field whose type is {@code typeName}. */
    public static List<?> parseValues(String text, String typeName) {
        List<@Nullable Object> values = new ArrayList<>();
        for (String item : Strings.splitText(text, ",")) {
            values.add(
                    switch (item.equals(".") ? "" : typeName) {
                        case "" -> null;
                        case "Integer" -> Integers.parseText(item);
                        case "Float" -> Doubles.parseText(item);
                        default -> item;
                    });
        }
        return values;
    }

    /** Returns the rest of the first item that starts with {@code prefix}. */
    private static @Nullable String findItem(String items, char separator, String prefix) {
        for (int start = 0; start < items.length(); ) {
            int end = items.indexOf(separator, start);
            end = end < 0 ? items.length() : end;
            if (items.startsWith(prefix, start) && start + prefix.length() <= end) {
                return items.substring(start + prefix.length(), end);
            }
            start = end + 1;
        }
        return null;
    }

    private static String[] splitTitle(Read row) {
        return decodeText(row.record().title()).split("[ \t]", 2);
    }

    private static String decodeText(byte[] bytes) {
        return new String(bytes, UTF_8);
    }

    private static @Nullable String dropPlaceholder(String text) {
        return text.equals("*") ? null : text;
    }

    private static @Nullable String dropMissing(@Nullable String text) {
        return text == null || text.isEmpty() || text.equals(".") ? null : text;
    }
}
