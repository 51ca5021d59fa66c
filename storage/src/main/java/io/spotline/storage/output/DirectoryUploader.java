package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ContentCheck;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Uploads local files, several at a time. */
public final class DirectoryUploader {
    /**
     * A reader distrusts an index that is older than its file. A manifest or a marker states that
     * its directory is complete.
     */
    private enum Phase {
        DATA,
        CURRENT_INDEXES,
        MANIFESTS,
        SUCCESS_MARKERS
    }

    private static final int COMPARISON_BUFFER_BYTES = 64 << 10;
    // The tolerance of region reads.
    private static final Duration MIN_STALE_INDEX_AGE = Duration.ofSeconds(1);

    private final ObjectStore store;
    private final String sourcePrefix;
    private final String directoryUri;
    private final Map<String, OutputManifest> manifestsByDestinationUri = new LinkedHashMap<>();

    private DirectoryUploader(ObjectStore store, Path source, String directoryUri) {
        this.store = store;
        String sourceUri = StorageUris.formatFileUri(source);
        sourcePrefix =
                Files.isDirectory(source)
                        ? StorageUris.joinUri(sourceUri, "")
                        : getParentUri(sourceUri);
        this.directoryUri = directoryUri;
    }

    /**
     * Uploads the files under {@code source}, or the file {@code source}, into {@code
     * directoryUri}. Relative paths are kept, and objects with the same names are replaced.
     *
     * @param onUploaded receives each local file after its upload, on several threads at once
     * @return the local files
     * @throws OutputConflictException if a file would change a committed output
     */
    public static List<ObjectInfo> uploadDirectory(
            ObjectStore store, Path source, String directoryUri, Consumer<ObjectInfo> onUploaded)
            throws IOException {
        List<ObjectInfo> files = listSourceFiles(store, source);
        new DirectoryUploader(store, source, directoryUri).uploadFiles(files, onUploaded);
        return files;
    }

    /** Returns the URIs to which {@link #uploadDirectory} would write the local files. */
    public static List<String> listDestinationUris(
            ObjectStore store, Path source, String directoryUri) throws IOException {
        DirectoryUploader uploader = new DirectoryUploader(store, source, directoryUri);
        return listSourceFiles(store, source).stream()
                .map(file -> uploader.mapUri(file.uri()))
                .toList();
    }

    private static List<ObjectInfo> listSourceFiles(ObjectStore store, Path source)
            throws IOException {
        String sourceUri = StorageUris.formatFileUri(source);
        return Files.isDirectory(source)
                ? store.listObjects(StorageUris.joinUri(sourceUri, ""))
                : List.of(store.headObject(sourceUri));
    }

    private void uploadFiles(List<ObjectInfo> files, Consumer<ObjectInfo> onUploaded)
            throws IOException {
        Set<String> uris = files.stream().map(ObjectInfo::uri).collect(Collectors.toSet());
        Map<Phase, List<ObjectInfo>> filesByPhase = new EnumMap<>(Phase.class);
        for (ObjectInfo file : files) {
            LocalFiles.checkRegularFile(file);
            Phase phase = selectPhase(file, uris);
            filesByPhase.computeIfAbsent(phase, _ -> new ArrayList<>()).add(file);
            if (phase == Phase.MANIFESTS) {
                String outputUri = getParentUri(file.uri());
                Optional<OutputManifest> manifest = OutputManifest.findManifest(store, outputUri);
                if (manifest.isPresent()) {
                    checkListedFiles(store, outputUri, manifest.get());
                    manifestsByDestinationUri.put(mapUri(outputUri), manifest.get());
                }
            }
        }
        checkWritable(files);
        List<DestinationClaim> claims = acquireClaims(files);
        for (List<ObjectInfo> phaseFiles : filesByPhase.values()) {
            ParallelTransfers.transferAll(
                    phaseFiles,
                    file -> {
                        uploadFile(file);
                        if (!store.headObject(file.uri()).equals(file)) {
                            throw new ObjectChangedException(file.uri(), null);
                        }
                        onUploaded.accept(file);
                    });
        }
        for (DestinationClaim claim : claims) {
            claim.releaseClaim();
        }
    }

    private void checkWritable(List<ObjectInfo> files) throws IOException {
        CommittedOutputs outputs = new CommittedOutputs(store);
        for (Map.Entry<String, OutputManifest> output : manifestsByDestinationUri.entrySet()) {
            outputs.permitOutput(output.getKey(), Optional.of(output.getValue()));
        }
        ParallelTransfers.transferAll(files, file -> checkFile(outputs, file));
    }

    private void checkFile(CommittedOutputs outputs, ObjectInfo file) throws IOException {
        String uri = mapUri(file.uri());
        try {
            outputs.checkWritable(uri);
        } catch (OutputConflictException e) {
            // Within an uploaded output, uploadFile skips an object with equal content.
            if (findEnclosingOutput(uri).isEmpty() || !isUploaded(store.findObject(uri), file)) {
                throw e;
            }
        }
    }

