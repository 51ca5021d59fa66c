package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import io.spotline.protocol.ProgramVersions;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Digests what one process of a command can read on this machine. The worker that checks a resumed
 * job has neither the arguments nor the side files, so each of their names becomes a key of {@link
 * ProgramDependencies}. A key contains a name only if it exists, and otherwise its hash.
 *
 * <p>An instance is not thread-safe.
 */
public final class ProgramDigester implements Closeable {
    /** Each task reports all hashes to the leader. */
    private static final int MAX_HASHED_NAME_COUNT = 1024;

    private static final Map<String, Long> UNPROVEN_DIGESTS = Map.of(UNPROVEN_NAME, 0L);
    private static final Pattern CONVENTIONAL_VARIABLE = Pattern.compile("[A-Z]++(\\d?_[A-Z]++)*+");
    private static final Pattern CODE_CHARACTER = Pattern.compile("[\\s(\\[{]");

    private final CommandEnvironment environment;
    private final Path workingDirectory;
    private final SideFileIndex sideFiles;
    private final Path sideFileDirectory;
    private final Map<Path, Long> initialSizesByLog = new HashMap<>();
    private Map<String, Long> initialDigests = Map.of();
    private @Nullable ReadWatcher logWatcher;

    public ProgramDigester(Path workingDirectory, SideFileIndex sideFiles, Path sideFileDirectory) {
        this(workingDirectory, sideFiles, sideFileDirectory, CommandEnvironment.INHERITED);
    }

    ProgramDigester(
            Path workingDirectory,
            SideFileIndex sideFiles,
            Path sideFileDirectory,
            CommandEnvironment environment) {
        this.workingDirectory = workingDirectory;
        this.sideFiles = sideFiles;
        this.sideFileDirectory = sideFileDirectory;
        this.environment = environment;
    }

    /** Call before the process starts. {@code extraArguments} can differ for each process. */
    public Map<String, Long> digestPrograms(List<String> arguments, List<String> extraArguments) {
        try {
            initialDigests = scanCommand(parseArguments(arguments), parseArguments(extraArguments));
        } catch (IOException | InvalidPathException _) {
            // The command still runs.
            initialDigests = UNPROVEN_DIGESTS;
        }
        return initialDigests;
    }

    /**
     * Call once, after the process has ended. A file that has changed has no single version, and a
     * log can be an input unless it has changed without being read: both give an unproven result.
     */
    public Map<String, Long> confirmDigests() {
        try {
            boolean canLogBeInput =
                    initialSizesByLog.entrySet().stream()
                                    .anyMatch(
                                            log -> log.getKey().toFile().length() == log.getValue())
                            || (logWatcher != null && !logWatcher.areFilesUnread());
            return canLogBeInput
                    ? UNPROVEN_DIGESTS
                    : ExternalValues.confirmDigests(initialDigests, environment);
        } catch (IOException _) {
            return UNPROVEN_DIGESTS;
        } finally {
            close();
        }
    }

    /** Needed only without a call of {@link #confirmDigests}. Idempotent. */
    @Override
    public void close() {
        if (logWatcher != null) {
            logWatcher.close();
        }
    }

    private List<ScriptText> parseArguments(List<String> arguments) {
        return arguments.stream().map(environment::parseText).toList();
    }

    private Map<String, Long> scanCommand(
            List<ScriptText> fixedArguments, List<ScriptText> extraArguments) throws IOException {
        List<ScriptText> arguments = concatenateLists(fixedArguments, extraArguments);
        List<ScriptText> sideTexts = sideFiles.listTexts(sideFileDirectory, arguments, environment);
        List<ScriptText> generatedTexts =
                new GeneratedTexts(workingDirectory, sideFileDirectory, environment.variables)
                        .readTexts(concatenateLists(arguments, sideTexts));
        if (!generatedTexts.isEmpty()) {
            sideTexts =
                    sideFiles.listTexts(
                            sideFileDirectory,
                            concatenateLists(arguments, generatedTexts),
                            environment);
        }
        List<ScriptText> varyingTexts = concatenateLists(extraArguments, generatedTexts);
        List<ScriptText> fixedTexts = concatenateLists(fixedArguments, sideTexts);
        Set<String> keys = new HashSet<>(sideFiles.listLibraries(sideFileDirectory));
        Set<String> argumentKeys = new HashSet<>();
        Set<ScriptText> texts = new HashSet<>(concatenateLists(fixedTexts, varyingTexts));
        for (ScriptText text : texts) {
            NameScanner scanner = new NameScanner(text, environment);
            if (generatedTexts.contains(text)) {
                // These are the command's own temporary files.
                scanner.keys.removeIf(key -> key.startsWith(workingDirectory + "/"));
            }
            keys.addAll(scanner.keys);

            if (arguments.contains(text)) {
                argumentKeys.addAll(scanner.keys);
            }
            addHashedNames(keys, List.copyOf(scanner.absentDirectoryNames));
        }
        addHashedNames(keys, listFixedNames(fixedTexts));
        addHashedNames(
                keys, varyingTexts.stream().flatMap(ProgramDigester::listVariables).toList());
        return keys.size() > ProgramVersions.MAX_FILE_COUNT || keys.contains(UNPROVEN_NAME)
                ? UNPROVEN_DIGESTS
                : digestKeys(resolveKeys(keys, texts), argumentKeys, texts);
    }

