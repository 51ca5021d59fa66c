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
    private boolean isFirstHeaderRead;

    HeaderDefinitions(
            FileSplit split,
            Predicate<LineReader> isHeaderLine,
            Function<LineReader, Optional<Definition>> findDefinition) {
        this.split = split;
        this.isHeaderLine = isHeaderLine;
        this.findDefinition = findDefinition;
    }

    /**
     * Throws if the current header line contradicts an earlier one. A part of a file cannot see the
     * headers in other parts, so it accepts only the first header's definitions.
     */
    void checkLine(LineReader lines) {
        Definition definition = findDefinition.apply(lines).orElse(null);
        if (definition == null) {
            return;
        }
        if (!split.isWholeFile() && !isFirstHeaderRead) {
            readFirstHeader();
        }
        String knownValue = valuesByName.putIfAbsent(definition.name(), definition.value());
        if (knownValue == null ? !split.isWholeFile() : !knownValue.equals(definition.value())) {
            throw lines.createException(
                    "%.200s has %.200s, but %.200s; read concatenated files separately or, if the job does not depend on their headers, use allowDifferentHeaders()"
                            .formatted(
                                    definition.name(),
                                    definition.value(),
                                    knownValue == null
                                            ? "the first header of this split file lacks it"
                                            : knownValue + " in an earlier header line"));
        }
    }

    private void readFirstHeader() {
        try (LineReader lines = LineReader.open(split.getWholeFile())) {
            while (lines.readNonBlankLine() && isHeaderLine.test(lines)) {
                findDefinition
                        .apply(lines)
                        .ifPresent(
                                definition ->
                                        valuesByName.putIfAbsent(
                                                definition.name(), definition.value()));
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        isFirstHeaderRead = true;
    }
}
