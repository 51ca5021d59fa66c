package io.spotline.protocol;

import io.spotline.protocol.message.HeaderDefinition;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The header definitions of one source's files, reduced to those that can prove a conflict. */
public final class DefinitionSet {
    // Every value differs from at least one of two distinct values.
    private static final int MAX_VALUE_COUNT = 2;
    private static final String REMEDY =
            "; read concatenated files separately or, if the job does not depend on their headers, use allowDifferentHeaders()";

    private final Map<String, List<HeaderDefinition>> definitionsByName = new LinkedHashMap<>();

    /** Returns false if {@code definition} is redundant. */
    public boolean addDefinition(HeaderDefinition definition) {
        List<HeaderDefinition> definitions =
                definitionsByName.computeIfAbsent(definition.getName(), _ -> new ArrayList<>(1));
        List<String> values =
                definitions.stream()
                        .filter(
                                known ->
                                        known.getIsInLaterHeader()
                                                == definition.getIsInLaterHeader())
                        .map(HeaderDefinition::getValue)
                        .toList();
        return values.size() < MAX_VALUE_COUNT
                && !values.contains(definition.getValue())
                && definitions.add(definition);
    }

    public List<HeaderDefinition> listDefinitions() {
        return definitionsByName.values().stream().flatMap(List::stream).toList();
    }

    /** Returns the marker that replaces {@code definition} beyond a task's size limit. */
    public static HeaderDefinition createOverflowMarker(HeaderDefinition definition) {
        return definition.toBuilder().clearName().setValue(definition.getFileUri()).build();
    }

    /** Describes the first definition of a later header that another file can contradict. */
    public static Optional<String> findConflict(List<HeaderDefinition> definitions) {
        DefinitionSet set = new DefinitionSet();
        definitions.forEach(set::addDefinition);
        return set.findContradiction().or(set::findOverflow).map(message -> message + REMEDY);
    }

    private Optional<String> findContradiction() {
        for (List<HeaderDefinition> definitions : definitionsByName.values()) {
            for (HeaderDefinition later : definitions) {
                for (HeaderDefinition other : definitions) {
                    if (later.getIsInLaterHeader() && !later.getValue().equals(other.getValue())) {
                        return Optional.of(
                                "%s: %.200s has %.200s in a later header, but %.200s in %s"
                                        .formatted(
                                                later.getFileUri(),
                                                later.getName(),
                                                later.getValue(),
                                                other.getValue(),
                                                other.getFileUri()));
                    }
                }
            }
        }
        return Optional.empty();
    }

    private Optional<String> findOverflow() {
        for (HeaderDefinition marker : definitionsByName.getOrDefault("", List.of())) {
            for (HeaderDefinition other : listDefinitions()) {
                if ((marker.getIsInLaterHeader() || other.getIsInLaterHeader())
                        && !marker.getFileUri().equals(other.getFileUri())) {
                    return Optional.of(
                            "%s: its headers add too many definitions to those of the glob's first file to be compared with the headers of %s"
                                    .formatted(marker.getFileUri(), other.getFileUri()));
                }
            }
        }
        return Optional.empty();
    }
}
