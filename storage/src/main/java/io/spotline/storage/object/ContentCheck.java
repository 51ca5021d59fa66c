package io.spotline.storage.object;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Tests whether a destination object already has the content that an export or upload writes. */
@FunctionalInterface
public interface ContentCheck {
    /** Reads exactly the version {@code object}. */
    boolean hasContent(ObjectInfo object) throws IOException;

    /**
     * Applies {@code check} to {@code object}, or to the version by which an equal, concurrent
     * transfer has replaced it. Returns false if {@code object} is null or has been deleted.
     */
    static boolean checkLatestVersion(
            ObjectStore store, @Nullable ObjectInfo object, ContentCheck check) throws IOException {
        if (object == null) {
            return false;
        }
        try {
            return check.hasContent(object);
        } catch (ObjectChangedException e) {
            if (!e.getUri().equals(object.uri())) {
                throw e;
            }
            return checkLatestVersion(
                    store,
                    store.findObject(object.uri())
                            .filter(next -> !next.equals(object))
                            .orElse(null),
                    check);
        }
    }
}
