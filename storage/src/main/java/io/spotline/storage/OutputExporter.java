package io.spotline.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Copies a committed S3 output to plain keys, inside the store. Repeating an export continues it,
 * and any number of processes may run the same one at once. docs/storage.md describes the protocol.
 */
public final class OutputExporter {
    public static final String SUCCESS_MARKER_NAME = "_SUCCESS";

    /**
     * Names the commit that the destination belongs to. Hadoop and globs ignore a leading period.
     */
    static final String CLAIM_NAME = ".spotline-export";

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
    private final byte[] claim;
    private final AtomicReference<@Nullable Progress> progress = new AtomicReference<>();

    /** Throws {@link IllegalArgumentException} for URIs that no export can have. */
    public OutputExporter(
            ObjectStore store, String outputUri, OutputManifest manifest, String destinationUri) {
        this.store = store;
        this.outputUri = outputUri;
        this.manifest = manifest;
        prefix = destinationUri.replaceFirst("/+$", "") + "/";
        claim =
                ("job "
                                + manifest.jobId()
                                + "\ncommit "
                                + manifest.commitId()
                                + "\noutputs "
                                + String.join(" ", manifest.outputs())
                                + "\n")
                        .getBytes(UTF_8);
        if (!StorageUris.isS3Uri(outputUri)) {
            throw new IllegalArgumentException(
                    "output "
                            + outputUri
                            + " is a plain directory already; upload it with 'spotline put'");
        }
        if (!StorageUris.isS3Uri(prefix)
                || !StorageUris.isContainedPath(StorageUris.getKey(prefix) + CLAIM_NAME)) {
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
        ParallelTransfers.transferFiles(
                manifest.files(),
                file -> {
                    if (isIntactCopy(copiesByPath.get(file.path()), file)) {
                        intactFiles.add(file);
                        recordFile(file, /* copiedCount= */ 0);
                    }
                });
        List<OutputManifest.Entry> missingFiles =
                manifest.files().stream().filter(file -> !intactFiles.contains(file)).toList();
        if (!missingFiles.isEmpty()) {
            if (copiesByPath.containsKey(SUCCESS_MARKER_NAME)) {
                checkClaim();
                store.deleteObject(prefix + SUCCESS_MARKER_NAME);
            }
            ParallelTransfers.transferFiles(
                    missingFiles,
                    file -> copyFile(Objects.requireNonNull(sourcesByPath.get(file.path())), file));
        }
        checkClaim();
        if (!listDestination().keySet().containsAll(sourcesByPath.keySet())) {
            throw new OutputConflictException(prefix, "files were deleted during the export");
        }
        // Those of a process that was killed.
        store.abortUploads(
                prefix, uri -> sourcesByPath.containsKey(uri.substring(prefix.length())));
        if (!store.putIfAbsent(
                prefix + OutputLayout.MANIFEST_NAME,
                manifest.convertToPlainLayout().encodeJson())) {
            throw new OutputConflictException(prefix, "it has the manifest of another commit");
        }
        store.putIfAbsent(prefix + SUCCESS_MARKER_NAME, new byte[0]);
        return findProgress().orElseThrow();
    }

    private boolean isIntactCopy(@Nullable ObjectInfo copy, OutputManifest.Entry file)
            throws IOException {
        try {
            return copy != null && new OutputReader(store).hasContent(copy, file);
        } catch (ObjectChangedException _) {
            // Another process runs the same export.
            return false;
        }
    }

    private void copyFile(ObjectInfo source, OutputManifest.Entry file) throws IOException {
        String uri = prefix + file.path();
        try {
            checkClaim();
            while (!store.copyObject(source, uri)
                    && !isIntactCopy(store.findObject(uri).orElse(null), file)) {
                if (!new OutputReader(store).hasContent(source, file)) {
                    throw new StorageException(
                            source.uri(),
                            "output %s is damaged: %s does not have the digest in its manifest"
                                    .formatted(outputUri, source.uri()),
                            null);
                }
                checkClaim();
                store.deleteObject(uri);
            }
        } catch (StoreUnavailableException e) {
            // Another process may have finished the export, and aborted this upload.
            if (!isIntactCopy(store.findObject(uri).orElse(null), file)) {
                throw e;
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
        return hasClaim() && store.findObject(prefix + SUCCESS_MARKER_NAME).isPresent();
    }

    private boolean hasClaim() throws IOException {
        try {
            return Arrays.equals(store.readBytes(prefix + CLAIM_NAME), claim);
        } catch (ObjectNotFoundException _) {
            return false;
        }
    }

    /** The destination can have been deleted, and claimed again, while this process was paused. */
    private void checkClaim() throws IOException {
        if (!hasClaim()) {
            throw new OutputConflictException(prefix, "it was deleted during the export");
        }
    }

    private Map<String, ObjectInfo> claimDestination() throws IOException {
        new CommittedOutputs(store).checkWritable(prefix + CLAIM_NAME);
        // The S3 console represents an empty directory as an object named like the prefix.
        boolean isEmpty =
                store.listPage(prefix, true, null).objects().stream()
                        .allMatch(object -> object.uri().equals(prefix));
        if (!isEmpty && store.findObject(prefix + CLAIM_NAME).isEmpty()) {
            throw new OutputConflictException(
                    prefix, "it holds objects that no export has written");
        }
        if (!store.putIfAbsent(prefix + CLAIM_NAME, claim)) {
            throw new OutputConflictException(
                    prefix,
                    "it holds the export of another job, or of other outputs; see "
                            + prefix
                            + CLAIM_NAME);
        }
        return listDestination();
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
