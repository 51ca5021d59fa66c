package io.spotline.storage;

import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the manifest and the success marker of an export. S3 has no PUT that is conditional on
 * another key, but a copy requires its source. Each marker is therefore copied from an object in
 * the destination, whose deletion prevents the write of a paused process.
 *
 * @param prefix the destination, with a final slash
 */
record StagedMarkers(ObjectStore store, String prefix, ClaimCheck claim) {
    @FunctionalInterface
    interface ClaimCheck {
        /** Throws unless the export holds the destination's claim. */
        void checkClaim() throws IOException;
    }

    static final String NAME_PREFIX = DestinationClaim.NAME + "-";

    private static final Logger LOGGER = LoggerFactory.getLogger(StagedMarkers.class);
    private static final int MAX_ATTEMPT_COUNT = 100;

    /**
     * Creates the object {@code name} unless it exists, and returns whether it now has {@code
     * content}.
     */
    boolean writeMarker(String name, byte[] content) throws IOException {
        String uri = prefix + name;
        // Each concurrent export can delete the staged object once.
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            claim.checkClaim();
            try {
                return Arrays.equals(store.readBytes(uri), content);
            } catch (ObjectNotFoundException _) {
                copyThroughStagedObject(uri, content);
            }
        }
        throw new StorageException(
                uri, "%s is absent after %d copy requests".formatted(uri, MAX_ATTEMPT_COUNT), null);
    }

    private void copyThroughStagedObject(String uri, byte[] content) throws IOException {
        String stagedUri = prefix + NAME_PREFIX + UUID.randomUUID();
        store.putBytes(stagedUri, content);
        try {
            // Proves that the staged object precedes any deletion of the claim.
            claim.checkClaim();
            store.copyIfSourceExists(stagedUri, uri);
        } finally {
            deleteObjects(stagedUri);
        }
    }

    /** Deletes the staged objects of killed and paused exports. */
    void deleteStagedObjects() throws IOException {
        deleteObjects(prefix + NAME_PREFIX);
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
