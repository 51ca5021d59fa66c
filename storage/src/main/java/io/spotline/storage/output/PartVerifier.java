package io.spotline.storage.output;

import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.VersionDigests;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Finds the parts of a commit that must be written again, by reading each file that is not the
 * version which its worker verified. A reused part is first copied to the job's attempts.
 */
public final class PartVerifier {
    /** One partition of the sink {@code outputName}. */
    public record PartId(String outputName, int partitionIndex) {}

    private final ObjectStore store;
    private final OutputCommit commit;
    private final Map<PartId, String> sourceUrisByPart;
    private final Set<ObjectInfo> verifiedObjects;
    private final String attemptsUri;
    private final Map<String, ObjectInfo> listedObjectsByUri = new HashMap<>();

    /**
     * Creates a verifier for one check.
     *
     * @param sourceUrisByPart the attempts URI of the job that wrote each reused part
     * @param verifiedObjects a concurrent set that the job's checks share, so that a retry reads no
     *     version again
     */
    public PartVerifier(
            ObjectStore store,
            OutputCommit commit,
            Map<PartId, String> sourceUrisByPart,
            Set<ObjectInfo> verifiedObjects) {
        this.verifiedObjects = verifiedObjects;
        this.store = store;
        this.commit = commit;
        this.sourceUrisByPart = sourceUrisByPart;
        attemptsUri = OutputLayout.getAttemptsUri(commit.outputUri(), commit.jobId());
    }

    /** Returns the parts that are absent or damaged, or list such a file, in the commit's order. */
    public List<PartId> findDamagedParts() throws IOException {
        store.listObjects(attemptsUri + "/")
                .forEach(object -> listedObjectsByUri.put(object.uri(), object));
        List<Entry> entries = OutputManifest.createManifest(commit, attemptsUri).files();
        List<PartId> parts = new ArrayList<>();
        Map<PartId, Entry> entriesByPart = new HashMap<>();
        for (OutputCommit.Output output : commit.outputs()) {
            for (int index = 0; index < output.parts().size(); index++) {
                PartId part = new PartId(output.name(), index);
                entriesByPart.put(part, entries.get(parts.size()));
                parts.add(part);
            }
        }
        ParallelTransfers.transferAll(entries, this::adoptVerification);
        Set<PartId> damagedParts = ConcurrentHashMap.newKeySet();
        Queue<Map.Entry<PartId, Entry>> listedFiles = new ConcurrentLinkedQueue<>();
        verifyFiles(
                List.copyOf(entriesByPart.entrySet()),
                damagedParts,
                part -> {
                    if (FileLists.isFileList(part.getValue()) && part.getValue().length() > 0) {
                        FileLists.readList(store, part.getValue(), attemptsUri)
                                .forEach(file -> listedFiles.add(Map.entry(part.getKey(), file)));
                    }
                });
        verifyFiles(List.copyOf(listedFiles), damagedParts, _ -> {});
        parts.retainAll(damagedParts);
        return parts;
    }

    /**
     * Counts {@code part} and the files that it lists as verified, if their versions are unchanged.
     */
    private void adoptVerification(Entry part) throws IOException {
        if (part.versionDigest() == null) {
            return;
        }
        List<Entry> files = new ArrayList<>(List.of(part));
        if (FileLists.isFileList(part) && part.length() > 0) {
            try {
                files.addAll(FileLists.readList(store, part, attemptsUri));
            } catch (ObjectNotFoundException | ObjectChangedException _) {
                return;
            }
        }
        List<ObjectInfo> objects = new ArrayList<>();
        long versionDigest = 0;
        for (Entry file : files) {
            ObjectInfo object =
                    listedObjectsByUri.get(StorageUris.joinUri(attemptsUri, file.object()));
            if (object == null || object.length() != file.length()) {
                return;
            }
            objects.add(object);
            versionDigest += VersionDigests.computeDigest(object, file.getDigest());
        }
        if (HexFormat.of().toHexDigits(versionDigest).equals(part.versionDigest())) {
            verifiedObjects.addAll(objects);
        }
    }

    /** Adds the part of each absent or damaged one of {@code files} to {@code damagedParts}. */
    private void verifyFiles(
            List<Map.Entry<PartId, Entry>> files,
            Set<PartId> damagedParts,
            ParallelTransfers.Transfer<Map.Entry<PartId, Entry>> intactFileHandler)
            throws IOException {
        ParallelTransfers.transferAll(
                files,
                file -> {
                    try {
                        if (isFileIntact(file.getKey(), file.getValue())) {
                            intactFileHandler.transferItem(file);
                        } else {
                            damagedParts.add(file.getKey());
                        }
                    } catch (ObjectNotFoundException | ObjectChangedException _) {
                        damagedParts.add(file.getKey());
                    }
                });
    }

    private boolean isFileIntact(PartId part, Entry file) throws IOException {
        String uri = StorageUris.joinUri(attemptsUri, file.object());
        String sourceUri = sourceUrisByPart.get(part);
        Optional<ObjectInfo> listed = Optional.ofNullable(listedObjectsByUri.get(uri));
        if (listed.isEmpty() && sourceUri != null) {
            store.copyObject(store.headObject(StorageUris.joinUri(sourceUri, file.object())), uri);
        }
        // Listings of some S3-compatible servers lag behind writes.
        ObjectInfo object = listed.isPresent() ? listed.get() : store.headObject(uri);
        if (!verifiedObjects.contains(object) && new OutputReader(store).hasContent(object, file)) {
            verifiedObjects.add(object);
        }
        return verifiedObjects.contains(object);
    }
}
