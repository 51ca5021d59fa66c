package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ContentCheck;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.GlobPattern;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.InputNames;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies a committed S3 output to plain keys, inside the store. Repeating an export continues it,
 * and any number of processes may run the same one at once. The package comment describes the
 * protocol.
 */
public final class OutputExporter {
    public static final String SUCCESS_MARKER_NAME = "_SUCCESS";

    /**
     * The state of the destination.
     *
     * @param presentFileCount the files that are at the destination, whichever call copied them
     * @param copiedFileCount those that this call has copied
     */
    public record Progress(int presentFileCount, long presentBytes, int copiedFileCount) {
        Progress addFile(long length, int copiedCount) {
            return new Progress(
                    presentFileCount + 1, presentBytes + length, copiedFileCount + copiedCount);
        }
    }

    private final ObjectStore store;
    private final String outputUri;
    private final OutputManifest manifest;
    private final String prefix;
    private final DestinationClaim claim;
    private final AtomicReference<@Nullable Progress> progress = new AtomicReference<>();

    /** Throws {@link IllegalArgumentException} for URIs that no export can have. */
    public OutputExporter(
            ObjectStore store, String outputUri, OutputManifest manifest, String destinationUri) {
        this.store = store;
        this.outputUri = outputUri;
        this.manifest = manifest;
        prefix = destinationUri.replaceFirst("/+$", "") + "/";
        claim = new DestinationClaim(store, prefix, manifest);
        if (!StorageUris.isS3Uri(outputUri)) {
            throw new IllegalArgumentException(
                    "output "
                            + outputUri
                            + " is a plain directory already; upload it with 'spotline put'");
        }
        if (!StorageUris.isS3Uri(prefix)
                || !StorageUris.isContainedPath(
                        StorageUris.getKey(prefix) + DestinationClaim.NAME)) {
            throw new IllegalArgumentException(
                    "destination="
                            + destinationUri
                            + " must be s3://bucket/prefix; 'spotline get' writes a directory");
        }
        String outputPrefix = StorageUris.joinUri(outputUri, "");
        if (prefix.startsWith(outputPrefix) || outputPrefix.startsWith(prefix)) {
            throw new IllegalArgumentException(
                    "destination="
                            + destinationUri
                            + " equals, contains or is inside the output "
                            + outputUri);
        }
    }

    /** Returns empty until the export has listed its destination. Thread-safe. */
    public Optional<Progress> findProgress() {
        return Optional.ofNullable(progress.get());
    }

    /**
     * Returns once the destination has all files, the manifest and the success marker.
     *
     * @throws OutputConflictException if the destination holds anything but this export
     */
    public Progress exportFiles() throws IOException {
        Map<String, ObjectInfo> sourcesByPath =
                new OutputReader(store).pinFiles(outputUri, manifest);
        Map<String, ObjectInfo> copiesByPath = claimDestination();
        progress.set(new Progress(0, 0, 0));
        Set<OutputManifest.Entry> intactFiles = ConcurrentHashMap.newKeySet();
        OutputTransfers.transferFiles(
                manifest.files(),
                file -> {
                    if (isIntactCopy(copiesByPath.get(file.path()), file)) {
                        intactFiles.add(file);
                        recordFile(file, /* copiedCount= */ 0);
                    }
                });
        List<OutputManifest.Entry> missingFiles =
                manifest.files().stream().filter(file -> !intactFiles.contains(file)).toList();
        byte[] manifestJson = manifest.convertToPlainLayout().encodeJson();
        try (var markers =
                new StagedMarkers(store, prefix, () -> checkDestination(sourcesByPath.keySet()))) {
            if (!missingFiles.isEmpty()) {
                // A deletion that lists one of the new files then lists these objects too.
                markers.stageMarker(OutputLayout.MANIFEST_NAME, manifestJson);
                markers.stageMarker(SUCCESS_MARKER_NAME, new byte[0]);
                ObjectInfo marker = copiesByPath.get(SUCCESS_MARKER_NAME);
                if (marker != null) {
                    checkClaim();
                    store.deleteVersion(marker);
                }
                copyFiles(missingFiles, sourcesByPath);
            }
            if (missingFiles.isEmpty() && copiesByPath.containsKey(SUCCESS_MARKER_NAME)) {
                // That marker is older than this export, so it does not excuse a changed file.
                checkDestination(sourcesByPath.keySet());
            }
            completeExport(markers, manifestJson, sourcesByPath.keySet());
            markers.deleteAllStagedObjects();
        }
        return findProgress().orElseThrow();
    }

