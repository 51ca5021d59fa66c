package io.spotline.execution.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Digests what one word of a command denotes, with the words that this leads to: a variable's
 * value, a program's shared libraries, a script's text and modules, and a data file's indexes.
 */
final class ProgramDependencies {
    /** A larger file that a word only leads to counts by its real path, size and change time. */
    private static final long MAX_DEPENDENCY_BYTES = 256 << 20;

    private static final int MAX_SCRIPT_BYTES = 1 << 20;
    private static final Pattern INTERPRETED_FILE =
            Pattern.compile(
                    "(?:\\b(?:(?:ba|da|k|z)?sh|source|python[\\d.]*|perl|Rscript|ruby|node|g?awk)|(?<!\\S)\\.)"
                            + "(?=(?:\\s+-\\S+)*+\\s+['\"]?(?:\\./)?([\\w.-]+))");
    private static final String ELF_MAGIC = "\177ELF";
    private static final Pattern SCRIPT_NAME =
            Pattern.compile(".*\\.(sh|bash|py|pl|pm|[rR]|rb|js|awk)");
    private static final Pattern OWN_LOCATION =
            Pattern.compile("dirname|BASH_SOURCE|\\$\\{0%|__file__|__dir|FindBin");
    private static final Pattern PARENT_DIRECTORY =
            Pattern.compile("\\.\\./|[/'\"]\\.\\.[^.]|parent\\.parent|parents\\[|dirname.*dirname");
    private static final Pattern IMPORT_STATEMENT =
            Pattern.compile("\\b(import|use|require\\w*)\\b");
    private static final Pattern FILE_NAME = Pattern.compile("\\w[\\w.-]*");
    private static final Pattern LIBRARY_PATH = Pattern.compile("(/.*) \\(0x");
    private static final List<Path> PATH_DIRECTORIES =
            Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1))
                    .map(Path::of)
                    .filter(Path::isAbsolute)
                    .toList();

    /** Commands name these for temporary files. A slash alone is usually an operator. */
    private static final List<Path> IGNORED_DIRECTORIES =
            Stream.of("/", "/tmp", "/var/tmp", "/dev/shm", System.getProperty("java.io.tmpdir"))
                    .map(Path::of)
                    .toList();

    private static final FileCache<List<String>> WORDS = new FileCache<>();
    private static final FileCache<List<Path>> DIRECTORY_ENTRIES = new FileCache<>();
    private static final FileCache<Map<String, List<String>>> WORDS_BY_SCRIPT_TEXT =
            new FileCache<>();
    private static final Map<Map<String, Object>, List<String>> LIBRARIES_BY_ATTRIBUTES =
            new ConcurrentHashMap<>();

    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private final Set<String> visitedWords = new HashSet<>();
    private boolean isProven = true;

    private ProgramDependencies() {}

    /** Returns 0 if {@code word} denotes nothing, and no digest if it leads to a directory. */
    static OptionalLong digestWord(String word) {
        if (!ProgramDigester.isVariable(word)
                && findPath(word).isEmpty()
                && listIndexes(word).isEmpty()) {
            return OptionalLong.of(0);
        }
        ProgramDependencies dependencies = new ProgramDependencies();
        dependencies.addWord(word);
        return dependencies.isProven
                ? OptionalLong.of(dependencies.hash.getAsLong())
                : OptionalLong.empty();
    }

    private void addWord(String word) {
        if (!isProven || !visitedWords.add(word)) {
            return;
        }
        if (ProgramDigester.isVariable(word)) {
            String value = System.getenv(word.substring(1));
            hash.putLong(ExternalValues.digestText(value));
            Stream.ofNullable(value).flatMap(ProgramDigester::splitWords).forEach(this::addWord);
        } else {
            findPath(word)
                    .ifPresentOrElse(
                            this::addPath,
                            () -> {
                                hash.putLong(0);
                                listIndexes(word).forEach(this::addWord);
                            });
        }
    }

    private void addPath(Path path) {
        if (Files.isDirectory(path)) {
            isProven = false;
            return;
        }
        try {
            if (visitedWords.size() > 1 && Files.size(path) > MAX_DEPENDENCY_BYTES) {
                hash.putLong(Files.size(path))
                        .putString(path.toRealPath().toString())
                        .putString(Files.getAttribute(path, "unix:ctime").toString());
            } else {
                hash.putLong(FileDigests.digestFile(path));
            }
            if (Files.isReadable(path)) {
                listWords(path).forEach(this::addWord);
            }
        } catch (IOException _) {
            isProven = false;
        }
    }

    private static Optional<Path> findPath(String word) {
        try {
            if (word.contains("/")) {
                return Optional.of(Path.of(word))
                        .filter(
                                path ->
                                        path.isAbsolute()
                                                && !FileDigests.isVirtual(path)
                                                && !IGNORED_DIRECTORIES.contains(path.normalize()))
                        .filter(path -> Files.isRegularFile(path) || Files.isDirectory(path));
            }
            return PATH_DIRECTORIES.stream()
                    .map(directory -> directory.resolve(word))
                    .filter(Files::isRegularFile)
                    // A shell can also source a file that is not executable.
                    .min(Comparator.comparing(file -> !Files.isExecutable(file)));
        } catch (InvalidPathException _) {
            return Optional.empty();
        }
    }

    private static List<String> listWords(Path file) throws IOException {
        // The list of a program's libraries already includes their own.
        if (getFileName(file).matches(".*\\.so(\\.\\d+)*")) {
            return List.of();
        }
        List<Path> sources =
                Stream.concat(
                                Stream.of(
                                        file,
                                        file.resolveSibling("."),
                                        file.toRealPath().resolveSibling(".")),
                                PATH_DIRECTORIES.stream().filter(Files::isDirectory))
                        .toList();
        return WORDS.getValue(sources, () -> readWords(file));
    }

    private static List<String> readWords(Path file) throws IOException {
        String text = readText(file, MAX_SCRIPT_BYTES);
        if (text.startsWith(ELF_MAGIC)) {
            return listLibraries(file);
        }
        if (isScript(file)) {
            // The system's scripts, such as zcat, name directories in their messages and fallbacks.
            Path script = file.toRealPath();
            return script.startsWith("/usr/bin") || script.startsWith("/bin")
                    ? List.of()
                    : listScriptWords(script, text);
        }
        return listIndexes(file.toString());
    }

    /**
     * A tool finds an index, such as genome.fa.bwt, by appending to {@code prefix}, which need not
     * exist.
     */
    private static List<String> listIndexes(String prefix) {
        try {
            Path path = Path.of(prefix);
            Path directory = path.resolveSibling(".");
            if (!directory.isAbsolute()
                    || FileDigests.isVirtual(path)
                    || !Files.isDirectory(directory)) {
                return List.of();
            }
            return DIRECTORY_ENTRIES
                    .getValue(List.of(directory), () -> listSiblings(path).toList())
                    .stream()
                    .filter(sibling -> getFileName(sibling).startsWith(getFileName(path) + "."))
                    .map(Path::toString)
                    .toList();
        } catch (IOException | InvalidPathException _) {
            // The command cannot open such a path either.
            return List.of();
        }
    }

    /**
     * Returns the words of the scripts under {@code directory}, and the libraries of its binaries.
     */
    static List<String> listSideScriptWords(Path directory, List<String> arguments)
            throws IOException {
        // In "bash run", the script needs neither an extension nor a shebang.
        List<String> scriptNames =
                INTERPRETED_FILE
                        .matcher(String.join(" ", arguments))
                        .results()
                        .map(match -> match.group(1))
                        .toList();
        Map<String, List<String>> wordsByText =
                WORDS_BY_SCRIPT_TEXT.getValue(
                        PATH_DIRECTORIES.stream().filter(Files::isDirectory).toList(),
                        ConcurrentHashMap::new);
        List<String> words = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (readText(file, ELF_MAGIC.length()).equals(ELF_MAGIC)) {
                    words.addAll(listInstalledLibraries(file, directory.toRealPath()));
                } else if (isScript(file) || scriptNames.contains(getFileName(file))) {
                    words.addAll(
                            wordsByText.computeIfAbsent(
                                    readText(file, MAX_SCRIPT_BYTES),
                                    text -> findWords(listCodeLines(text)).toList()));
                }
            }
        }
        return words;
    }

    /** Omits the libraries in {@code workingDirectory}, which are side files too. */
    private static List<String> listInstalledLibraries(Path binary, Path workingDirectory) {
        try {
            // Each command has its own hard link, which changes the path and the ctime.
            Map<String, Object> attributes =
                    Files.readAttributes(binary, "fileKey,size,lastModifiedTime");
            List<String> libraries = LIBRARIES_BY_ATTRIBUTES.get(attributes);
            if (libraries == null) {
                libraries =
                        listLibraries(binary).stream()
                                .filter(library -> !library.startsWith(workingDirectory + "/"))
                                .toList();
                LIBRARIES_BY_ATTRIBUTES.put(attributes, libraries);
            }
            return libraries;
        } catch (IOException _) {
            // A directory prevents reuse, and the command still runs.
            return List.of(workingDirectory.toString());
        }
    }

    private static boolean isScript(Path file) throws IOException {
        return SCRIPT_NAME.matcher(getFileName(file)).matches() || readText(file, 2).equals("#!");
    }

    private static String readText(Path file, int maxBytes) throws IOException {
        try (InputStream input = FileDigests.openFile(file)) {
            return new String(input.readNBytes(maxBytes), UTF_8);
        }
    }

    private static List<String> listCodeLines(String text) {
        return text.lines()
                .filter(line -> !line.matches("\\s*#(?!!).*"))
                .map(line -> line.replaceFirst("^#!", ""))
                .toList();
    }

    private static Stream<String> findWords(List<String> lines) {
        return lines.stream()
                .flatMap(ProgramDigester::splitWords)
                .distinct()
                .filter(
                        word ->
                                ProgramDigester.isVariable(word)
                                        || word.startsWith("/")
                                        || findPath(word).isPresent());
    }

    private static List<String> listScriptWords(Path script, String text) {
        List<String> lines = listCodeLines(text);
        boolean usesOwnLocation = OWN_LOCATION.matcher(text).find();
        if (usesOwnLocation && PARENT_DIRECTORY.matcher(text).find()) {
            lines =
                    Stream.concat(lines.stream(), Stream.of(script.resolveSibling(".").toString()))
                            .toList();
        }
        String extension = getFileName(script).replaceFirst("^[^.]*", "");
        Set<String> siblingNames = new HashSet<>();
        lines.stream()
                .filter(line -> usesOwnLocation || IMPORT_STATEMENT.matcher(line).find())
                .flatMap(line -> FILE_NAME.matcher(line).results())
                .map(MatchResult::group)
                .forEach(
                        name ->
                                siblingNames.addAll(
                                        List.of(
                                                name,
                                                name + extension,
                                                name + ".py",
                                                name + ".pm",
                                                name.replaceFirst("\\..*", ""))));
        return Stream.concat(
                        findWords(lines),
                        listSiblings(script)
                                .filter(sibling -> siblingNames.contains(getFileName(sibling)))
                                .map(Path::toString))
                .toList();
    }

    private static List<String> listLibraries(Path program) throws IOException {
        Process process =
                new ProcessBuilder("ldd", program.toRealPath().toString())
                        .redirectError(ProcessBuilder.Redirect.DISCARD)
                        .start();
        try (InputStream output = process.getInputStream()) {
            String listing = new String(output.readAllBytes(), UTF_8);
            // Status 1 reports a statically linked program.
            int exitStatus = process.onExit().join().exitValue();
            if (exitStatus > 1) {
                throw new IOException(
                        "ldd %s ended with exitStatus=%d".formatted(program, exitStatus));
            }
            return LIBRARY_PATH.matcher(listing).results().map(match -> match.group(1)).toList();
        }
    }

    private static Stream<Path> listSiblings(Path file) {
        return Stream.ofNullable(file.resolveSibling(".").toFile().list())
                .flatMap(Arrays::stream)
                .sorted()
                .map(file::resolveSibling);
    }

    private static String getFileName(Path file) {
        return Objects.toString(file.getFileName());
    }
}
