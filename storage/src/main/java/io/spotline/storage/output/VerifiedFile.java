package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * One version of a file of an output, whose digest is checked before any range is returned. A file
 * that is not read as one range is therefore read twice. Thread-safe.
 */
public final class VerifiedFile {
    private final ObjectStore store;
    private final ObjectInfo object;
    private final OutputManifest.Entry entry;
    private boolean isVerified;

    VerifiedFile(ObjectStore store, ObjectInfo object, OutputManifest.Entry entry) {
        this.store = store;
        this.object = object;
        this.entry = entry;
    }

    public long getLength() {
        return object.length();
    }

    public byte[] readRange(long offset, int length) throws IOException {
        byte[] range = new byte[length];
        try (var input = new DataInputStream(store.openRange(object, offset, offset + length))) {
            input.readFully(range);
        }
        if (length == object.length()) {
            checkContent(new ByteArrayInputStream(range));
        } else {
            verifyObject();
        }
        return range;
    }

    private synchronized void verifyObject() throws IOException {
        if (!isVerified) {
            try (InputStream input = store.openObject(object, 0)) {
                checkContent(input);
            }
            isVerified = true;
        }
    }

    private void checkContent(InputStream content) throws IOException {
        OutputReader.checkDigest(
                object,
                entry,
                ContentDigests.computeDigest(content, entry.getDigest(), (_, _) -> {}));
    }
}
