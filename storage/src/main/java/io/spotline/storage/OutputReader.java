package io.spotline.storage;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.zip.CRC32C;

/** Reads a committed output through its manifest. */
public final class OutputReader {
    private static final int BUFFER_BYTES = 256 << 10;

    private final ObjectStore store;

    public OutputReader(ObjectStore store) {
        this.store = store;
    }

    /** Throws {@link ObjectNotFoundException} if no output is committed at {@code outputUri}. */
    public OutputManifest readManifest(String outputUri) throws IOException {
        OutputManifest manifest =
                OutputManifest.findManifest(store, outputUri)
                        .orElseThrow(
                                () ->
                                        new ObjectNotFoundException(
                                                OutputLayout.getManifestUri(outputUri), null));
        if (manifest.jobId().equals(LocalManifests.JOB_ID)) {
            throw new IllegalArgumentException(
                    "outputUri="
                            + outputUri
                            + " has no committed output: the manifest of LocalRunner does not list all files");
        }
        return manifest;
    }

    /**
     * Like {@link #readManifest(String)}, and throws if the output is not that of {@code jobId}.
     */
    public OutputManifest readManifest(String outputUri, String jobId) throws IOException {
        OutputManifest manifest = readManifest(outputUri);
        if (!manifest.jobId().equalsIgnoreCase(jobId)) {
            throw new StorageException(
                    outputUri,
                    "the output of job %s is gone: %s now holds that of job %s"
                            .formatted(jobId, outputUri, manifest.jobId()),
                    null);
        }
        return manifest;
    }

    /**
     * Downloads an output and verifies its digests. {@code directory} appears complete or not at
     * all, with the same layout as an output that was written to a directory.
     *
     * @throws OutputConflictException unless {@code directory} is absent or empty
     */
    public OutputManifest downloadOutput(String outputUri, Path directory) throws IOException {
        OutputManifest manifest = readManifest(outputUri);
        downloadFiles(outputUri, manifest, directory);
        return manifest;
    }

    /** Like {@link #downloadOutput}, for the files of {@code manifest}. */
    public void downloadFiles(String outputUri, OutputManifest manifest, Path directory)
            throws IOException {
        Path target = StagingDirectory.resolveTarget(StorageUris.normalizePath(directory));
        if (LocalFiles.hasContent(target)) {
            throw new OutputConflictException(
                    StorageUris.formatFileUri(directory), "it is not an empty directory");
        }
        Map<String, ObjectInfo> objectsByPath = pinFiles(outputUri, manifest);
        try (var download = DownloadDirectory.createDirectory(LocalFiles.getParent(target));
                var staging = download.createStagingDirectory(manifest, target)) {
            ParallelTransfers.transferFiles(
                    manifest.files(),
                    file ->
                            downloadPart(
                                    Objects.requireNonNull(objectsByPath.get(file.path())),
                                    file,
                                    staging.resolveFile(file)));
            staging.publishTo(target);
        }
    }

    /** Returns the URI of each of the files of {@code manifest}, after checking that they exist. */
    public List<String> listFileUris(String outputUri, OutputManifest manifest) throws IOException {
        return pinFiles(outputUri, manifest).values().stream().map(ObjectInfo::uri).toList();
    }

    /** Returns the objects of all files, by path. */
    Map<String, ObjectInfo> pinFiles(String outputUri, OutputManifest manifest) throws IOException {
        return new ListedOutput(store, outputUri, manifest).pinFiles();
    }

    /** Reads {@code object}, and returns whether it has the length and digest of {@code entry}. */
    boolean hasContent(ObjectInfo object, OutputManifest.Entry entry) throws IOException {
        return object.length() == entry.length()
                && copyAndDigest(object, entry, OutputStream.nullOutputStream())
                        .equals(formatDigest(entry));
    }

    private static String formatDigest(OutputManifest.Entry entry) {
        return entry.xxh3() == null ? "crc32c=" + entry.crc32c() : "xxh3=" + entry.xxh3();
    }

    private String copyAndDigest(ObjectInfo object, OutputManifest.Entry entry, OutputStream output)
            throws IOException {
        CRC32C crc = new CRC32C();
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = store.openObject(object, 0)) {
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
                if (entry.xxh3() == null) {
                    crc.update(buffer, 0, byteCount);
                } else {
                    hash.putBytes(buffer, 0, byteCount);
                }
                output.write(buffer, 0, byteCount);
            }
        }
        return entry.xxh3() == null
                ? "crc32c=" + HexFormat.of().toHexDigits((int) crc.getValue())
                : "xxh3=" + HexFormat.of().toHexDigits(hash.getAsLong());
    }

    private void downloadPart(ObjectInfo object, OutputManifest.Entry entry, Path file)
            throws IOException {
        String digest;
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
            digest = copyAndDigest(object, entry, output);
        }
        String expectedDigest = formatDigest(entry);
        if (!digest.equals(expectedDigest)) {
            throw new StorageException(
                    object.uri(),
                    object.uri() + " is corrupt: " + digest + ", expected " + expectedDigest,
                    null);
        }
        LocalFiles.syncPath(file);
    }
}
