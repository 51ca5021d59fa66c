package io.spotline.execution.external;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.DependencyKind;
import io.spotline.protocol.message.DependencyRecord;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Computes the digests that dependencies have on this machine. An instance reads each version of a
 * file once. A write through a shared mapping can keep the version, so each job and each check has
 * its own instance.
 */
public final class DependencyDigester {
    private final String jarSha256;
    private final Map<String, String> variables;
    private final InheritedEnvironment environment;
    private final FileDigests files = new FileDigests();
    private final HashedPaths hashedPaths = new HashedPaths();

    /** {@code jarSha256} identifies the job's jar. */
    public DependencyDigester(String jarSha256) {
        this(jarSha256, System.getenv());
    }

    public DependencyDigester(String jarSha256, Map<String, String> variables) {
        this.jarSha256 = jarSha256;
        this.variables = variables;
        environment = new InheritedEnvironment(variables);
    }

    public Map<String, String> getVariables() {
        return variables;
    }

    /** Returns a clause that names the first difference; empty if {@code record} is valid here. */
    public Optional<String> findDifference(DependencyRecord record) {
        return record.getDependenciesList().stream()
                .flatMap(dependency -> findDifference(dependency).stream())
                .findFirst();
    }

    public Optional<String> findDifference(Dependency dependency) {
        DependencyKey key = new DependencyKey(dependency.getKind(), dependency.getName());
        try {
            if (computeDigest(key) == dependency.getDigest()) {
                return Optional.empty();
            }
            List<Path> newPaths =
                    key.kind() == DependencyKind.DEPENDENCY_KIND_HASHED_PATH
                            ? hashedPaths.findPaths(key.name())
                            : List.of();
            return Optional.of(
                    (newPaths.isEmpty()
                                    ? key.describeValue()
                                    : "the existence of " + newPaths.getFirst())
                            + " has changed");
        } catch (IOException exception) {
            return Optional.of(describeFailure(key, exception));
        }
    }

    /** Adds the current digest of {@code key}, or makes {@code dependencies} unproven. */
    public void addCurrentDigest(Dependencies dependencies, DependencyKey key) {
        addCurrentDigest(dependencies, key, hashedPaths);
    }

    /** Makes {@code dependencies} unproven if one of them has changed. */
    void verifyDigests(Dependencies dependencies) {
        HashedPaths snapshot = hashedPaths.createSnapshot();
        dependencies.listKeys().forEach(key -> addCurrentDigest(dependencies, key, snapshot));
    }

    private void addCurrentDigest(Dependencies dependencies, DependencyKey key, HashedPaths paths) {
        try {
            if (dependencies.isProven()) {
                dependencies.addDigest(key, computeDigest(key, paths));
            }
        } catch (IOException exception) {
            dependencies.markUnproven(describeFailure(key, exception));
        }
    }

    /** Adds that {@code path} does not exist, without its name. */
    public void addAbsence(Dependencies dependencies, Path path) {
        addCurrentDigest(
                dependencies,
                new DependencyKey(
                        DependencyKind.DEPENDENCY_KIND_HASHED_PATH, HashedPaths.encodePath(path)));
    }

    /** Adds what every command inherits from the worker. */
    public void addEnvironment(Dependencies dependencies) {
        addCurrentDigest(dependencies, new DependencyKey(DependencyKind.DEPENDENCY_KIND_USER, ""));
        addCurrentDigest(
                dependencies, new DependencyKey(DependencyKind.DEPENDENCY_KIND_ENVIRONMENT, ""));
        for (String name : environment.listNames()) {
            addCurrentDigest(
                    dependencies,
                    new DependencyKey(DependencyKind.DEPENDENCY_KIND_INHERITED_VARIABLE, name));
        }
    }

    private static String describeFailure(DependencyKey key, IOException exception) {
        return "%s cannot be compared: %s".formatted(key.describeValue(), exception.getMessage());
    }

    public long computeDigest(DependencyKey key) throws IOException {
        return computeDigest(key, hashedPaths);
    }

    private long computeDigest(DependencyKey key, HashedPaths paths) throws IOException {
        String name = key.name();
        try {
            return switch (key.kind()) {
                case DEPENDENCY_KIND_USER -> InheritedEnvironment.digestUser();
                case DEPENDENCY_KIND_INHERITED_VARIABLE -> environment.digestVariable(name);
                case DEPENDENCY_KIND_ENVIRONMENT -> environment.digestVariables();
                case DEPENDENCY_KIND_VARIABLE ->
                        SecretDigests.digestValue(name, variables.get(name));
                case DEPENDENCY_KIND_PROPERTY ->
                        SecretDigests.digestValue(name, findPropertyOption(name));
                case DEPENDENCY_KIND_JAR -> Hashing.xxh3_64().hashCharsToLong(jarSha256);
                case DEPENDENCY_KIND_HASHED_PATH -> paths.digestPaths(name);
                default -> digestPath(key.kind(), Path.of(name));
            };
        } catch (InvalidPathException exception) {
            throw new IOException(exception.getReason(), exception);
        }
    }

    private long digestPath(DependencyKind kind, Path path) throws IOException {
        return switch (kind) {
            case DEPENDENCY_KIND_ENTRY -> FileDigests.digestEntry(path);
            case DEPENDENCY_KIND_WRITE_TARGET -> FileDigests.digestWriteTarget(path);
            case DEPENDENCY_KIND_LINK_COUNT -> FileDigests.countLinks(path);
            case DEPENDENCY_KIND_TYPE -> FileStatus.readStatus(path).getType();
            case DEPENDENCY_KIND_PERMISSIONS -> FileDigests.digestPermissions(path);
            case DEPENDENCY_KIND_SIZE -> FileStatus.readStatus(path, NOFOLLOW_LINKS).size();
            case DEPENDENCY_KIND_MODIFICATION_TIME ->
                    FileDigests.digestModificationTime(FileStatus.readStatus(path, NOFOLLOW_LINKS));
            case DEPENDENCY_KIND_INODE ->
                    FileDigests.digestInode(FileStatus.readStatus(path, NOFOLLOW_LINKS));
            case DEPENDENCY_KIND_EXTENDED_ATTRIBUTES -> FileDigests.digestExtendedAttributes(path);
            case DEPENDENCY_KIND_LISTING -> files.digestListing(path);
            case DEPENDENCY_KIND_BYTECODE ->
                    PythonBytecode.isUnchecked(path) ? files.digestContent(path) : 0;
            case DEPENDENCY_KIND_CONTENT -> files.digestContent(path);
            default -> throw new IOException("kind=" + kind + " is unknown");
        };
    }

    /** The stage's identity covers a property that the job itself sets. */
    private static @Nullable String findPropertyOption(String property) {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> (option + "=").startsWith("-D" + property + "="))
                .reduce((_, last) -> last)
                .orElse(null);
    }
}
