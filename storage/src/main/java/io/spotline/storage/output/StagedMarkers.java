package io.spotline.storage.output;

import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the manifest and the success marker of an export. S3 has no PUT that is conditional on
 * another key, but a copy requires its source. Each marker is therefore copied from an object in
 * the destination, whose deletion prevents the write of a paused process.
 */
final class StagedMarkers implements AutoCloseable {
    @FunctionalInterface
    interface DestinationCheck {
        /** Throws if the destination was deleted or changed. */
        void checkDestination() throws IOException;
    }

    static final String NAME_PREFIX = DestinationClaim.NAME + "-";

    private static final Logger LOGGER = LoggerFactory.getLogger(StagedMarkers.class);
    private static final int MAX_ATTEMPT_COUNT = 100;

    private final ObjectStore store;
    private final String prefix;
    private final DestinationCheck check;
    private final String ownUriPrefix;
    private final Map<String, String> stagedUrisByName = new HashMap<>();
    private int stagedObjectCount;

    /**
     * {@code prefix} is the destination, with a final slash. {@code check} requires the export's
     * claim and all of its files.
     */
    StagedMarkers(ObjectStore store, String prefix, DestinationCheck check) {
        this.store = store;
        this.prefix = prefix;
        this.check = check;
        ownUriPrefix = prefix + NAME_PREFIX + UUID.randomUUID() + "-";
    }

    /** Creates the source of the marker {@code name}, unless it has an unused one. */
    void stageMarker(String name, byte[] content) throws IOException {
        if (!stagedUrisByName.containsKey(name)) {
            String stagedUri = ownUriPrefix + stagedObjectCount++;
            store.putBytes(stagedUri, content);
            stagedUrisByName.put(name, stagedUri);
        }
    }

    /**
     * Creates the object {@code name} unless it exists, after a check of the destination. A
     * consumer can delete it at once, so it is not read back.
     */
    void writeMarker(String name, byte[] content) throws IOException {
        String uri = prefix + name;
        // Each concurrent export can delete the staged object once.
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            if (store.findObject(uri).isPresent()) {
                return;
            }
            stageMarker(name, content);
            // Proves that the staged object precedes any deletion of the claim or the files.
            check.checkDestination();
            if (store.copyIfSourceExists(
                    Objects.requireNonNull(stagedUrisByName.remove(name)), uri)) {
                return;
            }
        }
        throw new StorageException(
                uri, "%s is absent after %d copy requests".formatted(uri, MAX_ATTEMPT_COUNT), null);
    }

    /** Also deletes the staged objects of killed and paused exports. */
    void deleteAllStagedObjects() throws IOException {
        deleteObjects(prefix + NAME_PREFIX);
        stagedObjectCount = 0;
    }

    /** Deletes the staged objects of this export. */
    @Override
    public void close() throws IOException {
        if (stagedObjectCount > 0) {
            deleteObjects(ownUriPrefix);
        }
    }

    private void deleteObjects(String uriPrefix) throws IOException {
        try {
            for (ObjectInfo object : store.listObjects(uriPrefix)) {
                store.deleteVersion(object);
            }
        } catch (StoreAccessDeniedException e) {
            LOGGER.warn(
                    "Cannot delete the export's staged marker; allow s3:DeleteObject: {}",
                    e.getMessage());
        }
    }
}
