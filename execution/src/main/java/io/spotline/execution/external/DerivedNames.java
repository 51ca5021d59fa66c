package io.spotline.execution.external;

import io.spotline.protocol.ProgramVersions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds the files that a script can derive from a named one, as with ${FASTA%.fa}.gtf. */
final class DerivedNames {
    /** What remains of a name around the part that a script replaces. */
    private record Template(String prefix, String suffix) {}

    /** Matches a search of the PATH, or the assignment of an absolute path. */
    private static final Pattern PROGRAM_LOOKUP =
            Pattern.compile("\\b(which|command -v|type -[pP])\\b|= ?['\"]?/\\w");

    private DerivedNames() {}

    /** Returns the keys of what any of {@code texts} can derive from any of {@code dataFiles}. */
    static Set<String> listKeys(Set<Path> dataFiles, Set<ScriptText> texts) throws IOException {
        if (texts.stream()
                .filter(text -> !text.parentLookups.isEmpty())
                .anyMatch(
                        text -> !dataFiles.isEmpty() || PROGRAM_LOOKUP.matcher(text.code).find())) {
            return Set.of(ProgramVersions.UNPROVEN_NAME);
        }
        Set<String> words = new HashSet<>();
        texts.forEach(text -> words.addAll(text.pathWords));
        Set<String> keys = new HashSet<>();
        for (Path file : dataFiles) {
            findSiblings(file, words).stream()
                    .filter(sibling -> !dataFiles.contains(sibling))
                    .forEach(sibling -> keys.add(sibling.toString()));
            String name = FileDigests.getFileName(file);
            for (int index = name.indexOf('.', 1);
                    index > 0;
                    index = name.indexOf('.', index + 1)) {
                String extension = name.substring(index);
                if (texts.stream()
                        .anyMatch(
                                text -> text.removesExtensions || text.words.contains(extension))) {
                    keys.add(
                            ProgramDependencies.STEM_PREFIX
                                    + HashedNames.encodePath(
                                            file.resolveSibling(name.substring(0, index))));
                    keys.add(
                            ProgramDependencies.PARTIAL_PATH_PREFIX
                                    + HashedNames.encodePath(
                                            file.resolveSibling(name.substring(0, index) + "_")));
                }
            }
        }
        return keys;
    }

    /** One of {@code words} can be appended, or replace an extension or another of them. */
    private static List<Path> findSiblings(Path file, Set<String> words) throws IOException {
        String fileName = FileDigests.getFileName(file);
        List<Template> templates = new ArrayList<>(List.of(new Template(fileName, "")));
        for (int start = 0; start < fileName.length(); start++) {
            String prefix = fileName.substring(0, start);
            if (start == 0 || "._".indexOf(fileName.charAt(start)) >= 0) {
                templates.add(new Template(prefix, ""));
            }
            // A single character, such as a digit, occurs in too many scripts.
            for (int end = start + 2; end <= fileName.length(); end++) {
                if (words.contains(fileName.substring(start, end))) {
                    templates.add(new Template(prefix, fileName.substring(end)));
                }
            }
        }
        return templates.stream()
                .flatMap(
                        template ->
                                words.stream()
                                        .map(word -> template.prefix() + word + template.suffix()))
                .filter(FileDigests.listNames(file.resolveSibling("."))::contains)
                .map(file::resolveSibling)
                .filter(Files::isRegularFile)
                .toList();
    }
}
