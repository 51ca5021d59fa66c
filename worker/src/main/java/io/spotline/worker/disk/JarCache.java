package io.spotline.worker.disk;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The most recently used jars by SHA-256, for repeated jobs and for peers. Each job loads a hard
 * link of its own, so an eviction never affects a running job. Thread-safe.
 */
public final class JarCache {
    private static final int MAX_JAR_COUNT = 8;

    private final DataDirectory directory;
    private final LinkedHashMap<String, Path> filesByHash = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Long, String> hashesByJobId = new HashMap<>();

    public JarCache(DataDirectory directory) {
        this.directory = directory;
    }

    /** Returns the SHA-256 of {@code file} in lowercase hexadecimal. */
    public static String computeSha256(Path file) throws IOException {
        try (InputStream input = Files.newInputStream(file)) {
            MessageDigest digest = MessageDigest.getInstance("SHA-256");
            new DigestInputStream(input, digest).transferTo(OutputStream.nullOutputStream());
            return HexFormat.of().formatHex(digest.digest());
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("SHA-256 is unavailable", e);
        }
    }

    /** Creates {@code link} to the cached jar, if there is one. The caller verifies its hash. */
    public synchronized boolean linkJar(long jobId, String sha256, Path link) throws IOException {
        hashesByJobId.put(jobId, sha256);
        Path cachedFile = filesByHash.get(sha256);
        if (cachedFile != null) {
            Files.createLink(link, cachedFile);
        }
        return cachedFile != null;
    }

    /** Caches {@code file}, whose hash the caller has verified and which the caller still owns. */
    public synchronized void addJar(long jobId, String sha256, Path file) throws IOException {
        hashesByJobId.put(jobId, sha256);
        Path cachedFile = Files.createLink(directory.allocatePath("cached", ".jar"), file);
        Path replacedFile = filesByHash.put(sha256, cachedFile);
        if (replacedFile != null) {
            DataDirectory.deleteTree(replacedFile);
        } else if (filesByHash.size() > MAX_JAR_COUNT) {
            DataDirectory.deleteTree(filesByHash.pollFirstEntry().getValue());
        }
    }

    /** Deletes the job's jar, unless a job that has not been released has used it too. */
    public synchronized void releaseJob(long jobId) {
        String sha256 = hashesByJobId.remove(jobId);
        if (sha256 != null && !hashesByJobId.containsValue(sha256)) {
            Optional.ofNullable(filesByHash.remove(sha256)).ifPresent(DataDirectory::deleteTree);
        }
    }

    /** Returns null if the jar is not cached. */
    public synchronized @Nullable FileSlice openJar(String sha256) throws IOException {
        Path cachedFile = filesByHash.get(sha256);
        if (cachedFile == null) {
            return null;
        }
        OpenFile file = new OpenFile(cachedFile, null);
        return new FileSlice(file, sha256.hashCode(), 0, file.getSize());
    }
}
