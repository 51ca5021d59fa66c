package io.spotline.storage.object;

import java.io.IOException;

/** The operations that can pass every byte of a file through the machine that runs them. */
public interface FileTransfers {
    /** See {@link ContentDigests#hasDigest}. */
    boolean hasDigest(ObjectInfo object, String expectedDigest) throws IOException;

    /** See {@link ObjectStore#copyObject}. */
    CopyResult copyObject(ObjectInfo source, String uri) throws IOException;

    /** Runs them in this process. */
    record Local(ObjectStore store) implements FileTransfers {
        @Override
        public boolean hasDigest(ObjectInfo object, String expectedDigest) throws IOException {
            return ContentDigests.hasDigest(store, object, expectedDigest);
        }

        @Override
        public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
            return store.copyObject(source, uri);
        }
    }
}
