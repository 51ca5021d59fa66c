package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Reads a committed output through its manifest. */
public final class OutputReader {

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
            OutputTransfers.transferFiles(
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

    /** Returns the files of {@code manifest} in order, after checking that they exist. */
    public List<VerifiedFile> openFiles(String outputUri, OutputManifest manifest)
            throws IOException {
        Map<String, ObjectInfo> objectsByPath = pinFiles(outputUri, manifest);
        return manifest.files().stream()
                .map(
                        file ->
                                new VerifiedFile(
                                        store,
                                        Objects.requireNonNull(objectsByPath.get(file.path())),
                                        file))
                .toList();
    }

    /** Returns the objects of all files, by path and in order. */
    Map<String, ObjectInfo> pinFiles(String outputUri, OutputManifest manifest) throws IOException {
        return new ListedOutput(store, outputUri, manifest).pinFiles();
    }

    /** Reads {@code object}, and returns whether it has the length and digest of {@code entry}. */
    boolean hasContent(ObjectInfo object, OutputManifest.Entry entry) throws IOException {
        return object.length() == entry.length()
                && ContentDigests.hasDigest(store, object, entry.getDigest());
    }

    private String copyAndDigest(ObjectInfo object, OutputManifest.Entry entry, OutputStream output)
            throws IOException {
        try (InputStream input = store.openObject(object, 0)) {
            return ContentDigests.computeDigest(
                    input,
                    entry.getDigest(),
                    (buffer, byteCount) -> output.write(buffer, 0, byteCount));
        }
    }

    private void downloadPart(ObjectInfo object, OutputManifest.Entry entry, Path file)
            throws IOException {
        String digest;
        try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
            digest = copyAndDigest(object, entry, output);
        }
        checkDigest(object, entry, digest);
        LocalFiles.syncPath(file);
    }

    static void checkDigest(ObjectInfo object, OutputManifest.Entry entry, String digest)
            throws StorageException {
        if (!digest.equals(entry.getDigest())) {
            throw new StorageException(
                    object.uri(),
                    "%s is corrupt: %s=%s, expected %s"
                            .formatted(
                                    object.uri(),
                                    entry.xxh3() == null ? "crc32c" : "xxh3",
                                    digest,
                                    entry.getDigest()),
                    null);
        }
    }
}
