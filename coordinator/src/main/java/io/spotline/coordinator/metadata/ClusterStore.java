package io.spotline.coordinator.metadata;

import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.object.WriteGuard;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A store that is unavailable while it lacks the cluster's identity, a group descriptor. The mount
 * point of an unmounted directory would otherwise accept writes and report objects as absent. URIs
 * outside the cluster's own directories are not checked. A user can have files in those
 * directories, so deletions there, and all recursive ones, skip what {@link StoreLayout#isOwnUri}
 * refuses. Thread-safe.
 */
public final class ClusterStore implements ObjectStore {

    @FunctionalInterface
    private interface Request<T> {
        T sendRequest() throws IOException;
    }

    @FunctionalInterface
    private interface Update {
        void sendUpdate() throws IOException;
    }

    private final ObjectStore store;
    private final StoreLayout layout;
    private volatile @Nullable GroupDescriptor identity;
    private volatile @Nullable ObjectInfo verifiedVersion;

    public ClusterStore(ObjectStore store, StoreLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    /** Requires the descriptor of {@code group}, which is never deleted, from now on. */
    public void setIdentity(GroupDescriptor group) {
        identity = group;
    }

    public boolean hasIdentity() {
        return identity != null;
    }

    /** Throws {@link StoreUnavailableException} if the identity is set and the store lacks it. */
    public void verifyIdentity() throws IOException {
        GroupDescriptor expected = identity;
        if (expected == null) {
            return;
        }
        String uri = layout.getDescriptorUri(expected.getGroupEpoch());
        ObjectInfo version = store.findObject(uri).orElse(null);
        if (version == null
                || !(version.equals(verifiedVersion)
                        || StoredFormat.decodeMessage(
                                        store.readBytes(uri), GroupDescriptor.parser(), uri)
                                .equals(expected))) {
            throw new StoreUnavailableException(
                    layout.storeUri(),
                    new IOException(
                            uri
                                    + " is absent or belongs to another cluster; check that the store is mounted"));
        }
        verifiedVersion = version;
    }

    /** A directory can be unmounted during a request, so it is checked on both sides. */
    private <T> T sendChecked(String uri, Request<T> request) throws IOException {
        if (StorageUris.isS3Uri(uri) || !layout.overlapsUri(uri)) {
            return request.sendRequest();
        }
        verifyIdentity();
        try {
            return request.sendRequest();
        } finally {
            verifyIdentity();
        }
    }

    private void updateChecked(String uri, Update update) throws IOException {
        sendChecked(
                uri,
                () -> {
                    update.sendUpdate();
                    return true;
                });
    }

    @Override
    public Instant readModificationTime(String uri) throws IOException {
        return sendChecked(uri, () -> store.readModificationTime(uri));
    }

    @Override
    public Optional<ObjectInfo> findObject(String uri) throws IOException {
        return sendChecked(uri, () -> store.findObject(uri));
    }

    @Override
    public ListPage listPage(String prefix, boolean recursive, @Nullable String token)
            throws IOException {
        return sendChecked(prefix, () -> store.listPage(prefix, recursive, token));
    }

    /** A pinned version cannot be mistaken for another store's object. */
    @Override
    public InputStream openRange(ObjectInfo object, long startOffset, long endOffset)
            throws IOException {
        return store.openRange(object, startOffset, endOffset);
    }

    @Override
    public void putBytes(String uri, byte[] content) throws IOException {
        updateChecked(uri, () -> store.putBytes(uri, content));
    }

    @Override
    public void checkPutAccess(String uri) throws IOException {
        store.checkPutAccess(uri);
    }

    @Override
    public Optional<ValidatedUpload> putFile(String uri, Path file) throws IOException {
        return sendChecked(uri, () -> store.putFile(uri, file));
    }

    @Override
    public boolean putFileIfMatch(ObjectInfo object, Path file) throws IOException {
        return sendChecked(object.uri(), () -> store.putFileIfMatch(object, file));
    }

    @Override
    public CopyResult putFileIfAbsent(String uri, Path file) throws IOException {
        return sendChecked(uri, () -> store.putFileIfAbsent(uri, file));
    }

    @Override
    public byte[] readBytes(String uri, long length) throws IOException {
        return sendChecked(uri, () -> store.readBytes(uri, length));
    }

    @Override
    public CopyResult createObject(String uri, byte[] content) throws IOException {
        return sendChecked(uri, () -> store.createObject(uri, content));
    }

    @Override
    public boolean copiesOnServer(String sourceUri, String uri) throws IOException {
        return store.copiesOnServer(sourceUri, uri);
    }

    @Override
    public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
        return sendChecked(uri, () -> store.copyObject(source, uri));
    }

    @Override
    public boolean copyIfSourceExists(String sourceUri, String uri) throws IOException {
        return sendChecked(uri, () -> store.copyIfSourceExists(sourceUri, uri));
    }

    /**
     * Only workers assemble files, and an identity check could not cover a writer's later calls.
     */
    @Override
    public ObjectWriter openWriter(String uri, long length) {
        throw new UnsupportedOperationException("A coordinator cannot assemble uri=" + uri);
    }

    /** On S3, where each check costs a round trip, only these writes are checked. */
    @Override
    public boolean putIfAbsent(String uri, byte[] content) throws IOException {
        if (StorageUris.isS3Uri(uri) && layout.overlapsUri(uri)) {
            verifyIdentity();
        }
        return sendChecked(uri, () -> store.putIfAbsent(uri, content));
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content, WriteGuard guard) throws IOException {
        return sendChecked(uri, () -> store.putIfAbsent(uri, content, guard));
    }

    @Override
    public void deleteObjects(Collection<String> uris) throws IOException {
        store.deleteObjects(uris.stream().filter(this::canDelete).toList());
    }

    @Override
    public void deleteNoncurrentVersions(String uri) throws IOException {
        store.deleteNoncurrentVersions(uri);
    }

    @Override
    public void deleteVersion(ObjectInfo object) throws IOException {
        store.deleteVersion(object);
    }

    @Override
    public void deletePrefix(String directoryUri, Predicate<String> uriFilter) throws IOException {
        updateChecked(
                directoryUri,
                () -> store.deletePrefix(directoryUri, uriFilter.and(layout::isOwnUri)));
    }

    @Override
    public void abortUploads(String directoryUri, Predicate<String> uriFilter) throws IOException {
        store.abortUploads(directoryUri, uriFilter.and(this::canDelete));
    }

    /** Outside the cluster's directories, callers name the attempts of its jobs. */
    private boolean canDelete(String uri) {
        return layout.isOwnUri(uri) || !layout.overlapsUri(uri);
    }

    @Override
    public void close() {
        store.close();
    }
}
