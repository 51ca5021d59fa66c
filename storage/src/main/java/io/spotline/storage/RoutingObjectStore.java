package io.spotline.storage;

import io.spotline.storage.directory.CrossStoreCopier;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.object.WriteGuard;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;

/** Forwards each call about a single object to the store that holds it. */
abstract class RoutingObjectStore implements ObjectStore {
    abstract ObjectStore selectStore(String uri) throws IOException;

    @Override
    public Instant readModificationTime(String uri) throws IOException {
        return selectStore(uri).readModificationTime(uri);
    }

    @Override
    public Optional<ObjectInfo> findObject(String uri) throws IOException {
        return selectStore(uri).findObject(uri);
    }

    @Override
    public InputStream openRange(ObjectInfo object, long startOffset, long endOffset)
            throws IOException {
        return selectStore(object.uri()).openRange(object, startOffset, endOffset);
    }

    @Override
    public void putBytes(String uri, byte[] content) throws IOException {
        selectStore(uri).putBytes(uri, content);
    }

    @Override
    public void checkPutAccess(String uri) throws IOException {
        selectStore(uri).checkPutAccess(uri);
    }

    @Override
    public Optional<ValidatedUpload> putFile(String uri, Path file) throws IOException {
        return selectStore(uri).putFile(uri, file);
    }

    @Override
    public boolean putFileIfMatch(ObjectInfo object, Path file) throws IOException {
        return selectStore(object.uri()).putFileIfMatch(object, file);
    }

    @Override
    public CopyResult putFileIfAbsent(String uri, Path file) throws IOException {
        return selectStore(uri).putFileIfAbsent(uri, file);
    }

    @Override
    public byte[] readBytes(String uri, long length) throws IOException {
        return selectStore(uri).readBytes(uri, length);
    }

    @Override
    public CopyResult createObject(String uri, byte[] content) throws IOException {
        return selectStore(uri).createObject(uri, content);
    }

    @Override
    public boolean copiesOnServer(String sourceUri, String uri) throws IOException {
        ObjectStore store = selectStore(uri);
        return store.equals(selectStore(sourceUri)) && store.copiesOnServer(sourceUri, uri);
    }

    @Override
    public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
        ObjectStore store = selectStore(uri);
        return store.equals(selectStore(source.uri()))
                ? store.copyObject(source, uri)
                : CrossStoreCopier.copyObject(this, source, uri);
    }

    @Override
    public boolean copyIfSourceExists(String sourceUri, String uri) throws IOException {
        ObjectStore store = selectStore(uri);
        return store.equals(selectStore(sourceUri))
                ? store.copyIfSourceExists(sourceUri, uri)
                : ObjectStore.super.copyIfSourceExists(sourceUri, uri);
    }

    @Override
    public ObjectWriter openWriter(String uri, long length) throws IOException {
        ObjectStore store = selectStore(uri);
        ObjectWriter writer = store.openWriter(uri, length);
        return new ObjectWriter() {
            @Override
            public void appendBytes(byte[] bytes) throws IOException {
                writer.appendBytes(bytes);
            }

            @Override
            public void appendObject(String sourceUri, long sourceLength, int crc32c)
                    throws IOException {
                ObjectStore sourceStore = selectStore(sourceUri);
                if (sourceStore.equals(store)) {
                    writer.appendObject(sourceUri, sourceLength, crc32c);
                } else {
                    writer.appendBytes(
                            ObjectWriter.readSource(sourceStore, sourceUri, sourceLength, crc32c));
                }
            }

            @Override
            public Optional<ValidatedUpload> completeObject() throws IOException {
                return writer.completeObject();
            }

            @Override
            public void close() throws IOException {
                writer.close();
            }
        };
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content) throws IOException {
        return selectStore(uri).putIfAbsent(uri, content);
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content, WriteGuard guard) throws IOException {
        return selectStore(uri).putIfAbsent(uri, content, guard);
    }

    @Override
    public void deleteNoncurrentVersions(String uri) throws IOException {
        selectStore(uri).deleteNoncurrentVersions(uri);
    }

    @Override
    public void deleteVersion(ObjectInfo object) throws IOException {
        selectStore(object.uri()).deleteVersion(object);
    }
}
