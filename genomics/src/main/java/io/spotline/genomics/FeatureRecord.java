package io.spotline.genomics;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One feature of a GTF or GFF3 file. A column that is {@code .} is null.
 *
 * @param start one-based
 * @param end inclusive
 * @param strand {@code +}, {@code -} or {@code ?}
 * @param attributes in file order and unescaped; a name with several values occurs once for each
 */
public record FeatureRecord(
        String contig,
        @Nullable String source,
        String type,
        long start,
        long end,
        @Nullable Double score,
        @Nullable String strand,
        @Nullable Integer phase,
        List<Attribute> attributes) {
    public record Attribute(String name, String value) {}

    /** Returns the first value of an attribute, such as {@code gene_id}, or null. */
    public @Nullable String findAttribute(String name) {
        for (Attribute attribute : attributes) {
            if (attribute.name.equals(name)) {
                return attribute.value;
            }
        }
        return null;
    }

    /** Returns all values of an attribute, such as {@code Parent}. */
    public List<String> listAttributeValues(String name) {
        return attributes.stream()
                .filter(attribute -> attribute.name.equals(name))
                .map(Attribute::value)
                .toList();
    }
}
