package io.spotline.execution.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The variables that a command inherits, and the programs and modules on their search paths. */
final class CommandEnvironment {
    /**
     * These identify a machine, a login or a process, on which a deterministic command's output
     * does not depend, or the worker replaces them. A search path counts by the files found on it.
     */
    private static final Pattern IGNORED_VARIABLE =
            Pattern.compile(
                    "_|(OLD)?PWD|SHLVL|PATH|TMPDIR|HOSTNAME|USER|LOGNAME|SHELL|TERM|MAIL|INVOCATION_ID"
                            + "|JOURNAL_STREAM|(SSH|SYSTEMD|XDG_SESSION|LC)_\\w+|LANG(UAGE)?|TZ");

    private static final List<String> MODULE_PATH_VARIABLES =
            List.of("PYTHONPATH", "PERL5LIB", "PERLLIB", "RUBYLIB", "NODE_PATH", "AWKPATH");

    static final CommandEnvironment INHERITED = new CommandEnvironment(System.getenv());

    final Map<String, String> variables;
    private final List<Path> temporaryDirectories;
    private final FileCache<ScriptText> texts = new FileCache<>(/* isSoft= */ true);
    private final FileCache<Set<String>> entryNames = new FileCache<>(/* isSoft= */ true);

    CommandEnvironment(Map<String, String> variables) {
        this.variables = variables;
        temporaryDirectories =
                Stream.of(
                                "/tmp",
                                "/var/tmp",
                                "/dev/shm",
                                System.getProperty("java.io.tmpdir"),
                                variables.getOrDefault("TMPDIR", "/tmp"))
                        .map(Path::of)
                        .toList();
    }

    boolean hasRelevantVariable(String name) {
        return variables.containsKey(name) && !IGNORED_VARIABLE.matcher(name).matches();
    }

    boolean isTemporaryDirectory(Path directory) {
        return temporaryDirectories.contains(directory.normalize());
    }

    ScriptText parseText(String text) {
        return new ScriptText(text, ScriptText.Kind.SCRIPT, variables);
    }

    ScriptText readText(Path file) throws IOException {
        return texts.getValue(List.of(file), () -> ScriptText.readFile(file, variables));
    }

    Set<String> listProgramNames() throws IOException {
        return listEntryNames(listDirectories("PATH").toList());
    }

    Optional<Path> findProgram(String name) {
        return listDirectories("PATH")
                .map(directory -> directory.resolve(name))
                .filter(Files::isRegularFile)
                // A shell can also source a file that is not executable.
                .min(Comparator.comparing(file -> !Files.isExecutable(file)));
    }

    List<Path> listModuleDirectories() {
        return MODULE_PATH_VARIABLES.stream().flatMap(this::listDirectories).toList();
    }

    /** Returns the variables, programs and modules, and each top-level directory with its slash. */
    Stream<String> listExistingNames() throws IOException {
        return Stream.of(
                        variables.keySet().stream()
                                .filter(name -> hasRelevantVariable(name) && !name.equals("HOME")),
                        listProgramNames().stream(),
                        listEntryNames(listModuleDirectories()).stream()
                                .filter(ScriptText.SCRIPT_NAME.asMatchPredicate())
                                .map(FileDigests::getStem),
                        FileDigests.listNames(Path.of("/")).stream().map(name -> "/" + name))
                .flatMap(names -> names);
    }

    private Set<String> listEntryNames(List<Path> directories) throws IOException {
        return entryNames.getValue(
                directories,
                () -> {
                    Set<String> names = new HashSet<>();
                    for (Path directory : directories) {
                        names.addAll(FileDigests.listNames(directory));
                    }
                    return names;
                });
    }

    private Stream<Path> listDirectories(String variable) {
        return Arrays.stream(variables.getOrDefault(variable, "").split(":", -1))
                .map(Path::of)
                .filter(directory -> directory.isAbsolute() && Files.isDirectory(directory));
    }
}
