package io.spotline.genomics;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.FileSplit;
import io.spotline.api.LineReader;
import io.spotline.genomics.HeaderDefinitions.Definition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the later headers in one split of a SAM file agree with the header of {@link
 * MergedAlignments}, which merges and renames only each file's first header.
 */
final class LaterHeaderCheck {
    private static final String REMEDY = "; pass concatenated files to MergedAlignments separately";

    private final FileSplit split;
    private final Map<String, String> mergedValuesByName;
    private @Nullable Set<Definition> firstDefinitions;
    private boolean hasConflictingProgram;

    LaterHeaderCheck(FileSplit split, Map<String, String> mergedValuesByName) {
        this.split = split;
        this.mergedValuesByName = mergedValuesByName;
    }

    static Stream<Definition> parseDefinitions(List<String> lines) {
        return lines.stream()
                .flatMap(
                        text ->
                                SamFormat.parseDefinition(new SamHeaderLine(text.stripTrailing()))
                                        .stream());
    }

    /** Throws if the current line is a contig or read group that contradicts the merged header. */
    void checkHeaderLine(LineReader lines) {
        if (Sequences.hasPrefix(lines, "@PG\t")) {
            hasConflictingProgram |= isConflictingProgram(decodeHeaderLine(lines));
            return;
        }
        Optional<Definition> conflict =
                SamFormat.findDefinition(lines).filter(this::contradictsMergedHeader);
        if (conflict.isPresent()) {
            Definition definition = conflict.get();
            throw lines.createException(
                    "%.200s has %.200s in this later header, but %.200s in the merged header%s"
                            .formatted(
                                    definition.name(),
                                    definition.value(),
                                    mergedValuesByName.get(definition.name()),
                                    REMEDY));
        }
    }

    /**
     * Throws if a record refers to a program of the split's headers that contradicts the merged
     * header. Concatenated files usually repeat a program's id with another command line, which
     * alone changes no record. Call after the split's last {@link #checkHeaderLine}.
     */
    void checkProgramTags() throws IOException {
        if (!hasConflictingProgram) {
            return;
        }
        Set<String> conflictingTags = new HashSet<>();
        try (LineReader lines = LineReader.open(split)) {
            while (lines.readNonBlankLine()) {
                checkProgramLine(lines, conflictingTags);
            }
            boolean followsRecord = false;
            // The records of the split's last header extend to the next header.
            while (lines.readContinuationLine()
                    && !(followsRecord
                            && (conflictingTags.isEmpty() || SamFormat.isHeaderLine(lines)))) {
                followsRecord |= !lines.isBlank() && !SamFormat.isHeaderLine(lines);
                checkProgramLine(lines, conflictingTags);
            }
        }
    }

    /**
     * Updates {@code conflictingTags} for a {@code @PG} line; throws for a record with one of them.
     */
    private void checkProgramLine(LineReader lines, Set<String> conflictingTags) {
        if (Sequences.hasPrefix(lines, "@PG\t")) {
            SamHeaderLine program = decodeHeaderLine(lines);
            String tag = "PG:Z:" + program.findValue("ID").orElse("");
            if (isConflictingProgram(program)) {
                conflictingTags.add(tag);
            } else {
                conflictingTags.remove(tag);
            }
        } else if (!conflictingTags.isEmpty() && !SamFormat.isHeaderLine(lines)) {
            String record = decodeLeniently(lines) + '\t';
            for (String tag : conflictingTags) {
                if (record.contains('\t' + tag + '\t')) {
                    throw lines.createException(
                            "%.200s refers to a program of a later header, whose ID means another program in the merged header%s"
                                    .formatted(tag, REMEDY));
                }
            }
        }
    }

    private static SamHeaderLine decodeHeaderLine(LineReader lines) {
        return new SamHeaderLine(decodeLeniently(lines).stripTrailing());
    }

    /** The format decides whether a line that is not UTF-8 is an error or a bad record. */
    private static String decodeLeniently(LineReader lines) {
        return new String(lines.getBuffer(), lines.getStart(), lines.getLength(), UTF_8);
    }

    private boolean isConflictingProgram(SamHeaderLine program) {
        return SamFormat.parseDefinition(program).filter(this::contradictsMergedHeader).isPresent();
    }

    private boolean contradictsMergedHeader(Definition definition) {
        if (definition
                .value()
                .equals(mergedValuesByName.getOrDefault(definition.name(), definition.value()))) {
            return false;
        }
        if (firstDefinitions == null) {
            try {
                firstDefinitions =
                        parseDefinitions(SamFormat.readHeaderLines(split.getWholeFile()))
                                .collect(Collectors.toSet());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
        }
        return !firstDefinitions.contains(definition);
    }
}
