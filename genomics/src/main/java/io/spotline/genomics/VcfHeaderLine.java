package io.spotline.genomics;

import io.spotline.api.MalformedRecordException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * A line of a VCF header before the {@code #CHROM} line.
 *
 * @param key the text between {@code ##} and {@code =}
 * @param fields those of a line such as {@code ##INFO=<ID=DP,Number=1>}, in order and with their
 *     quotes
 */
record VcfHeaderLine(String text, String key, Map<String, String> fields) {
    private static final Pattern STRUCTURED_LINE =
            Pattern.compile("##([^=]+)=<(.*)>", Pattern.DOTALL);
    private static final Pattern FIELD =
            Pattern.compile("\\s*([^=,]+)=(\"(?:[^\"\\\\]++|\\\\.)*+\"|[^,]*)");

    static VcfHeaderLine parseLine(String text) {
        if (!text.startsWith("##")
                || text.chars()
                        .anyMatch(
                                character ->
                                        character == '\n' || character == '\r' || character == 0)) {
            throw new MalformedRecordException(
                    "\"%.200s\" is not a VCF header line, which starts with ##".formatted(text));
        }
        Map<String, String> fields = new LinkedHashMap<>();
        Matcher structure = STRUCTURED_LINE.matcher(text);
        if (structure.matches()) {
            FIELD.matcher(structure.group(2))
                    .results()
                    .forEach(field -> fields.putIfAbsent(field.group(1), field.group(2)));
        }
        return new VcfHeaderLine(text, text.substring(2).split("=", 2)[0], fields);
    }

    /** Returns a text that is equal for two lines of which a header can have only one. */
    String getIdentity() {
        if (key.equals("fileformat")) {
            return key;
        }
        return fields.containsKey("ID") ? key + " " + fields.get("ID") : text;
    }

    /** Returns the contig that the line defines, if any. */
    Optional<Contig> findContig() {
        String name = fields.get("ID");
        if (!key.equals("contig") || name == null) {
            return Optional.empty();
        }
        String length = fields.getOrDefault("length", "").strip();
        return Optional.of(
                new Contig(name, length.matches("[0-9]{1,18}") ? Long.parseLong(length) : 0));
    }

    /** Merges a line of the same identity. Throws if the two give records different meanings. */
    VcfHeaderLine mergeLine(VcfHeaderLine other) {
        if (key.equals("fileformat")) {
            return text.compareTo(other.text) >= 0 ? this : other;
        }
        for (String name : List.of("Number", "Type", "length", "md5")) {
            String value = fields.get(name);
            String otherValue = other.fields.get(name);
            if (value != null
                    && otherValue != null
                    && !HeaderDefinitions.areValuesEqual(value, otherValue)) {
                throw new MalformedRecordException(
                        "%s has %s=%s, but %s=%s in an earlier line or file"
                                .formatted(getIdentity(), name, otherValue, name, value));
            }
        }
        Map<String, String> mergedFields = new LinkedHashMap<>(fields);
        other.fields.forEach(mergedFields::putIfAbsent);
        return mergedFields.size() == fields.size()
                ? this
                : parseLine(
                        mergedFields.entrySet().stream()
                                .map(field -> field.getKey() + "=" + field.getValue())
                                .collect(Collectors.joining(",", "##" + key + "=<", ">")));
    }
}