    /** Adds a key for each file whose name any of the scripts can derive from a data file. */
    private Map<String, ProgramDependencies> resolveKeys(Set<String> keys, Set<ScriptText> texts)
            throws IOException {
        Map<String, ProgramDependencies> dependenciesByKey = new HashMap<>();
        Set<Path> dataFiles = new HashSet<>();
        for (String key : keys) {
            ProgramDependencies dependencies = new ProgramDependencies(key, environment);
            dependenciesByKey.put(key, dependencies);
            dataFiles.addAll(dependencies.dataFiles);
            texts.addAll(dependencies.texts);
        }
        for (String derivedKey : DerivedNames.listKeys(dataFiles, texts)) {
            dependenciesByKey.computeIfAbsent(
                    derivedKey, key -> new ProgramDependencies(key, environment));
        }
        return dependenciesByKey;
    }

    private static List<String> listFixedNames(List<ScriptText> texts) {
        return Stream.<Function<ScriptText, Stream<String>>>of(
                        text -> text.dollarVariables.stream(),
                        ProgramDigester::listVariables,
                        text ->
                                Stream.concat(
                                        text.identifiers.stream(), text.programWords.stream()))
                .flatMap(listNames -> texts.stream().flatMap(listNames))
                .distinct()
                .limit(MAX_HASHED_NAME_COUNT)
                .toList();
    }

    /** Omits what can be data, such as a sample's name, which would add a key for each process. */
    private static Stream<String> listVariables(ScriptText text) {
        return Stream.concat(
                text.dollarVariables.stream(),
                CODE_CHARACTER.matcher(text.code).find()
                        ? text.identifiers.stream().filter(CONVENTIONAL_VARIABLE.asMatchPredicate())
                        : Stream.empty());
    }

    private static void addHashedNames(Set<String> keys, List<String> names) {
        if (!names.isEmpty()) {
            keys.add(ProgramDependencies.NAMES_PREFIX + HashedNames.encodeNames(names));
        }
    }

    /** Hashes no file if the result is unproven. A file among {@code argumentKeys} has no limit. */
    private Map<String, Long> digestKeys(
            Map<String, ProgramDependencies> dependenciesByKey,
            Set<String> argumentKeys,
            Set<ScriptText> texts)
            throws IOException {
        Set<Path> indirectFiles = new HashSet<>();
        for (ProgramDependencies dependencies : dependenciesByKey.values()) {
            if (!dependencies.isProven()) {
                return UNPROVEN_DIGESTS;
            }
            indirectFiles.addAll(dependencies.files);
            dependencies.logs.forEach(log -> initialSizesByLog.put(log, log.toFile().length()));
        }
        initialSizesByLog.keySet().forEach(log -> dependenciesByKey.remove(log.toString()));
        indirectFiles.removeIf(file -> argumentKeys.contains(file.toString()));
        if (ProgramDependencies.exceedsSizeLimit(indirectFiles) || canRemainderNamePath(texts)) {
            return UNPROVEN_DIGESTS;
        }
        if (!initialSizesByLog.isEmpty()) {
            logWatcher = new ReadWatcher();
            for (Path log : initialSizesByLog.keySet()) {
                logWatcher.addFile(log);
            }
        }
        Map<String, Long> digests = new HashMap<>();
        dependenciesByKey.forEach(
                (key, dependencies) ->
                        digests.put(key, dependencies.computeDigest().orElseThrow()));
        return digests;
    }

    private static boolean canRemainderNamePath(Set<ScriptText> texts) throws IOException {
        List<TextRemainder> remainders =
                texts.stream().flatMap(text -> Stream.ofNullable(text.remainder)).toList();
        if (ProgramDependencies.exceedsSizeLimit(
                remainders.stream().map(remainder -> remainder.file).toList())) {
            return true;
        }
        for (TextRemainder remainder : remainders) {
            if (remainder.containsAbsolutePath()) {
                return true;
            }
        }
        return false;
    }

    private static List<ScriptText> concatenateLists(
            List<ScriptText> first, List<ScriptText> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
