package io.spotline.storage.directory;

import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Implements {@link ObjectStore#copyObject} where no server can copy the bytes. */
public final class CrossStoreCopier {
    private CrossStoreCopier() {}

    public static CopyResult copyObject(ObjectStore store, ObjectInfo source, String uri)
            throws IOException {
        if (store.findObject(uri).isPresent()) {
            return new CopyResult(false);
        }
        if (!StorageUris.isS3Uri(uri)) {
            try (InputStream input = store.openObject(source, 0)) {
                return new CopyResult(DirectoryObjectStore.createObject(uri, input));
            }
        }
        if (!StorageUris.isS3Uri(source.uri())) {
            DirectoryObjectStore.checkVersion(source);
            CopyResult result = store.putFileIfAbsent(uri, StorageUris.getPath(source.uri()));
            DirectoryObjectStore.checkVersion(source);
            return result;
        }
        Path file = Files.createTempFile("spotline-copy-", null);
        try (InputStream input = store.openObject(source, 0);
                var output = Files.newOutputStream(file)) {
            input.transferTo(output);
            return store.putFileIfAbsent(uri, file);
        } finally {
            Files.deleteIfExists(file);
        }
    }
}
