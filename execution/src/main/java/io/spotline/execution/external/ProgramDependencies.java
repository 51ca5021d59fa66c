package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The transitive dependencies of one key: what a variable's value or a file's text names, a
 * program's shared libraries, and a data file's indexes. A key is an absolute path, {@code $NAME},
 * a program on the PATH, or starts with one of the prefixes.
 */
final class ProgramDependencies {
    /** Precedes a path that is relative to the search paths of interpreters. */
    static final String MODULE_PREFIX = "module:";

    /** Precedes hashed names. The digest states which of them exist. */
    static final String NAMES_PREFIX = "names:";

    /** Precedes a hashed path, and stands for all paths that start with it. */
    static final String PARTIAL_PATH_PREFIX = "partial:";

    /** Precedes a hashed path, and stands for it with any extension or none. */
    static final String STEM_PREFIX = "stem:";

    private static final int MAX_KEY_COUNT = 4096;

    /** A digest reads the whole file, of which the command may need only a small part. */
    private static final long MAX_FILE_BYTES = 4L << 30;

    private static final long MAX_TOTAL_BYTES = 16L << 30;
    private static final Pattern LOG_NAME = Pattern.compile("(.*[._-])?(log|err)(\\.txt)?");
    private static final Pattern LIBRARY_NAME = Pattern.compile("(lib|ld).*\\.so(\\.\\d+)*");

    /** These replace the extension of the indexed file. Other indexes append theirs. */
    private static final List<String> INDEX_EXTENSIONS = List.of(".dict", ".bai", ".crai");

    /** The files that count by their content. */
    final Set<Path> files = new LinkedHashSet<>();

    /** The logs that a text names in full. They are no part of the digest. */
    final Set<Path> logs = new HashSet<>();

    /** Those of {@link #files} that are neither programs nor scripts. */
    final Set<Path> dataFiles = new HashSet<>();

    final List<ScriptText> texts = new ArrayList<>();

    private final CommandEnvironment environment;
    private final List<String> keys = new ArrayList<>();
    private final Set<String> visitedKeys = new HashSet<>();
    private final Set<Path> scriptDirectories = new LinkedHashSet<>();
    private final List<String> values = new ArrayList<>();
    private long characterCount;

    ProgramDependencies(String key, CommandEnvironment environment) {
        this.environment = environment;
        addKey(key);
        try {
            for (int index = 0; index < keys.size() && isProven(); index++) {
                resolveKey(keys.get(index));
            }
        } catch (IOException | InvalidPathException _) {
            addKey(UNPROVEN_NAME);
        }
        if (NameScanner.canReachOtherFiles(texts)
                || exceedsSizeLimit(
                        files.stream().filter(file -> !file.toString().equals(key)).toList())) {
            addKey(UNPROVEN_NAME);
        }
    }

    static boolean exceedsSizeLimit(Collection<Path> files) {
        LongSummaryStatistics sizes =
                files.stream().mapToLong(file -> file.toFile().length()).summaryStatistics();
        return sizes.getMax() > MAX_FILE_BYTES || sizes.getSum() > MAX_TOTAL_BYTES;
    }

    static boolean isLog(Path file) {
        return LOG_NAME.matcher(FileDigests.getFileName(file)).matches()
                && !Files.isExecutable(file);
    }

    boolean isProven() {
        return !visitedKeys.contains(UNPROVEN_NAME)
                && keys.size() <= MAX_KEY_COUNT
                && characterCount <= ScriptText.MAX_SCRIPT_BYTES;
    }

    /** Returns 0 if the key denotes nothing, and no digest if the dependencies are unbounded. */
    OptionalLong computeDigest() {
        if (!isProven()) {
            return OptionalLong.empty();
        }
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        values.forEach(hash::putString);
        files.forEach(file -> hash.putLong(FileDigests.digestFile(file)));
        return OptionalLong.of(values.isEmpty() && files.isEmpty() ? 0 : hash.getAsLong());
    }

    private void addKey(String key) {
        if (visitedKeys.add(key)) {
            keys.add(key);
        }
    }

