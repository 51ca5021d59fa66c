package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the headers of concatenated text files give each name one meaning.
 *
 * <p>A split compares what a later header adds with the first header of the source's first file. It
 * {@linkplain FileSplit#reportDefinition reports} it for the comparison with all other headers.
 */
final class HeaderDefinitions {
    /** A name to which records refer, such as {@code contig chr1}, and its meaning. */
    record Definition(String name, String value) {
        static Definition describeContig(String contig, String length) {
            return new Definition("contig " + contig, "length " + removePadding(length));
        }
    }

    private static final Pattern LENGTH_PADDING = Pattern.compile("^\\+?0*(?=\\d)");

    private final FileSplit split;
    private final Predicate<LineReader> isHeaderLine;
    private final Predicate<LineReader> endsHeader;
    private final Function<LineReader, Optional<Definition>> findDefinition;
    private final Map<String, String> valuesByName = new HashMap<>();
    private boolean isPastFirstHeader;
    private @Nullable Map<String, String> firstHeaderValues;
    private @Nullable Map<String, String> firstFileValues;

    HeaderDefinitions(
            FileSplit split,
            Predicate<LineReader> isHeaderLine,
            Predicate<LineReader> endsHeader,
            Function<LineReader, Optional<Definition>> findDefinition) {
        this.split = split;
        this.isHeaderLine = isHeaderLine;
        this.endsHeader = endsHeader;
        this.findDefinition = findDefinition;
    }

    /**
     * In the first split of the source's first file, compares the first headers of the other files,
     * and reports the definitions that differ from those of this file's first header.
     */
    static void reportLaterFiles(
            FileSplit split, HeaderReader<ReferenceSequences> reader, String formatName)
            throws IOException {
        List<FileSplit> files = split.listLaterFiles();
        if (files.isEmpty()) {
            return;
        }
        Set<Definition> firstDefinitions =
                reader.readHeader(split.getWholeFile())
                        .streamDefinitions()
                        .collect(Collectors.toSet());
        ReferenceSequences.compareFiles(
                files,
                reader,
                formatName,
                (file, header) ->
                        header.streamDefinitions()
                                .filter(definition -> !firstDefinitions.contains(definition))
                                .forEach(
                                        definition ->
                                                file.reportDefinition(
                                                        definition.name(),
                                                        definition.value(),
                                                        /* isInLaterHeader= */ false)));
    }

    /** Compares two values of a header field, regardless of case and of a number's padding. */
    static boolean areValuesEqual(String first, String second) {
        return removePadding(first).equalsIgnoreCase(removePadding(second));
    }

    private static String removePadding(String value) {
        return LENGTH_PADDING.matcher(value).replaceFirst("");
    }

    /**
     * Returns {@code headerTest}, which also checks each header line if {@code comparesHeaders}.
     */
    Predicate<LineReader> wrapHeaderTest(
            Predicate<LineReader> headerTest, boolean comparesHeaders) {
        return lines -> {
            if (!headerTest.test(lines)) {
                isPastFirstHeader = true;
                return false;
            }
            if (comparesHeaders) {
                checkLine(lines);
            }
            return true;
        };
    }

    /**
     * Throws if the current header line contradicts an earlier one of the file, or a later header
     * adds it and another file contradicts it.
     */
    private void checkLine(LineReader lines) {
        Definition definition = findDefinition.apply(lines).orElse(null);
        if (definition == null) {
            isPastFirstHeader |= endsHeader.test(lines);
            return;
        }
        if (!split.isWholeFile() && !valuesByName.containsKey(definition.name())) {
            readDefinitions(definition.name());
        }
        String knownValue = valuesByName.putIfAbsent(definition.name(), definition.value());
        if (knownValue != null && !knownValue.equals(definition.value())) {
            throw lines.createException(
                    "%.200s has %.200s, but %.200s in an earlier header line; read concatenated files separately or, if the job does not depend on their headers, use allowDifferentHeaders()"
                            .formatted(definition.name(), definition.value(), knownValue));
        }
        if (isPastFirstHeader || !split.isFirst()) {
            compareWithOtherFiles(lines, definition);
        }
    }

    private void compareWithOtherFiles(LineReader lines, Definition definition) {
        if (firstHeaderValues == null) {
            firstHeaderValues = readFirstHeader(split.getWholeFile());
        }
        if (firstHeaderValues.containsKey(definition.name())) {
            return;
        }
        if (split.findFirstFile()
                .filter(file -> compareWithFirstFile(lines, definition, file))
                .isEmpty()) {
            split.reportDefinition(
                    definition.name(), definition.value(), /* isInLaterHeader= */ true);
        }
    }

    /** Returns whether the first header of {@code firstFile} has {@code definition}. */
    private boolean compareWithFirstFile(
            LineReader lines, Definition definition, FileSplit firstFile) {
        if (firstFileValues == null) {
            firstFileValues = readFirstHeader(firstFile);
        }
        String expectedValue = firstFileValues.getOrDefault(definition.name(), definition.value());
        if (!expectedValue.equals(definition.value())) {
            throw lines.createException(
                    "%.200s has %.200s in this later header, but %.200s in %s; read concatenated files separately or, if the job does not depend on their headers, use allowDifferentHeaders()"
                            .formatted(
                                    definition.name(),
                                    definition.value(),
                                    expectedValue,
                                    firstFile.describeFile()));
        }
        return firstFileValues.containsKey(definition.name());
    }

    /** Returns the values by name. */
    private Map<String, String> readFirstHeader(FileSplit file) {
        Map<String, String> values = new HashMap<>();
        try (LineReader lines = LineReader.open(file)) {
            while (lines.readNonBlankLine()
                    && isHeaderLine.test(lines)
                    && !endsHeader.test(lines)) {
                findDefinition
                        .apply(lines)
                        .ifPresent(
                                definition ->
                                        values.putIfAbsent(definition.name(), definition.value()));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return values;
    }

    /**
     * Reads the file from its start, because other splits can define {@code name} earlier. Stops
     * after the first header if that defines it. Otherwise reads the whole file, so that no later
     * name needs another pass.
     */
    private void readDefinitions(String name) {
        try (LineReader lines = LineReader.open(split.getWholeFile())) {
            // The splits of the lines enforce their limit.
            lines.allowLineBytes(Long.MAX_VALUE);
            boolean isInFirstHeader = true;
            while (lines.readNonBlankLine()) {
                if (isHeaderLine.test(lines)) {
                    findDefinition
                            .apply(lines)
                            .ifPresent(
                                    definition ->
                                            valuesByName.putIfAbsent(
                                                    definition.name(), definition.value()));
                } else if (isInFirstHeader && valuesByName.containsKey(name)) {
                    return;
                } else {
                    isInFirstHeader = false;
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
