package io.spotline.format.source;

import io.spotline.protocol.message.AccessPoint;
import java.io.IOException;
import java.util.Optional;

/**
 * The access points that the tasks of one source stage have found. It can lose any of them, which
 * costs a second scan. Thread-safe.
 */
public interface AccessPointStore {
    /** Identifies the range of the file {@code uri} that starts at the stored {@code offset}. */
    record Key(String uri, String mateUri, long offset) {}

    Optional<AccessPoint> findAccessPoint(Key key) throws IOException;

    void saveAccessPoint(Key key, AccessPoint point) throws IOException;
}
