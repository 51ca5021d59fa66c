package io.spotline.execution.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Reads the files that a job's function has written to the working directory, and that the command
 * names, directly or through a generated script. Of those that are no scripts, only the smallest
 * are read, up to {@link ScriptText#MAX_DATA_BYTES} in all.
 */
final class GeneratedTexts {
    private final Path workingDirectory;
    private final Path sideFileDirectory;
    private final Map<String, String> variables;
    private final List<ScriptText> texts = new ArrayList<>();
    private final Set<Path> scriptFiles = new HashSet<>();
    private final Map<Path, Long> sizesByDataFile = new TreeMap<>();
    private long scriptBytes;

    GeneratedTexts(Path workingDirectory, Path sideFileDirectory, Map<String, String> variables) {
        this.workingDirectory = workingDirectory;
        this.sideFileDirectory = sideFileDirectory;
        this.variables = variables;
    }

    /** Call once. */
    List<ScriptText> readTexts(List<ScriptText> commandTexts) throws IOException {
        List<ScriptText> namingTexts = new ArrayList<>(commandTexts);
        int scriptCount;
        do {
            scriptCount = texts.size();
            addNamedFiles(workingDirectory, namingTexts);
            namingTexts.addAll(texts.subList(scriptCount, texts.size()));
        } while (texts.size() > scriptCount);

        long totalBytes = 0;
        for (Map.Entry<Path, Long> entry :
                sizesByDataFile.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList()) {
            totalBytes += entry.getValue();
            if (totalBytes <= ScriptText.MAX_DATA_BYTES) {
                texts.add(ScriptText.readFile(entry.getKey(), variables, /* isGenerated= */ true));
            } else if (entry.getValue() <= ScriptText.MAX_POSSIBLE_SCRIPT_BYTES) {
                throw new IOException(
                        "too many generated files precede the possible configuration "
                                + entry.getKey());
            }
        }
        return texts;
    }

    private void addNamedFiles(Path directory, List<ScriptText> namingTexts) throws IOException {
        for (String name : FileDigests.readNames(directory)) {
            Path file = directory.resolve(name);
            if (ScriptText.GENOMIC_FILE_NAME.matcher(name).matches()
                    || namingTexts.stream().noneMatch(text -> text.containsName(name))) {
                continue;
            }
            if (Files.isDirectory(file, LinkOption.NOFOLLOW_LINKS)) {
                addNamedFiles(file, namingTexts);
            } else if (Files.isRegularFile(file)
                    && !Files.exists(
                            sideFileDirectory.resolve(workingDirectory.relativize(file)))) {
                if (!ScriptText.isScript(file)) {
                    sizesByDataFile.put(file, Files.size(file));
                } else if (scriptFiles.add(file)) {
                    scriptBytes += Files.size(file);
                    if (scriptBytes > ScriptText.MAX_SCRIPT_BYTES) {
                        throw new IOException(
                                "the generated scripts are too large: scriptBytes=" + scriptBytes);
                    }
                    texts.add(ScriptText.readFile(file, variables));
                }
            }
        }
    }
}
