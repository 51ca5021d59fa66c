package io.spotline.storage.directory;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Pins local input files, which others can edit in place and give their old modification time.
 *
 * <p>The ETag is {@code VERSION/LINK_COUNT/CHANGE_TIME[/DIGEST]}, where {@code VERSION} is the ETag
 * of {@link LocalFiles#findFile}. Nobody can restore the change time, but {@code chmod} and hard
 * links also set it. A file with another change time is therefore current if it still has its
 * digest.
 */
public final class LocalInputs {
    /**
     * Bounds the bytes that one instance reads for all its globs, because a submission waits for
     * it.
     */
    static final long MAX_HASHED_BYTES = 256L << 20;

    private static final String SEPARATOR = "/";
    private static final int MAX_VERIFIED_VERSION_COUNT = 100_000;
    private static final int PART_COUNT_WITHOUT_DIGEST = 3;

    // Pairs of a pinned and a later ETag with equal content, so that a process hashes a file once.
    private static final Set<List<String>> verifiedVersions = ConcurrentHashMap.newKeySet();

    private final ObjectStore store;
    private final Map<Path, Map<Path, String>> digestsByOutputDirectory = new HashMap<>();
    private final boolean addsDigests;
    private long remainingBytes = MAX_HASHED_BYTES;

    public LocalInputs(ObjectStore store) {
        this(store, /* addsDigests= */ true);
    }

    /** Without digests, pinning reads no content, and suits files that are only inspected. */
    public LocalInputs(ObjectStore store, boolean addsDigests) {
        this.store = store;
        this.addsDigests = addsDigests;
    }

    public ObjectInfo pinFile(Path file) throws IOException {
        if (addsDigests && file.toFile().length() > remainingBytes) {
            cleanPages(file);
        }
        ObjectInfo version =
                LocalFiles.findFile(file, /* includesChangeTime= */ true)
                        .orElseThrow(
                                () ->
                                        new ObjectNotFoundException(
                                                StorageUris.formatFileUri(file), null));
        if (!addsDigests) {
            return version;
        }
        String digest;
        if (version.length() <= remainingBytes) {
            remainingBytes -= version.length();
            digest = computeDigest(file);
        } else {
            digest = findManifestDigest(file.toRealPath());
        }
        return digest == null ? version : addDigest(version, digest);
    }

    /** A write through a shared mapping sets the change time only if its page is clean. */
    private static void cleanPages(Path file) {
        try (FileChannel channel = FileChannel.open(file)) {
            channel.force(/* metaData= */ false);
        } catch (IOException _) {
            // A task reports an unreadable file, and a file system without fsync has no dirty
            // pages.
        }
    }

    public static ObjectInfo addDigest(ObjectInfo version, String digest) {
        return new ObjectInfo(version.uri(), version.length(), version.etag() + SEPARATOR + digest);
    }

    /**
     * Returns the ETag of {@code pinned} without its digest, whose presence depends on the other
     * inputs.
     */
    public static String removeDigest(ObjectInfo pinned) {
        String etag = pinned.etag();
        return !StorageUris.isS3Uri(pinned.uri())
                        && etag.split(SEPARATOR, -1).length > PART_COUNT_WITHOUT_DIGEST
                ? etag.substring(0, etag.lastIndexOf(SEPARATOR))
                : etag;
    }

    /** Returns whether the ETag of {@code pinned} ends with its change time. */
    public static boolean lacksDigest(ObjectInfo pinned) {
        return pinned.etag().split(SEPARATOR, -1).length == PART_COUNT_WITHOUT_DIGEST;
    }

    /**
     * Returns the file's current ETag, or empty if the file is no longer the version {@code
     * pinned}, which is from {@link #pinFile} or {@link LocalFiles#findFile}.
     */
    static Optional<String> findEquivalentEtag(ObjectInfo pinned) throws IOException {
        Path file = StorageUris.getPath(pinned.uri());
        List<String> pinnedParts = List.of(pinned.etag().split(SEPARATOR, -1));
        ObjectInfo current = LocalFiles.findFile(file, pinnedParts.size() > 1).orElse(null);
        if (current == null || current.length() != pinned.length()) {
            return Optional.empty();
        }
        List<String> parts = List.of(current.etag().split(SEPARATOR, -1));
        List<String> etags = List.of(pinned.etag(), current.etag());
        if (parts.equals(pinnedParts.subList(0, parts.size()))
                || verifiedVersions.contains(etags)) {
            return Optional.of(current.etag());
        }
        if (!parts.getFirst().equals(pinnedParts.getFirst())
                || pinnedParts.size() <= parts.size()
                || !hasDigest(file, pinnedParts.getLast())) {
            return Optional.empty();
        }
        if (verifiedVersions.size() >= MAX_VERIFIED_VERSION_COUNT) {
            verifiedVersions.clear();
        }
        verifiedVersions.add(etags);
        // The digest proves nothing if the file changed while it was read.
        return findEquivalentEtag(pinned);
    }

    /** Call if {@link #findEquivalentEtag} is empty. */
    static ObjectChangedException describeChange(ObjectInfo pinned) throws IOException {
        boolean hasSameVersion =
                LocalFiles.findFile(StorageUris.getPath(pinned.uri()))
                        .filter(current -> pinned.etag().startsWith(current.etag()))
                        .isPresent();
        return new ObjectChangedException(
                pinned.uri(),
                hasSameVersion
                        ? "; only its change time differs, which chmod, chown and a hard link also set, so repeat the job and avoid those while it runs"
                        : "",
                null);
    }

    /** The cleanup after a commit removes a hard link of each part, possibly during a later job. */
    private @Nullable String findManifestDigest(Path file) {
        for (Path directory = file.getParent();
                directory != null;
                directory = directory.getParent()) {
            String digest =
                    digestsByOutputDirectory
                            .computeIfAbsent(directory, this::readManifestDigests)
                            .get(file);
            if (digest != null) {
                return digest;
            }
        }
        return null;
    }

    private Map<Path, String> readManifestDigests(Path directory) {
        Map<Path, String> digestsByFile = new HashMap<>();
        try {
            for (OutputManifest.Entry entry :
                    OutputManifest.findManifest(store, StorageUris.formatFileUri(directory))
                            .map(OutputManifest::files)
                            .orElse(List.of())) {
                digestsByFile.put(directory.resolve(entry.path()), entry.getDigest());
            }
        } catch (IOException _) {
            // Without a digest, every change of the change time counts as a modification.
        }
        return digestsByFile;
    }

    /** {@code digest} is an XXH3, or the CRC-32C of a named file. */
    private static boolean hasDigest(Path file, String digest) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return digest.equals(ContentDigests.computeDigest(input, digest, (_, _) -> {}));
        } catch (NoSuchFileException | AccessDeniedException _) {
            return false;
        }
    }

    /** Returns null for a deleted or unreadable file, which the task that opens it reports. */
    public static @Nullable String computeDigest(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            return ContentDigests.computeXxh3(input, (_, _) -> {});
        } catch (NoSuchFileException | AccessDeniedException _) {
            return null;
        }
    }
}