    /** Returns the claims to release after the upload. A completed export keeps its claim. */
    private List<DestinationClaim> acquireClaims(List<ObjectInfo> files) throws IOException {
        List<DestinationClaim> claims = new ArrayList<>();
        List<DestinationClaim> newClaims = new ArrayList<>();
        try {
            for (Map.Entry<String, OutputManifest> output : manifestsByDestinationUri.entrySet()) {
                DestinationClaim claim =
                        new DestinationClaim(store, output.getKey(), output.getValue());
                if (!claim.isHeld()) {
                    claim.acquireClaim();
                    newClaims.add(claim);
                    claims.add(claim);
                } else if (OutputManifest.findManifest(store, output.getKey()).isEmpty()) {
                    claims.add(claim);
                }
            }
            // Another upload can have ended, and released its claim, since the first check.
            if (!claims.isEmpty()) {
                checkWritable(files);
            }
            return claims;
        } catch (OutputConflictException e) {
            for (DestinationClaim claim : newClaims) {
                claim.releaseClaim();
            }
            throw e;
        }
    }

    /** An output can have been deleted, and claimed again, while this process was paused. */
    private void uploadFile(ObjectInfo file) throws IOException {
        String uri = mapUri(file.uri());
        Optional<String> outputUri = findEnclosingOutput(uri);
        if (outputUri.isEmpty()) {
            store.putFile(uri, StorageUris.getPath(file.uri()));
            return;
        }
        // A version that is read before the ownership check cannot belong to a later output.
        Optional<ObjectInfo> existingObject = store.findObject(uri);
        checkOwnership(outputUri.get());
        if (uri.equals(outputUri.get() + DestinationClaim.NAME)) {
            return;
        }
        if (isUploaded(existingObject, file)) {
            return;
        }
        Path path = StorageUris.getPath(file.uri());
        boolean isWritten =
                existingObject.isPresent()
                        ? store.putFileIfMatch(existingObject.get(), path)
                        : store.putFileIfAbsent(uri, path).isCreated();
        if (!isWritten && !isUploaded(store.findObject(uri), file)) {
            throw new OutputConflictException(
                    outputUri.get(),
                    "another process has written or deleted " + uri + " during the upload");
        }
    }

    private boolean isUploaded(Optional<ObjectInfo> object, ObjectInfo file) throws IOException {
        return ContentCheck.checkLatestVersion(
                store, object.orElse(null), version -> hasEqualContent(version, file));
    }

    private boolean hasEqualContent(ObjectInfo object, ObjectInfo file) throws IOException {
        if (object.length() != file.length()) {
            return false;
        }
        try (InputStream objectInput = store.openObject(object, 0);
                InputStream fileInput = store.openObject(file, 0)) {
            for (long offset = 0; offset < file.length(); offset += COMPARISON_BUFFER_BYTES) {
                if (!Arrays.equals(
                        objectInput.readNBytes(COMPARISON_BUFFER_BYTES),
                        fileInput.readNBytes(COMPARISON_BUFFER_BYTES))) {
                    return false;
                }
            }
            return true;
        }
    }

    /** An equal upload can have written the manifest and released the claim. */
    private void checkOwnership(String outputUri) throws IOException {
        OutputManifest manifest = Objects.requireNonNull(manifestsByDestinationUri.get(outputUri));
        if (!new DestinationClaim(store, outputUri, manifest).isHeld()
                && !OutputManifest.findManifest(store, outputUri).equals(Optional.of(manifest))) {
            throw new OutputConflictException(outputUri, "it was deleted during the upload");
        }
    }

    private Optional<String> findEnclosingOutput(String uri) {
        for (int index = uri.lastIndexOf('/');
                index >= 0;
                index = uri.lastIndexOf('/', index - 1)) {
            if (manifestsByDestinationUri.containsKey(uri.substring(0, index + 1))) {
                return Optional.of(uri.substring(0, index + 1));
            }
        }
        return Optional.empty();
    }

    private String mapUri(String sourceUri) {
        return StorageUris.joinUri(directoryUri, sourceUri.substring(sourcePrefix.length()));
    }

    private static String getParentUri(String uri) {
        return uri.substring(0, uri.lastIndexOf('/') + 1);
    }

    private static void checkListedFiles(
            ObjectStore store, String outputUri, OutputManifest manifest) throws IOException {
        OutputTransfers.transferFiles(
                manifest.files(),
                file -> {
                    Optional<ObjectInfo> object = store.findObject(outputUri + file.object());
                    if (object.isEmpty()
                            || !new OutputReader(store).hasContent(object.get(), file)) {
                        throw new OutputConflictException(
                                outputUri,
                                "%s is absent or differs from its entry in %s; remove that manifest to upload edited files"
                                        .formatted(file.object(), OutputLayout.MANIFEST_NAME));
                    }
                });
    }

    private Phase selectPhase(ObjectInfo file, Set<String> uris) throws IOException {
        return switch (StorageUris.getFileName(file.uri())) {
            case OutputLayout.MANIFEST_NAME -> Phase.MANIFESTS;
            case OutputExporter.SUCCESS_MARKER_NAME -> Phase.SUCCESS_MARKERS;
            default -> isCurrentIndex(file.uri(), uris) ? Phase.CURRENT_INDEXES : Phase.DATA;
        };
    }

    /** A later upload would make a stale index look current. */
    private boolean isCurrentIndex(String uri, Set<String> uris) throws IOException {
        Optional<String> dataUri = IndexFiles.findIndexedUri(uri, uris);
        return dataUri.isPresent()
                && store.readModificationTime(uri)
                        .plus(MIN_STALE_INDEX_AGE)
                        .isAfter(store.readModificationTime(dataUri.get()));
    }
}
