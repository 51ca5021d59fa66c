package io.spotline.storage.output;

import io.spotline.storage.manifest.FileListReader;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.FileTransfers;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What one leader knows about the files among one job's attempts, so that it reads no list twice,
 * and has no version verified twice. Thread-safe.
 */
public final class AttemptFiles {
    private static final int LISTING_PAGE_SIZE = 1000;
    private static final Duration DEFAULT_REFUSAL_TIMEOUT = Duration.ofSeconds(30);

    /** Internal errors are usually transient, but a damaged disk block causes them permanently. */
    private static final int INTERNAL_ERROR_TIMEOUT_FACTOR = 20;

    final ObjectStore store;
    final FileListReader lists;
    private final FileTransfers transfers;
    private final PartCopier copier;
    private final Set<ObjectInfo> verifiedObjects = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> firstRefusalNanosByUri = new ConcurrentHashMap<>();
    private final Duration refusalTimeout;

    public AttemptFiles(ObjectStore store) {
        this(store, new FileTransfers.Local(store));
    }

    public AttemptFiles(ObjectStore store, FileTransfers transfers) {
        this(store, transfers, DEFAULT_REFUSAL_TIMEOUT);
    }

    /** A reused file counts as lost once the store has refused it for {@code refusalTimeout}. */
    public AttemptFiles(ObjectStore store, FileTransfers transfers, Duration refusalTimeout) {
        this.refusalTimeout = refusalTimeout;
        this.store = store;
        this.transfers = transfers;
        lists = new FileListReader(store);
        copier = new PartCopier(store, transfers, lists);
    }

    public FileListReader getListReader() {
        return lists;
    }

    public PartCopier getCopier() {
        return copier;
    }

    public boolean hasVerifiedObjects() {
        return !verifiedObjects.isEmpty();
    }

    void markVerified(ObjectInfo object) {
        verifiedObjects.add(object);
    }

    /**
     * Returns a concurrent map with at least the objects in the directories of {@code parts}. The
     * pages of a listing arrive in sequence, so a large one is divided by the first digit of the
     * object ids. That also omits the segments, which can be hundreds of times as many.
     */
    Map<String, ObjectInfo> listObjects(String attemptsUri, Collection<Entry> parts)
            throws IOException {
        List<String> prefixes =
                parts.size() <= LISTING_PAGE_SIZE && parts.stream().noneMatch(FileLists::isFileList)
                        ? List.of("")
                        : parts.stream()
                                .map(Entry::object)
                                .map(object -> object.substring(0, object.indexOf('/') + 2))
                                .distinct()
                                .toList();
        Map<String, ObjectInfo> objectsByUri = new ConcurrentHashMap<>();
        ParallelTransfers.transferAll(
                prefixes,
                prefix ->
                        store.listObjects(attemptsUri + "/" + prefix)
                                .forEach(object -> objectsByUri.put(object.uri(), object)));
        return objectsByUri;
    }

    /**
     * Copies reused parts while the job runs, and leaves every damage to {@link PartVerifier}. On
     * S3 a verified copy then equals a part that the job has uploaded. A file in a directory is
     * verified only at the commit, like the job's own.
     *
     * @param sourceUrisByPart the directory to which the objects of each part are relative
     * @param isStopped whether to start no further file
     */
    public void copyPartsEarly(
            Map<Entry, String> sourceUrisByPart, String attemptsUri, BooleanSupplier isStopped)
            throws IOException {
        Map<String, ObjectInfo> objectsByUri = listObjects(attemptsUri, sourceUrisByPart.keySet());
        try {
            copyParts(sourceUrisByPart, attemptsUri, objectsByUri, isStopped);
        } finally {
            // Nothing retries before the commit, so the timeout counts from there.
            firstRefusalNanosByUri.clear();
        }
        if (StorageUris.isS3Uri(attemptsUri)) {
            ParallelTransfers.requestAll(
                    sourceUrisByPart.keySet().stream()
                            .flatMap(part -> lists.listKnownFiles(part).stream())
                            .toList(),
                    file -> {
                        var _ =
                                isStopped.getAsBoolean()
                                        || isIntact(file, attemptsUri, objectsByUri);
                    });
        }
    }

    /** Skips the files in {@code objectsByUri}, and adds the verified copies to it. */
    void copyParts(
            Map<Entry, String> sourceUrisByPart,
            String attemptsUri,
            Map<String, ObjectInfo> objectsByUri,
            BooleanSupplier isStopped)
            throws IOException {
        if (!StorageUris.isS3Uri(attemptsUri) && !isStopped.getAsBoolean()) {
            for (String outputName :
                    sourceUrisByPart.keySet().stream()
                            .map(part -> part.object().split("/", 2)[0])
                            .distinct()
                            .toList()) {
                OutputMarker.createOutputDirectory(attemptsUri, outputName);
            }
        }
        AtomicReference<@Nullable StorageException> recentRefusal = new AtomicReference<>();
        copier.copyParts(
                sourceUrisByPart,
                attemptsUri,
                uri -> objectsByUri.containsKey(uri) || isStopped.getAsBoolean(),
                new PartCopier.Listener() {
                    @Override
                    public void acceptVerifiedCopy(ObjectInfo version) {
                        markVerified(version);
                        objectsByUri.put(version.uri(), version);
                    }

                    @Override
                    public void acceptRefusal(StorageException cause) {
                        long nowNanos = System.nanoTime();
                        long firstNanos =
                                firstRefusalNanosByUri.computeIfAbsent(
                                        cause.getUri(), _ -> nowNanos);
                        int factor =
                                cause instanceof StoreUnavailableException
                                        ? INTERNAL_ERROR_TIMEOUT_FACTOR
                                        : 1;
                        if (nowNanos - firstNanos < factor * refusalTimeout.toNanos()) {
                            recentRefusal.set(cause);
                        }
                    }
                });
        StorageException refusal = recentRefusal.get();
        if (refusal != null) {
            throw refusal;
        }
    }

    /** Checks the version in {@code objectsByUri}, to which it adds a file that is not listed. */
    boolean isIntact(Entry file, String attemptsUri, Map<String, ObjectInfo> objectsByUri)
            throws IOException {
        String uri = StorageUris.joinUri(attemptsUri, file.object());
        try {
            // Listings of some S3-compatible servers lag behind writes.
            ObjectInfo listed = objectsByUri.get(uri);
            ObjectInfo object = listed != null ? listed : store.headObject(uri);
            objectsByUri.put(uri, object);
            if (!verifiedObjects.contains(object)
                    && object.length() == file.length()
                    && transfers.hasDigest(object, file.getDigest())) {
                markVerified(object);
            }
            return verifiedObjects.contains(object);
        } catch (ObjectNotFoundException | ObjectChangedException _) {
            return false;
        }
    }
}
