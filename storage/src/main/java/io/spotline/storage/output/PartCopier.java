package io.spotline.storage.output;

import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputManifest.Entry;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Copies parts, with the files that they list, to another attempts directory. */
public final class PartCopier {
    /** What is known about the copy of one part. Thread-safe. */
    public static final class PartCopy {
        private final Entry part;
        private final String sourceUri;
        private final List<ObjectInfo> verifiedVersions = new ArrayList<>();
        private long byteCount;
        private boolean isComplete = true;

        private PartCopy(Entry part, String sourceUri) {
            this.part = part;
            this.sourceUri = sourceUri;
        }

        /** Returns false if a source was absent, or was found damaged. */
        public synchronized boolean isComplete() {
            return isComplete;
        }

        public synchronized long getByteCount() {
            return byteCount;
        }

        /** Returns the new objects whose checksums, as the store has computed them, are right. */
        public synchronized List<ObjectInfo> listVerifiedVersions() {
            return List.copyOf(verifiedVersions);
        }

        private synchronized void addFile(Entry file, CopyResult result) {
            result.findVerifiedVersion(file.getDigest()).ifPresent(verifiedVersions::add);
            byteCount += file.length();
        }

        private synchronized void markIncomplete() {
            isComplete = false;
        }
    }

    private record FileCopy(PartCopy owner, Entry file) {}

    private PartCopier() {}

    /**
     * Returns the copy of each part.
     *
     * @param sourceUrisByPart the directory to which the objects of each part are relative
     * @param existingUris the objects that an earlier call has created
     */
    public static Map<Entry, PartCopy> copyParts(
            ObjectStore store,
            Map<Entry, String> sourceUrisByPart,
            String destinationUri,
            Set<String> existingUris)
            throws IOException {
        Map<Entry, PartCopy> copiesByPart = new ConcurrentHashMap<>();
        Queue<FileCopy> files = new ConcurrentLinkedQueue<>();
        ParallelTransfers.transferAll(
                List.copyOf(sourceUrisByPart.entrySet()),
                source -> {
                    PartCopy copy = new PartCopy(source.getKey(), source.getValue());
                    copiesByPart.put(copy.part, copy);
                    try {
                        FileLists.listPartFiles(store, copy.part, copy.sourceUri)
                                .forEach(file -> files.add(new FileCopy(copy, file)));
                    } catch (ObjectNotFoundException | ObjectChangedException _) {
                        copy.markIncomplete();
                    }
                });
        ParallelTransfers.transferAll(
                List.copyOf(files), file -> copyFile(store, file, destinationUri, existingUris));
        return copiesByPart;
    }

    private static void copyFile(
            ObjectStore store, FileCopy copy, String destinationUri, Set<String> existingUris)
            throws IOException {
        String path = copy.file().object();
        String uri = StorageUris.joinUri(destinationUri, path);
        try {
            ObjectInfo source = store.headObject(StorageUris.joinUri(copy.owner().sourceUri, path));
            copy.owner()
                    .addFile(
                            copy.file(),
                            existingUris.contains(uri)
                                    ? new CopyResult(false)
                                    : store.copyObject(source, uri));
        } catch (ObjectNotFoundException | ObjectChangedException _) {
            copy.owner().markIncomplete();
        }
    }
}