    /**
     * The success marker ends the export, whichever process writes it: from then on a consumer may
     * move or add files.
     */
    private void completeExport(StagedMarkers markers, byte[] manifestJson, Set<String> paths)
            throws IOException {
        boolean hasStartedMarkers = false;
        try {
            checkDestination(paths);
            // Those of a process that was killed.
            store.abortUploads(prefix, uri -> paths.contains(uri.substring(prefix.length())));
            hasStartedMarkers = true;
            markers.writeMarker(OutputLayout.MANIFEST_NAME, manifestJson);
            checkManifest();
            markers.writeMarker(SUCCESS_MARKER_NAME, new byte[0]);
            checkClaim();
        } catch (OutputConflictException e) {
            if (isComplete() && !isOtherCommit(OutputManifest.findManifest(store, prefix))) {
                return;
            }
            if (hasStartedMarkers) {
                // A deletion in progress can have missed the staged object.
                withdrawMarkers();
            }
            throw e;
        }
    }

    /** The client of another release can have written it without the fields that it lacks. */
    private void checkManifest() throws IOException {
        if (store.findObject(prefix + OutputLayout.MANIFEST_NAME).isEmpty()) {
            throw new OutputConflictException(prefix, "its manifest was deleted during the export");
        }
        if (OutputManifest.findManifest(store, prefix)
                .filter(present -> present.commitId().equals(manifest.commitId()))
                .filter(present -> present.files().equals(manifest.convertToPlainLayout().files()))
                .isEmpty()) {
            throw new OutputConflictException(prefix, "it has the manifest of another commit");
        }
    }

    /**
     * Deletes this export's manifest, unless an export or upload of the same output has completed
     * the destination, and a success marker that has no manifest.
     */
    private void withdrawMarkers() throws IOException {
        Map<String, ObjectInfo> objectsByPath = listDestination();
        boolean hasAllFiles =
                (!objectsByPath.containsKey(DestinationClaim.NAME) || claim.isHeld())
                        && manifest.files().stream()
                                .allMatch(file -> objectsByPath.containsKey(file.path()));
        ObjectInfo manifestObject = objectsByPath.get(OutputLayout.MANIFEST_NAME);
        if (manifestObject != null
                && !hasAllFiles
                && OutputManifest.findManifest(store, prefix)
                        .equals(Optional.of(manifest.convertToPlainLayout()))) {
            store.deleteVersion(manifestObject);
        }
        String manifestUri = prefix + OutputLayout.MANIFEST_NAME;
        ObjectInfo marker = objectsByPath.get(SUCCESS_MARKER_NAME);
        if (marker != null && store.findObject(manifestUri).isEmpty()) {
            store.deleteVersion(marker);
            // All markers have one ETag, so that of a later export can have been deleted.
            if (store.findObject(manifestUri).isPresent()) {
                store.putIfAbsent(marker.uri(), new byte[0]);
            }
        }
    }

    /**
     * Lets the copies in progress end before it fails, so that none appears after the withdrawal.
     */
    private void copyFiles(List<OutputManifest.Entry> files, Map<String, ObjectInfo> sourcesByPath)
            throws IOException {
        Set<OutputManifest.Entry> startedFiles = ConcurrentHashMap.newKeySet();
        AtomicReference<@Nullable StorageException> firstFailure = new AtomicReference<>();
        OutputTransfers.transferFiles(
                files,
                file -> {
                    try {
                        if (firstFailure.get() == null) {
                            checkClaim();
                            startedFiles.add(file);
                            copyFile(
                                    Objects.requireNonNull(sourcesByPath.get(file.path())),
                                    file,
                                    /* canRepeat= */ true);
                        }
                    } catch (StorageException e) {
                        firstFailure.compareAndSet(null, e);
                    }
                });
        StorageException failure = firstFailure.get();
        if (!claim.isHeld()) {
            withdrawCopies(startedFiles);
        }
        if (failure != null) {
            throw failure;
        }
    }

    /**
     * Deletes this export's copies of {@code files} that the destination's manifest does not list.
     */
    private void withdrawCopies(Set<OutputManifest.Entry> files) throws IOException {
        Map<String, ObjectInfo> copiesByPath = new HashMap<>(listDestination());
        OutputManifest.findManifest(store, prefix)
                .ifPresent(
                        present ->
                                present.files().forEach(file -> copiesByPath.remove(file.path())));
        for (OutputManifest.Entry file : files) {
            ObjectInfo copy = copiesByPath.get(file.path());
            if (copy != null && isIntactCopy(copy, file)) {
                store.deleteVersion(copy);
            }
        }
    }

