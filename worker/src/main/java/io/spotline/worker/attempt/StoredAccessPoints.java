package io.spotline.worker.attempt;

import com.dynatrace.hash4j.hashing.Hashing;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.spotline.format.source.AccessPointStore;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.store.StoreClient;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores access points under a job's {@code checkpointUri}, each as a zstd frame with a checksum,
 * and keeps those that one attempt has used.
 */
final class StoredAccessPoints implements AccessPointStore {
    private static final Logger LOG = LoggerFactory.getLogger(StoredAccessPoints.class);

    private final StoreClient store;
    private final String directoryUri;
    private final Map<Key, AccessPoint> pointsByKey = new ConcurrentHashMap<>();

    StoredAccessPoints(StoreClient store, String checkpointUri, int stageIndex) {
        this.store = store;
        directoryUri = StorageUris.joinUri(checkpointUri, "access-points/" + stageIndex + "/");
    }

    @Override
    public Optional<AccessPoint> findAccessPoint(Key key) throws IOException {
        if (!pointsByKey.containsKey(key)) {
            readAccessPoint(getUri(key)).ifPresent(point -> pointsByKey.put(key, point));
        }
        return Optional.ofNullable(pointsByKey.get(key));
    }

    /** Adds an access point that another attempt is about to save. */
    void cacheAccessPoint(Key key, AccessPoint point) {
        pointsByKey.put(key, point);
    }

    private Optional<AccessPoint> readAccessPoint(String uri) throws IOException {
        byte[] frame;
        try {
            frame = store.callUntilAvailable(objects -> objects.readBytes(uri));
        } catch (ObjectNotFoundException _) {
            return Optional.empty();
        }
        try (InputStream input = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(frame))) {
            AccessPoint point = AccessPoint.parseDelimitedFrom(input);
            // Reading to the end verifies the checksum.
            if (point != null && input.read() < 0) {
                return Optional.of(point);
            }
        } catch (IOException e) {
            LOG.debug("Cannot decode {}", uri, e);
        }
        LOG.warn("The access point {} is corrupt, so the range before it is scanned again", uri);
        return Optional.empty();
    }

    @Override
    public void saveAccessPoint(Key key, AccessPoint point) throws IOException {
        ByteArrayOutputStream frame = new ByteArrayOutputStream();
        try (OutputStream output = new ZstdOutputStreamNoFinalizer(frame).setChecksum(true)) {
            point.writeDelimitedTo(output);
        }
        store.callUntilAvailable(
                objects -> {
                    objects.putBytes(getUri(key), frame.toByteArray());
                    return point;
                });
        pointsByKey.put(key, point);
    }

    private String getUri(Key key) {
        byte[] hash =
                Hashing.xxh3_128()
                        .hashStream()
                        .putString(key.uri())
                        .putString(key.mateUri())
                        .get()
                        .toByteArray();
        return directoryUri + HexFormat.of().formatHex(hash) + "-" + key.offset();
    }
}
