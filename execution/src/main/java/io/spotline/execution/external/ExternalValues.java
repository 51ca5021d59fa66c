package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;

import io.spotline.protocol.ProgramVersions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Digests values of this machine by the names in {@code SideOutput.file_digests}. A name without
 * one of the prefixes is a key of {@link ProgramDependencies}. An absent value has the digest 0.
 */
public final class ExternalValues {
    static final String VARIABLE_PREFIX = "variable:";
    static final String PROPERTY_PREFIX = "property:";
    static final String TYPE_PREFIX = "type:";
    static final String CONTENT_PREFIX = "content:";

    /** Precedes a hashed path. The digest states whether it exists. */
    static final String ABSENT_PREFIX = "absent:";

    private ExternalValues() {}

    /** The result has {@link ProgramVersions#UNPROVEN_NAME} in place of a name without a digest. */
    public static Map<String, Long> digestValues(Collection<String> names) {
        return digestValues(names, CommandEnvironment.INHERITED);
    }

    static Map<String, Long> digestValues(
            Collection<String> names, CommandEnvironment environment) {
        Map<String, Long> digests = new HashMap<>();
        for (String name : names) {
            OptionalLong digest = digestValue(name, environment);
            digests.put(digest.isPresent() ? name : UNPROVEN_NAME, digest.orElse(0));
        }
        return digests;
    }

    /**
     * Returns the entries of {@code digests} if all are current, and otherwise an unproven result.
     */
    static Map<String, Long> confirmDigests(
            Map<String, Long> digests, CommandEnvironment environment) {
        Map<String, Long> currentDigests = digestValues(digests.keySet(), environment);
        ProgramVersions.addDigests(currentDigests, digests);
        return currentDigests;
    }

    private static OptionalLong digestValue(String name, CommandEnvironment environment) {
        String prefix = name.substring(0, name.indexOf(':') + 1);
        String key = name.substring(prefix.length());
        try {
            return switch (prefix) {
                case PROPERTY_PREFIX ->
                        OptionalLong.of(SecretDigests.digestValue(key, findPropertyOption(key)));
                case ABSENT_PREFIX ->
                        OptionalLong.of(
                                HashedNames.findPaths(key, String::isEmpty).stream()
                                        .filter(Files::exists)
                                        .count());
                case TYPE_PREFIX -> OptionalLong.of(digestType(Path.of(key)));
                case CONTENT_PREFIX -> digestContent(Path.of(key));
                default -> new ProgramDependencies(name, environment).computeDigest();
            };
        } catch (IOException _) {
            return OptionalLong.empty();
        } catch (InvalidPathException _) {
            return OptionalLong.of(0);
        }
    }

    /** The stage's identity covers a property that the job itself sets. */
    private static @Nullable String findPropertyOption(String property) {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> (option + "=").startsWith("-D" + property + "="))
                .reduce((_, last) -> last)
                .orElse(null);
    }

    private static long digestType(Path file) {
        return !Files.exists(file)
                ? 0
                : Files.isRegularFile(file) ? 1 : Files.isDirectory(file) ? 2 : 3;
    }

    private static OptionalLong digestContent(Path file) {
        return FileDigests.isStoredFile(file) || !Files.exists(file)
                ? OptionalLong.of(FileDigests.digestFile(file))
                : OptionalLong.empty();
    }
}
