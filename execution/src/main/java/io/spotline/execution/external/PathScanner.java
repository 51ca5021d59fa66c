package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import io.spotline.protocol.ProgramVersions;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Follows a text through the file system from each of its slashes. The existing entries determine
 * where a path ends, so the syntax around it is irrelevant.
 */
final class PathScanner {
    /** A command usually opens few of the files that a table lists. */
    private static final long MAX_LISTED_BYTES = 256 << 20;

    private static final int MAX_NAME_LENGTH = 255;
    private static final int MAX_DEPTH = 64;
    private static final Path ROOT = Path.of("/");
    private static final Pattern ABSENT_PATH = Pattern.compile("(?U)[\\w.-][\\w./-]{0,1000}");
    private static final Pattern EXPANSION = Pattern.compile("['\"]?[*?\\[{$]");

    /** Matches at a slash that continues a relative or computed path, unlike that of -f/path. */
    private static final Pattern CONTINUATION =
            Pattern.compile("(?<=[\\w.})*])(?<!(?:^|[\\s'\"])-\\w{1,16}|\\\\[nt])/");

    /** The keys of {@link ProgramDependencies}. */
    final Set<String> keys = new LinkedHashSet<>();

    /** The top-level directories that the text names and that do not exist, with their slash. */
    final Set<String> absentNames = new LinkedHashSet<>();

    private final String code;
    private final CommandEnvironment environment;
    private final Set<String> rootNames;
    private final BitSet followedSlashIndexes = new BitSet();
    private long remainingBytes;

    PathScanner(ScriptText text, CommandEnvironment environment) throws IOException {
        this.code = text.code;
        this.environment = environment;
        remainingBytes =
                switch (text.kind) {
                    case DATA -> MAX_LISTED_BYTES;
                    case TRUNCATED_DATA -> -1;
                    default -> Long.MAX_VALUE;
                };
        rootNames = FileDigests.listNames(ROOT);
        for (int index = code.indexOf('/'); index >= 0; index = code.indexOf('/', index + 1)) {
            if (keys.size() > ProgramVersions.MAX_FILE_COUNT) {
                keys.add(UNPROVEN_NAME);
            }
            if (keys.contains(UNPROVEN_NAME)) {
                return;
            }
            if (!followedSlashIndexes.get(index)) {
                try {
                    followPath(
                            ROOT,
                            index + 1,
                            text.canBeCode() && !createMatcher(CONTINUATION, index).lookingAt());
                } catch (InvalidPathException _) {
                    // The JVM's locale cannot encode a name that the command may be able to open.
                    keys.add(UNPROVEN_NAME);
                }
            }
        }
    }

    /** Unless {@code isPathStart}, only an existing file counts. */
    private void followPath(Path directory, int nameIndex, boolean isPathStart) {
        boolean isRoot = directory.normalize().equals(ROOT);
        int start = nameIndex;
        while (!isRoot && code.startsWith("/", start)) {
            followedSlashIndexes.set(start++);
        }
        boolean hasMatch = false;
        int limit = Math.min(code.length(), start + MAX_NAME_LENGTH);
        for (int end = start + 1; end <= limit && "/\n".indexOf(code.charAt(end - 1)) < 0; end++) {
            if (end < code.length() && isNameCharacter(code.charAt(end))) {
                continue;
            }
            String name = code.substring(start, end);
            if (isRoot ? rootNames.contains(name) : new File(directory.toFile(), name).exists()) {
                hasMatch = true;
                addMatch(directory, name, end, isPathStart);
            }
        }
        if (!hasMatch && isPathStart && !FileDigests.isVirtual(directory)) {
            addPartialMatch(directory, start, isRoot);
        }
    }

    private void addMatch(Path directory, String name, int end, boolean isPathStart) {
        Path path = directory.resolve(name);
        if (FileDigests.isStoredFile(path)) {
            if (keys.add(path.toString())) {
                remainingBytes -= path.toFile().length();
            }
            if (remainingBytes < 0) {
                keys.add(UNPROVEN_NAME);
            }
        } else if (Files.isDirectory(path)) {
            if (code.startsWith("/", end) && path.getNameCount() < MAX_DEPTH) {
                followedSlashIndexes.set(end);
                followPath(path, end + 1, isPathStart);
            } else if (isPathStart) {
                addDirectory(path);
            }
        }
        if (isPathStart && createMatcher(EXPANSION, end).lookingAt()) {
            addDirectory(directory);
        }
    }

    private void addPartialMatch(Path directory, int start, boolean isRoot) {
        Matcher remainder = createMatcher(ABSENT_PATH, start);
        if (!remainder.lookingAt()) {
            addDirectory(directory);
            return;
        }

        int slashIndex = remainder.group().indexOf('/');
        if (isRoot) {
            // With one name, the text is usually a regular expression.
            if (slashIndex > 0 && slashIndex < remainder.group().length() - 1) {
                absentNames.add("/" + remainder.group().substring(0, slashIndex));
            }
            return;
        }
        Path path = directory.resolve(remainder.group());
        if (slashIndex < 0 && createMatcher(EXPANSION, remainder.end()).lookingAt()) {
            addDirectory(directory);
        } else if (ProgramDependencies.isLog(path)) {
            keys.add(path.toString());
        } else {
            keys.add(
                    (environment.isTemporaryDirectory(directory)
                                    ? ProgramDependencies.STEM_PREFIX
                                    : ProgramDependencies.PARTIAL_PATH_PREFIX)
                            + HashedNames.encodePath(path));
        }
    }

    /** The command can read any entry. A slash alone is usually an operator. */
    private void addDirectory(Path directory) {
        if (!directory.normalize().equals(ROOT)
                && !FileDigests.isVirtual(directory)
                && !environment.isTemporaryDirectory(directory)) {
            keys.add(UNPROVEN_NAME);
        }
    }

    private Matcher createMatcher(Pattern pattern, int index) {
        return pattern.matcher(code)
                .region(index, code.length())
                .useTransparentBounds(true)
                .useAnchoringBounds(false);
    }

    static boolean isNameCharacter(char character) {
        return Character.isLetterOrDigit(character) || "_.-".indexOf(character) >= 0;
    }
}
