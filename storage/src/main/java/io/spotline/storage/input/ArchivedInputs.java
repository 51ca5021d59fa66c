package io.spotline.storage.input;

import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.io.InputStream;
import java.util.Comparator;
import java.util.List;

/** Finds inputs that S3 cannot deliver before a restore, which takes hours. */
public final class ArchivedInputs {
    // An object of the last class is archived only if its bucket opts in, and after months.
    private static final List<String> STORAGE_CLASSES =
            List.of("DEEP_ARCHIVE", "GLACIER", "INTELLIGENT_TIERING");
    // A few seconds of requests. A task finds any further archived object, and fails the job.
    private static final int MAX_PROBE_COUNT = 4096;

    private ArchivedInputs() {}

    /** Throws for an archived object. Only a read shows whether one of such a class is restored. */
    public static void checkObjects(ObjectStore store, List<ObjectInfo> objects)
            throws IOException {
        ParallelTransfers.transferAll(
                objects.stream()
                        .filter(
                                object ->
                                        object.length() > 0
                                                && STORAGE_CLASSES.contains(object.storageClass()))
                        .sorted(
                                Comparator.comparingInt(
                                        object -> STORAGE_CLASSES.indexOf(object.storageClass())))
                        .limit(MAX_PROBE_COUNT)
                        .toList(),
                object -> {
                    try (InputStream input = store.openRange(object, 0, 1)) {
                        var _ = input.readAllBytes();
                    }
                });
    }
}
