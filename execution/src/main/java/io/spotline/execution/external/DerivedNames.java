package io.spotline.execution.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Finds the files that a script can derive from a named one, as with ${FASTA%.fa}.gtf. */
final class DerivedNames {
    /** What remains of a name around the part that a script replaces. */
    private record Template(String prefix, String suffix) {
        boolean matchesName(String name, Set<String> words) {
            return name.length() > prefix.length() + suffix.length()
                    && name.startsWith(prefix)
                    && name.endsWith(suffix)
                    && words.contains(
                            name.substring(prefix.length(), name.length() - suffix.length()));
        }
    }

    private DerivedNames() {}

    /** One of {@code words} can be appended, or replace an extension or another of them. */
    static List<Path> findSiblings(Path file, Set<String> words) throws IOException {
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
        return FileDigests.listNames(file.resolveSibling(".")).stream()
                .filter(
                        name ->
                                templates.stream()
                                        .anyMatch(template -> template.matchesName(name, words)))
                .map(file::resolveSibling)
                .filter(
                        sibling ->
                                Files.isRegularFile(sibling) && !ProgramDependencies.isLog(sibling))
                .toList();
    }
}
