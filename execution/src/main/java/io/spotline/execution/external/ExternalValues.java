package io.spotline.execution.external;

import static io.spotline.protocol.ProgramVersions.UNPROVEN_NAME;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.protocol.ProgramVersions;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Digests values of this machine by the names in {@code SideOutput.file_digests}. A name without
 * one of the prefixes is a word of a command. An absent value has the digest 0.
 */
public final class ExternalValues {
    static final String VARIABLE_PREFIX = "variable:";
    static final String PROPERTY_PREFIX = "property:";
    static final String TYPE_PREFIX = "type:";
    static final String CONTENT_PREFIX = "content:";

    private ExternalValues() {}

    /** The result has {@link ProgramVersions#UNPROVEN_NAME} in place of a name without a digest. */
    public static Map<String, Long> digestValues(Collection<String> names) {
        Map<String, Long> digests = new HashMap<>();
        for (String name : names) {
            OptionalLong digest = digestValue(name);
            digests.put(digest.isPresent() ? name : UNPROVEN_NAME, digest.orElse(0));
        }
        return digests;
    }

    /**
     * Returns the entries of {@code digests} if all are current, and otherwise an unproven result.
     */
    public static Map<String, Long> confirmDigests(Map<String, Long> digests) {
        Map<String, Long> currentDigests = digestValues(digests.keySet());
        ProgramVersions.addDigests(currentDigests, digests);
        return currentDigests;
    }

    private static OptionalLong digestValue(String name) {
        String prefix = name.substring(0, name.indexOf(':') + 1);
        String key = name.substring(prefix.length());
        try {
            return switch (prefix) {
                case VARIABLE_PREFIX -> OptionalLong.of(digestText(System.getenv(key)));
                case PROPERTY_PREFIX ->
                        OptionalLong.of(digestText(listPropertyOptions(key).toString()));
                case TYPE_PREFIX -> OptionalLong.of(digestType(Path.of(key)));
                case CONTENT_PREFIX -> digestContent(Path.of(key));
                default -> ProgramDependencies.digestWord(name);
            };
        } catch (InvalidPathException _) {
            return OptionalLong.of(0);
        }
    }

    /** The stage's identity covers a property that the job itself sets. */
    private static List<String> listPropertyOptions(String property) {
        return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(option -> (option + "=").startsWith("-D" + property + "="))
                .toList();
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

    /** Uses a one-way hash, because {@code text} can be a secret. */
    static long digestText(@Nullable String text) {
        return text == null
                ? 0
                : UUID.nameUUIDFromBytes(text.getBytes(UTF_8)).getLeastSignificantBits();
    }
}
