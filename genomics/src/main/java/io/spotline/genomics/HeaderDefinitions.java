package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Checks that the headers of concatenated text files give each name one meaning. */
final class HeaderDefinitions {
    /** A name to which records refer, such as {@code contig chr1}, and its meaning. */
    record Definition(String name, String value) {}

    private record Origin(String value, String fileDescription) {}

    private final FileSplit split;
    private final Predicate<LineReader> isHeaderLine;
    private final Function<LineReader, Optional<Definition>> findDefinition;
    private final Map<String, String> valuesByName = new HashMap<>();
    private boolean hasReadRecord;
    private @Nullable Map<String, Origin> originsByName;

    HeaderDefinitions(
            FileSplit split,
            Predicate<LineReader> isHeaderLine,
            Function<LineReader, Optional<Definition>> findDefinition) {
        this.split = split;
        this.isHeaderLine = isHeaderLine;
        this.findDefinition = findDefinition;
    }

    void markRecord() {
        hasReadRecord = true;
    }

    /**
     * Throws if the current header line contradicts an earlier one of the file, or a later header
     * adds it and another file contradicts it.
     */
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
        if (hasReadRecord || !split.isFirst()) {
            compareWithOtherFiles(lines, definition);
        }
    }

    private void compareWithOtherFiles(LineReader lines, Definition definition) {
        if (originsByName == null) {
            originsByName = readOtherFiles();
        }
        Origin origin = originsByName.get(definition.name());
        if (origin != null && !origin.value().equals(definition.value())) {
            throw lines.createException(
                    "%.200s has %.200s in this later header, but %.200s in %s; read concatenated files separately or, if the job does not depend on their headers, use allowDifferentHeaders()"
                            .formatted(
                                    definition.name(),
                                    definition.value(),
                                    origin.value(),
                                    origin.fileDescription()));
        }
    }

    /**
     * Returns what the other files that the split knows define, and this file's first header does
     * not.
     */
    private Map<String, Origin> readOtherFiles() {
        Map<String, Origin> origins = new HashMap<>();
        for (FileSplit file :
                split.findFirstFile().map(List::of).orElseGet(split::listLaterFiles)) {
            for (Definition definition : readFirstHeader(file)) {
                origins.putIfAbsent(
                        definition.name(), new Origin(definition.value(), file.describeFile()));
            }
        }
        readFirstHeader(split.getWholeFile())
                .forEach(definition -> origins.remove(definition.name()));
        return origins;
    }

    private List<Definition> readFirstHeader(FileSplit file) {
        List<Definition> definitions = new ArrayList<>();
        try (LineReader lines = LineReader.open(file)) {
            while (lines.readNonBlankLine() && isHeaderLine.test(lines)) {
                findDefinition.apply(lines).ifPresent(definitions::add);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return definitions;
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
