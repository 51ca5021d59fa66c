package io.spotline.coordinator.submission;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * Job jars in the store, named by their generation and SHA-256. A deleted name is never used again,
 * so a late deletion by a former leader is harmless. Thread-safe.
 */
public final class JarRepository {
    private static final Pattern SHA256_FORMAT = Pattern.compile("[0-9a-f]{64}");
    private static final int MAX_CACHED_JAR_COUNT = 4;

    private final ObjectStore store;
    private final StoreLayout layout;
    private final Path temporaryDirectory;
    private final SequencedMap<String, Set<String>> entryNamesBySha256 = new LinkedHashMap<>();
    private final AtomicBoolean wasRequested = new AtomicBoolean();
    private final AtomicInteger activeRequestCount = new AtomicInteger();

    public JarRepository(ObjectStore store, StoreLayout layout, Path temporaryDirectory) {
        this.store = store;
        this.layout = layout;
        this.temporaryDirectory = temporaryDirectory;
    }

    /** Returns whether a request has used a jar since the previous call, or still uses one. */
    public boolean pollActivity() {
        boolean isInUse = activeRequestCount.get() > 0;
        return wasRequested.getAndSet(false) || isInUse;
    }

    /** Keeps the cluster from counting as idle until the matching {@link #endRequest}. */
    public void beginRequest() {
        activeRequestCount.incrementAndGet();
    }

    public void endRequest() {
        wasRequested.set(true);
        activeRequestCount.decrementAndGet();
    }

    public boolean hasJars(long generation) throws IOException {
        return !listJarUris(layout.getJarsUri() + generation + "/").isEmpty();
    }

    public boolean containsJar(long generation, String sha256) throws IOException {
        wasRequested.set(true);
        if (!SHA256_FORMAT.matcher(sha256).matches()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "jar_sha256='" + sha256 + "' is not 64 lowercase hexadecimal digits");
        }
        return store.findObject(layout.getJarUri(generation, sha256)).isPresent();
    }

    /** Verifies {@code content} and uploads it, unless the store has the jar. */
    public void storeJar(long generation, String sha256, InputStream content) throws IOException {
        useTemporaryFile(
                file -> {
                    MessageDigest digest = createDigest();
                    try (OutputStream output =
                            new DigestOutputStream(Files.newOutputStream(file), digest)) {
                        content.transferTo(output);
                    }
                    String actualSha256 = HexFormat.of().formatHex(digest.digest());
                    if (!actualSha256.equals(sha256)) {
                        throw ErrorCode.BAD_JAR.createException(
                                "the body has SHA-256 " + actualSha256 + "; expected " + sha256);
                    }
                    verifyFile(file, sha256);
                    indexJar(sha256, file);
                    if (!containsJar(generation, sha256)) {
                        uploadJar(layout.getJarUri(generation, sha256), file, sha256);
                    }
                    return sha256;
                });
    }

    /** A damaged object must not stay, because no later upload would replace it. */
    private void uploadJar(String uri, Path file, String sha256) throws IOException {
        store.putFile(uri, file);
        try {
            verifyFile(file, sha256);
        } catch (ZipException e) {
            store.deleteVersion(store.headObject(uri));
            throw e;
        }
    }

    private static void verifyFile(Path file, String sha256) throws IOException {
        if (!MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString().equals(sha256)) {
            throw new ZipException(file + " is damaged: it does not have sha256=" + sha256);
        }
    }

    @FunctionalInterface
    public interface FileOperation<T> {
        T useFile(Path file) throws IOException;
    }

    /** A fault of the local disk, such as a lack of space, is a reason to repeat the request. */
    private <T> T useTemporaryFile(FileOperation<T> operation) throws IOException {
        beginRequest();
        try {
            Path file = Files.createTempFile(temporaryDirectory, null, ".jar");
            try {
                return operation.useFile(file);
            } finally {
                Files.deleteIfExists(file);
            }
        } catch (RequestRefusedException | StorageException e) {
            throw e;
        } catch (IOException e) {
            throw ErrorCode.DISK_FAILURE.createException(
                    "the leader cannot write the jar to " + temporaryDirectory + ": " + e);
        } finally {
            endRequest();
        }
    }

    /** Returns the result of {@code operation} on a temporary copy of the jar. */
    public <T> T readJar(String jarUri, FileOperation<T> operation) throws IOException {
        return useTemporaryFile(
                file -> {
                    store.downloadContentAddressedFile(jarUri, file);
                    return operation.useFile(file);
                });
    }

    /** Deletes the jars of all generations before {@code generation}. */
    public void deleteJarsBefore(long generation) throws IOException {
        for (String directoryUri : store.listAllPages(layout.getJarsUri(), false).directoryUris()) {
            String name = directoryUri.substring(layout.getJarsUri().length()).replace("/", "");
            if (name.matches("\\d{1,18}") && Long.parseLong(name) < generation) {
                store.abortUploads(directoryUri);
                store.deleteObjects(listJarUris(directoryUri));
            }
        }
    }

    /** The store URI may be a bucket in which a user keeps other files under jars/. */
    private List<String> listJarUris(String directoryUri) throws IOException {
        return store.listAllPages(directoryUri, false).objects().stream()
                .map(ObjectInfo::uri)
                .filter(uri -> StorageUris.getFileName(uri).matches(SHA256_FORMAT + "\\.jar"))
                .toList();
    }

    /** Returns the jar's generation, which may have ended between the upload and the submission. */
    long findGeneration(long currentGeneration, String sha256) throws IOException {
        for (long generation = currentGeneration;
                generation >= Math.max(0, currentGeneration - 1);
                generation--) {
            if (containsJar(generation, sha256)) {
                return generation;
            }
        }
        throw ErrorCode.BAD_JAR.createException(
                "jar " + sha256 + " has not been uploaded; PUT it to /v1/jars/" + sha256);
    }

    /** Returns the URI of an uploaded jar that has the class. */
    public String locateJar(long currentGeneration, String sha256, String className)
            throws IOException {
        long generation = findGeneration(currentGeneration, sha256);
        checkClass(generation, sha256, className);
        return layout.getJarUri(generation, sha256);
    }

    /** Refuses unless the jar has the class. */
    void checkClass(long generation, String sha256, String className) throws IOException {
        Set<String> entryNames = findCachedEntryNames(sha256);
        if (entryNames == null) {
            entryNames =
                    readJar(layout.getJarUri(generation, sha256), file -> indexJar(sha256, file));
        }
        if (!entryNames.contains(className.replace('.', '/') + ".class")) {
            throw ErrorCode.BAD_JAR.createException("the jar has no class '" + className + "'");
        }
    }

    private Set<String> indexJar(String sha256, Path file) throws IOException {
        try (ZipFile jar = new ZipFile(file.toFile())) {
            Set<String> entryNames =
                    jar.stream().map(ZipEntry::getName).collect(Collectors.toSet());
            cacheEntryNames(sha256, entryNames);
            return entryNames;
        } catch (ZipException e) {
            throw ErrorCode.BAD_JAR.createException(
                    "the jar is not a zip archive: " + e.getMessage());
        }
    }

    private synchronized @Nullable Set<String> findCachedEntryNames(String sha256) {
        return entryNamesBySha256.get(sha256);
    }

    private synchronized void cacheEntryNames(String sha256, Set<String> entryNames) {
        entryNamesBySha256.putLast(sha256, entryNames);
        if (entryNamesBySha256.size() > MAX_CACHED_JAR_COUNT) {
            entryNamesBySha256.pollFirstEntry();
        }
    }

    private static MessageDigest createDigest() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }
}
