package io.spotline.testbed.store;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The checksum headers of the latest PUTs, by ETag, until the server stops. A file that is modified
 * on the disk gets another ETag, and so has none. Thread-safe.
 */
final class StoredChecksums {
    private static final int MAX_OBJECT_COUNT = 200_000;

    private final LinkedHashMap<String, Map<String, String>> headersByEtag = new LinkedHashMap<>();

    synchronized void addHeaders(String etag, Map<String, String> headers) {
        headersByEtag.put(etag, Map.copyOf(headers));
        if (headersByEtag.size() > MAX_OBJECT_COUNT) {
            headersByEtag.pollFirstEntry();
        }
    }

    synchronized Map<String, String> findHeaders(String etag) {
        return headersByEtag.getOrDefault(etag, Map.of());
    }
}
