package io.spotline.worker.store;

import io.spotline.protocol.message.StoreIdentity;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Compares this worker's store with the leader's. A directory can be unmounted at any time; an S3
 * endpoint is fixed for the process, so one match suffices. Thread-safe.
 */
final class StoreIdentityCheck {
    private final StoreIdentity identity;
    private volatile @Nullable ObjectInfo verifiedVersion;

    StoreIdentityCheck(StoreIdentity identity) {
        this.identity = identity;
    }

    boolean hasIdentity(StoreIdentity other) {
        return identity.equals(other);
    }

    /** Throws {@link StoreUnavailableException} unless {@code store} has the identity's object. */
    void verifyStore(ObjectStore store) throws IOException {
        String uri = identity.getUri();
        if (verifiedVersion != null && StorageUris.isS3Uri(uri)) {
            return;
        }
        ObjectInfo version = store.findObject(uri).orElse(null);
        if (version == null
                || !(version.equals(verifiedVersion)
                        || Arrays.equals(
                                store.readBytes(uri), identity.getContent().toByteArray()))) {
            throw new StoreUnavailableException(
                    uri,
                    new IOException(
                            "it is absent or belongs to another cluster; check this worker's mount or endpoint"));
        }
        verifiedVersion = version;
    }
}
