package io.spotline.format.source;

import io.spotline.protocol.message.AccessPoint;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** The access points of a stage whose tasks all run in this process. */
public final class InMemoryAccessPoints implements AccessPointStore {
    private final Map<Key, AccessPoint> pointsByKey = new ConcurrentHashMap<>();

    @Override
    public Optional<AccessPoint> findAccessPoint(Key key) {
        return Optional.ofNullable(pointsByKey.get(key));
    }

    @Override
    public void saveAccessPoint(Key key, AccessPoint point) {
        pointsByKey.put(key, point);
    }
}
