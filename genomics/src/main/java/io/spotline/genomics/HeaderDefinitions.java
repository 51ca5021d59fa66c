package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Checks that the headers of concatenated text files give each name one meaning. */
final class HeaderDefinitions {
    /** A name to which records refer, such as {@code contig chr1}, and its meaning. */
    record Definition(String name, String value) {}

    private final FileSplit split;
    private final Predicate<LineReader> isHeaderLine;
    private final Function<LineReader, Optional<Definition>> findDefinition;
    private final Map<String, String> valuesByName = new HashMap<>();

    HeaderDefinitions(
            FileSplit split,
            Predicate<LineReader> isHeaderLine,
            Function<LineReader, Optional<Definition>> findDefinition) {
        this.split = split;
        this.isHeaderLine = isHeaderLine;
        this.findDefinition = findDefinition;
    }

    /** Throws if the current header line contradicts an earlier one of the file. */
    void checkLine(LineReader lines) {
        Definition definition = findDefinition.apply(lines).orElse(null);
        if (definition == null) {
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
    }

    /**
     * Reads the file from its start, because other splits can define {@code name} earlier. Stops
     * after the first header if that defines it. Otherwise reads the whole file, so that no later
     * name needs another pass.
     */
    private void readDefinitions(String name) {
        try (LineReader lines = LineReader.open(split.getWholeFile())) {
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
