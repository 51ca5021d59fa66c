package io.spotline.execution.external;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/** Finds everything on this machine that has one of the names in a text. */
final class NameScanner {
    private static final Pattern NATIVE_MODULE_NAME = Pattern.compile(".*\\.(so|node)");
    private static final Pattern HOME_LOOKUP =
            Pattern.compile("(?m)(^|[;&]) *cd *($|[;&])|\\bHOME\\b|\\bhome(dir)?\\(|['\"]~/?['\"]");

    private static final Pattern PARENT_OR_WILDCARD =
            Pattern.compile(
                    "\\.\\./|[/'\"]\\.\\.[^.]|\\b(cd|pushd) +\\.\\.|pardir|parent\\.parent|parents\\[|dirname.*dirname"
                            + "|%/(\\*/|\\w)|rev-parse|parent\\.with_name"
                            + "|(\\$\\w++|[})])\"?/[\\w./-]*+\"?[*?${]|\\*\\.[a-z]|glob\\b|(list|scan|iter|open|read)dir");

    /** With pwd, a shell only computes the directory's path. */
    private static final Pattern DIRECTORY_CHANGE =
            Pattern.compile("\\b(cd|pushd|chdir|setwd)\\b(?!.*\\bpwd\\b)");

    private static final Pattern QUOTED_TEXT = Pattern.compile("'[^'\\n]*+'");
    private static final Pattern EXPANSION = Pattern.compile("[*?\\[]|\\$\\{?[1-9A-Za-z_@]");
    private static final Pattern PARENT_IMPORT =
            Pattern.compile("\\b(from|import|require\\w*+)[ (]++['\"]?\\.\\.");

    /** The keys of {@link ProgramDependencies}. */
    final Set<String> keys = new LinkedHashSet<>();

    final Set<String> absentDirectoryNames;
    private final ScriptText text;

    NameScanner(ScriptText text, CommandEnvironment environment) throws IOException {
        this.text = text;
        PathScanner paths = new PathScanner(text, environment);
        keys.addAll(paths.keys);
        absentDirectoryNames = paths.absentNames;
        if (!text.canBeCode()) {
            return;
        }
        text.substitutedVariables.stream()
                .filter(environment::hasRelevantVariable)
                .forEach(name -> keys.add(ExternalValues.VARIABLE_PREFIX + name));
        text.identifiers.stream()
                .filter(name -> environment.hasRelevantVariable(name) && !name.equals("HOME"))
                .forEach(name -> keys.add("$" + name));
        text.programWords.stream()
                .filter(environment.listProgramNames()::contains)
                .forEach(keys::add);
        for (Path directory : environment.listModuleDirectories()) {
            for (Path file : findFiles(directory, false)) {
                keys.add(ProgramDependencies.MODULE_PREFIX + directory.relativize(file));
            }
        }
        String home = environment.variables.getOrDefault("HOME", "");
        if (home.startsWith("/") && HOME_LOOKUP.matcher(text.code).find()) {
            for (Path file : findFiles(Path.of(home), true)) {
                keys.add(ExternalValues.VARIABLE_PREFIX + "HOME");
                keys.add(file.toString());
            }
        }
    }

    /**
     * Returns whether installed {@code texts} can read files that {@link #addAdjacentFiles} does
     * not find. One of them can pass its location to another.
     */
    static boolean canReachOtherFiles(List<ScriptText> texts) {
        List<ScriptText> scripts = texts.stream().filter(ScriptText::canBeCode).toList();
        return scripts.stream().anyMatch(script -> PARENT_IMPORT.matcher(script.code).find())
                || (scripts.stream().anyMatch(script -> script.usesOwnLocation)
                        && scripts.stream().anyMatch(NameScanner::canLeaveOrListDirectory));
    }

    private static boolean canLeaveOrListDirectory(ScriptText script) {
        return !script.parentLookups.isEmpty()
                || PARENT_OR_WILDCARD.matcher(script.code).find()
                || (DIRECTORY_CHANGE.matcher(script.code).find()
                        && EXPANSION
                                .matcher(QUOTED_TEXT.matcher(script.code).replaceAll(""))
                                .find());
    }

    /** Adds what the text names relative to {@code directory}, which holds it or its importer. */
    void addAdjacentFiles(Path directory) throws IOException {
        if (text.words.contains("require") || text.words.contains("import")) {
            for (Path parent = directory.getParent(); parent != null; parent = parent.getParent()) {
                findFiles(parent.resolve("node_modules"), false)
                        .forEach(file -> keys.add(file.toString()));
            }
        }
        findFiles(directory, text.usesOwnLocation).forEach(file -> keys.add(file.toString()));
    }

    /** Adds {@code file} with each extension that the text names, as in ${0%.sh}.conf. */
    void addFilesWithStem(Path file) throws IOException {
        String stem = FileDigests.getStem(FileDigests.getFileName(file));
        for (String name : FileDigests.listNames(file.resolveSibling("."))) {
            if (name.startsWith(stem + ".")
                    && text.words.contains(name.substring(name.lastIndexOf('.')))) {
                keys.add(file.resolveSibling(name).toString());
            }
        }
    }

    /** If the text {@code computesPaths} in the directory, prefixes and directories count too. */
    private List<Path> findFiles(Path root, boolean computesPaths) throws IOException {
        List<Path> files = new ArrayList<>();
        List<Path> directories = new ArrayList<>(List.of(root));
        Set<Path> realDirectories = new HashSet<>();
        for (int index = 0; index < directories.size(); index++) {
            Path directory = directories.get(index);
            for (String name : FileDigests.listNames(directory)) {
                String stem = FileDigests.getStem(name);
                boolean isModule =
                        (text.identifiers.contains(stem)
                                        || text.words.contains(stem)
                                        || (index > 0 && stem.matches("__init__|__main__|index")))
                                && (ScriptText.SCRIPT_NAME.matcher(name).matches()
                                        || NATIVE_MODULE_NAME.matcher(name).matches());
                if (isModule
                        || (computesPaths && text.pathWords.contains(stem))
                        || (name.endsWith(".json")
                                && text.pathWords.contains(stem)
                                && text.code.contains("./" + stem))) {
                    files.add(directory.resolve(name));
                } else if (text.containsName(name)
                        || text.identifiers.contains(name)
                        || name.equals("node_modules")) {
                    Path path = directory.resolve(name);
                    if (!Files.isDirectory(path)) {
                        if (computesPaths || name.contains(".") || text.pathWords.contains(name)) {
                            files.add(path);
                        }
                    } else if (!FileDigests.isVirtual(path)
                            && realDirectories.add(path.toRealPath())) {
                        directories.add(path);
                    }
                }
            }
        }
        return files;
    }
}
