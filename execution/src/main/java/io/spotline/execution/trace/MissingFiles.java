package io.spotline.execution.trace;

import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells the files that a command needed from the many that every program only probes for. A needed
 * one is named in an argument or in an error message, in whatever language. Thread-safe.
 */
final class MissingFiles {
    private static final int MAX_ENTRY_COUNT = 200_000;
    private static final Pattern NAME =
            Pattern.compile("[\\p{L}\\p{N}_./+@%~-]{2,}[\\p{L}\\p{N}_]");

    /** Python opens the source files of a traceback only to quote them. */
    private static final Pattern SOURCE_LOCATION =
            Pattern.compile("\"(?:[^\"\\n]*/)?([^\"\\n/]*)\", line \\d+");

    private record Lookup(PathArgument argument, boolean isOpen) {}

    private final Set<Lookup> failedLookups = new LinkedHashSet<>();
    private final NavigableSet<String> foundNames = new TreeSet<>();
    private final Set<String> foundFileNames = new HashSet<>();
    private final Set<String> argumentNames = new HashSet<>();

    synchronized void recordArguments(String text) {
        if (argumentNames.size() < MAX_ENTRY_COUNT) {
            argumentNames.addAll(listNames(text));
        }
    }

    synchronized void recordLookup(PathArgument argument, boolean isOpen, boolean hasSucceeded) {
        if (!hasSucceeded && failedLookups.size() < MAX_ENTRY_COUNT) {
            failedLookups.add(new Lookup(argument, isOpen));
        } else if (hasSucceeded && foundNames.size() < MAX_ENTRY_COUNT) {
            foundNames.add(argument.name());
            foundFileNames.add(String.valueOf(argument.path().getFileName()));
        }
    }

    /** Returns the paths that the command needed, and could not access. */
    synchronized Stream<Path> streamNamedPaths(String errorText) {
        String message = SOURCE_LOCATION.matcher(errorText).replaceAll("");
        Set<String> messageNames = listNames(message);
        Set<String> sourceNames =
                SOURCE_LOCATION
                        .matcher(errorText)
                        .results()
                        .map(match -> match.group(1))
                        .collect(Collectors.toSet());
        return failedLookups.stream()
                .filter(
                        lookup ->
                                !sourceNames.contains(
                                        String.valueOf(lookup.argument.path().getFileName())))
                .filter(
                        lookup -> {
                            String name = lookup.argument.name();
                            return isNamed(name, messageNames)
                                    // A tool also tests whether its output exists already.
                                    || (lookup.isOpen && isNamed(name, argumentNames))
                                    || (name.startsWith("/")
                                            && message.contains(name)
                                            && !isFound(name))
                                    || isFailedSearch(lookup.argument.path(), messageNames);
                        })
                .map(lookup -> lookup.argument.path())
                .toList()
                .stream();
    }

    /** A name can also be the prefix of several files, such as those of an index. */
    private boolean isNamed(String name, Set<String> names) {
        for (int length = name.length(); length > 0; length--) {
            String prefix = name.substring(0, length);
            if (names.contains(prefix) && !isFound(prefix)) {
                return true;
            }
        }
        return false;
    }

    private boolean isFound(String prefix) {
        String name = foundNames.ceiling(prefix);
        return name != null && name.startsWith(prefix);
    }

    /** As for a library, which is named without its directory. */
    private boolean isFailedSearch(Path path, Set<String> names) {
        String fileName = String.valueOf(path.getFileName());
        if (foundFileNames.contains(fileName)
                || names.stream().noneMatch(name -> ("/" + name).endsWith("/" + fileName))) {
            return false;
        }
        return failedLookups.stream()
                .map(lookup -> lookup.argument.path())
                .anyMatch(other -> other.endsWith(fileName) && !other.equals(path));
    }

    private static Set<String> listNames(String text) {
        return NAME.matcher(text).results().map(MatchResult::group).collect(Collectors.toSet());
    }
}