    private void checkDestination(Set<String> expectedPaths) throws IOException {
        checkClaim();
        Set<String> paths = listDestination().keySet();
        if (!paths.containsAll(expectedPaths)) {
            throw new OutputConflictException(prefix, "files were deleted during the export");
        }
        GlobPattern visiblePath = GlobPattern.compileGlob("**");
        for (String path : paths) {
            if (!expectedPaths.contains(path)
                    && manifest.outputs().stream().anyMatch(name -> path.startsWith(name + "/"))
                    && !path.endsWith("/")
                    && visiblePath.matchesPath(path)
                    && !InputNames.isAuxiliaryName(StorageUris.getFileName(path))
                    && !IndexFiles.isIndexOfInput(path, expectedPaths)) {
                throw new OutputConflictException(
                        prefix, "it holds " + path + ", which is no file of this output");
            }
        }
    }

    private boolean isIntactCopy(@Nullable ObjectInfo copy, OutputManifest.Entry file)
            throws IOException {
        return ContentCheck.checkLatestVersion(
                store, copy, version -> new OutputReader(store).hasContent(version, file));
    }

    private void copyFile(ObjectInfo source, OutputManifest.Entry file, boolean canRepeat)
            throws IOException {
        String uri = prefix + file.path();
        try {
            while (true) {
                // A copy onto a damaged file fails if another process deletes that file meanwhile.
                CopyResult result =
                        store.findObject(uri).isEmpty()
                                ? store.copyObject(source, uri)
                                : new CopyResult(false);
                ObjectInfo copy = store.findObject(uri).orElse(null);
                if ((copy != null
                                && result.findVerifiedVersion(file.getDigest())
                                        .equals(Optional.of(copy)))
                        || isIntactCopy(copy, file)) {
                    break;
                }
                if (!new OutputReader(store).hasContent(source, file)) {
                    throw new StorageException(
                            source.uri(),
                            "output %s is damaged: %s does not have the digest in its manifest"
                                    .formatted(outputUri, source.uri()),
                            null);
                }
                checkClaim();
                if (copy != null) {
                    if (result.isCreated()) {
                        throw new StorageException(
                                uri,
                                "the copy %s differs from its source %s"
                                        .formatted(uri, source.uri()),
                                null);
                    }
                    store.deleteVersion(copy);
                }
            }
        } catch (StoreUnavailableException e) {
            // Another process may have finished the export, and aborted this upload.
            if (!isIntactCopy(store.findObject(uri).orElse(null), file)) {
                if (!canRepeat) {
                    throw e;
                }
                // The store replies, so it may have ended only this upload.
                checkClaim();
                copyFile(source, file, /* canRepeat= */ false);
                return;
            }
        }
        recordFile(file, /* copiedCount= */ 1);
    }

    private void recordFile(OutputManifest.Entry file, int copiedCount) {
        progress.updateAndGet(
                previous -> Objects.requireNonNull(previous).addFile(file.length(), copiedCount));
    }

    /** Returns whether the destination still has this export's claim and its success marker. */
    public boolean isComplete() throws IOException {
        return claim.isHeld() && store.findObject(prefix + SUCCESS_MARKER_NAME).isPresent();
    }

    /** The destination can have been deleted, and claimed again, while this process was paused. */
    private void checkClaim() throws IOException {
        if (!claim.isHeld()) {
            throw new OutputConflictException(prefix, "it was deleted during the export");
        }
    }

    private Map<String, ObjectInfo> claimDestination() throws IOException {
        new CommittedOutputs(store).checkWritable(prefix + DestinationClaim.NAME);
        Optional<OutputManifest> present = OutputManifest.findManifest(store, prefix);
        if (isOtherCommit(present)) {
            throw new OutputConflictException(prefix, "it has the manifest of another commit");
        }
        // A deletion misses the markers that this export has written since its listing.
        Set<String> ownMarkerPaths =
                present.equals(Optional.of(manifest.convertToPlainLayout()))
                        ? Set.of(OutputLayout.MANIFEST_NAME, SUCCESS_MARKER_NAME)
                        : Set.of();
        // The S3 console represents an empty directory as an object named like the prefix.
        Predicate<String> isOwnPath =
                path ->
                        path.isEmpty()
                                || path.startsWith(StagedMarkers.NAME_PREFIX)
                                || ownMarkerPaths.contains(path);
        if (store.containsEntry(
                        prefix, true, uri -> !isOwnPath.test(uri.substring(prefix.length())))
                && store.findObject(prefix + DestinationClaim.NAME).isEmpty()) {
            throw new OutputConflictException(
                    prefix, "it holds objects that no export has written");
        }
        claim.acquireClaim();
        return listDestination();
    }

    private boolean isOtherCommit(Optional<OutputManifest> present) {
        return present.filter(other -> !other.commitId().equals(manifest.commitId())).isPresent();
    }

    /** Returns the destination's objects, by their paths. */
    private Map<String, ObjectInfo> listDestination() throws IOException {
        return store.listObjects(prefix).stream()
                .collect(
                        Collectors.toMap(
                                object -> object.uri().substring(prefix.length()),
                                object -> object));
    }
}
