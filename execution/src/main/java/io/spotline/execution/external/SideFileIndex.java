package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The scripts and the installed libraries of one copy of a command's side files. Each method takes
 * a {@code directory} that has links to exactly those files.
 */
public final class SideFileIndex {
    private static final int MAX_LDD_COUNT = 100;
    private static final int MAX_SCRIPT_COUNT = 256;

    /** Captures the extension in *.conf or ${SITE}.conf. */
    private static final Pattern COMPUTED_NAME =
            Pattern.compile("[*$%][\\w{}\"')]{0,64}+(\\.\\w++)");

    private record Listing(List<String> names, Set<String> scriptNames, Set<String> libraries) {}

    private final Map<String, ScriptText> textsByName = new HashMap<>();
    private @Nullable Listing listing;
    private long characterCount;
    private int scriptCount;

    /** Returns the scripts, and the files that they or {@code arguments} name, transitively. */
    synchronized List<ScriptText> listTexts(
            Path directory, List<ScriptText> arguments, CommandEnvironment environment)
            throws IOException {
        checkLimits();
        Listing files = getListing(directory);
        List<ScriptText> texts = new ArrayList<>(arguments);
        Set<String> remainingNames = new TreeSet<>(files.names());
        for (int index = 0; index < texts.size(); index++) {
            ScriptText text = texts.get(index);
            if (!text.canBeCode()) {
                continue;
            }
            List<String> extensions =
                    COMPUTED_NAME
                            .matcher(text.code)
                            .results()
                            .map(match -> match.group(1))
                            .toList();
            for (String name : List.copyOf(remainingNames)) {
                if (files.scriptNames().contains(name)
                        || text.containsName(name)
                        || text.words.contains(FileDigests.getStem(name))
                        || extensions.stream().anyMatch(name::endsWith)) {
                    remainingNames.remove(name);
                    texts.add(readText(directory, name, environment));
                }
            }
        }
        return texts.stream()
                .skip(arguments.size())
                .filter(text -> !text.code.isEmpty() || text.remainder != null)
                .toList();
    }

    synchronized Set<String> listLibraries(Path directory) throws IOException {
        return getListing(directory).libraries();
    }

    private ScriptText readText(Path directory, String name, CommandEnvironment environment)
            throws IOException {
        ScriptText text = textsByName.get(name);
        if (text == null) {
            text = ScriptText.readFile(directory.resolve(name), environment.variables);
            textsByName.put(name, text);
            characterCount += text.code.length();
            scriptCount += text.canBeCode() ? 1 : 0;
            checkLimits();
        }
        return text;
    }

    private void checkLimits() throws IOException {
        if (characterCount > ScriptText.MAX_SCRIPT_BYTES || scriptCount > MAX_SCRIPT_COUNT) {
            textsByName.clear();
            throw new IOException(
                    "side files exceed the scan's limits: characterCount=%d, scriptCount=%d"
                            .formatted(characterCount, scriptCount));
        }
    }

    /** Runs ldd only for a binary that requests a library that no earlier one has requested. */
    private Listing getListing(Path directory) throws IOException {
        if (listing != null) {
            return listing;
        }
        List<String> names = FileDigests.readNames(directory);
        Set<String> scriptNames = new HashSet<>();
        Set<String> requests = new HashSet<>();
        List<Path> binaries = new ArrayList<>();
        for (String name : names) {
            Path file = directory.resolve(name);
            if (ScriptText.isElfFile(file)) {
                if (requests.addAll(DynamicSection.readRequests(file))) {
                    binaries.add(file);
                }
            } else if (ScriptText.isScript(file)) {
                scriptNames.add(name);
            }
        }
        listing = new Listing(names, scriptNames, findInstalledLibraries(binaries));
        return listing;
    }

    private static Set<String> findInstalledLibraries(List<Path> binaries) throws IOException {
        if (binaries.size() > MAX_LDD_COUNT) {
            return Set.of(UNPROVEN_NAME);
        }
        Set<String> libraries = new TreeSet<>();
        for (Path binary : binaries) {
            String sideFilePrefix = binary.toRealPath().getParent() + "/";
            SharedLibraries.listLibraries(binary).stream()
                    .filter(library -> !library.startsWith(sideFilePrefix))
                    .forEach(libraries::add);
        }
        return libraries;
    }
}