    private void resolveKey(String key) throws IOException {
        if (key.startsWith("/")) {
            resolvePath(Path.of(key));
            return;
        }
        String prefix = key.startsWith("$") ? "$" : key.substring(0, key.indexOf(':') + 1);
        String name = key.substring(prefix.length());
        switch (prefix) {
            case "$" -> {
                addKey(ExternalValues.VARIABLE_PREFIX + name);
                ScriptText value =
                        environment.parseText(environment.variables.getOrDefault(name, ""));
                new NameScanner(value, environment).keys.forEach(this::addKey);
            }
            case ExternalValues.VARIABLE_PREFIX ->
                    values.add(
                            Long.toString(
                                    SecretDigests.digestValue(
                                            name, environment.variables.get(name))));
            case MODULE_PREFIX ->
                    environment
                            .listModuleDirectories()
                            .forEach(directory -> addKey(directory.resolve(name).toString()));
            case NAMES_PREFIX ->
                    values.addAll(HashedNames.selectNames(name, environment.listExistingNames()));
            case PARTIAL_PATH_PREFIX -> addMatches(name, _ -> true);
            case STEM_PREFIX ->
                    addMatches(name, suffix -> suffix.isEmpty() || suffix.startsWith("."));
            default -> environment.findProgram(key).map(Path::toString).ifPresent(this::addKey);
        }
    }

    private void addMatches(String encodedPath, Predicate<String> isAcceptedSuffix)
            throws IOException {
        HashedNames.findPaths(encodedPath, isAcceptedSuffix).forEach(this::addUnnamedFile);
    }

    private void addUnnamedFile(Path file) {
        values.add(FileDigests.getFileName(file));
        if (isLog(file) && FileDigests.isStoredFile(file)) {
            files.add(file);
        } else {
            addKey(file.toString());
        }
    }

    private void resolvePath(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            addKey(UNPROVEN_NAME);
        } else if (isLog(path)) {
            logs.add(path);
        } else if (FileDigests.isStoredFile(path) && files.add(path) && Files.isReadable(path)) {
            scanFile(path);
        }
    }

    private void scanFile(Path file) throws IOException {
        // The list of a program's libraries already includes their own.
        if (LIBRARY_NAME.matcher(FileDigests.getFileName(file)).matches()) {
            return;
        }
        ScriptText text = environment.readText(file);
        if (text.kind == ScriptText.Kind.ELF) {
            SharedLibraries.listInstalledLibraries(file).forEach(this::addKey);
            return;
        }
        // The system's scripts, such as zcat, name directories in their messages and fallbacks.
        Path realFile = file.toRealPath();
        if (Stream.of("/usr/bin", "/usr/sbin", "/bin", "/sbin").anyMatch(realFile::startsWith)) {
            return;
        }
        NameScanner scanner = new NameScanner(text, environment);
        if (text.canBeCode()) {
            scriptDirectories.add(realFile.resolveSibling(".").normalize());
            scriptDirectories.add(file.resolveSibling(".").toRealPath());
            for (Path directory : scriptDirectories) {
                scanner.addAdjacentFiles(directory);
            }
        }
        if (text.usesOwnLocation) {
            scanner.addFilesWithStem(file);
            scanner.addFilesWithStem(realFile);
        }
        scanner.keys.forEach(this::addKey);
        texts.add(text);
        characterCount += text.code.length();
        if (text.kind != ScriptText.Kind.SCRIPT) {
            if (text.parentLookups.isEmpty()) {
                dataFiles.add(file);
            }
            addIndexes(file);
            if (Files.isSymbolicLink(file)) {
                addIndexes(realFile);
            }
        }
    }

    private void addIndexes(Path file) throws IOException {
        String fileName = FileDigests.getFileName(file);
        String baseName = fileName.replaceFirst("\\.[^.]*(\\.gz)?$", "");
        for (String name : FileDigests.listNames(file.resolveSibling("."))) {
            if (name.startsWith(baseName)
                    && (name.startsWith(fileName + ".")
                            || (baseName.equals(fileName) && name.startsWith(fileName + "_"))
                            || INDEX_EXTENSIONS.contains(name.substring(baseName.length())))) {
                addUnnamedFile(file.resolveSibling(name));
            }
        }
    }
}
