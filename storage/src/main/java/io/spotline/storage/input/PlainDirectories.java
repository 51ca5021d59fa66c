package io.spotline.storage.input;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.ParallelTransfers.Transfer;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.DestinationClaim;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * The directories in which the globs of one submission have found neither a manifest nor an
 * unfinished export. Later globs skip those lookups, so {@link #checkReusedDirectories} must follow
 * the last one. Thread-safe.
 */
public final class PlainDirectories {
    private final Set<String> directoryUris = ConcurrentHashMap.newKeySet();
    private final Set<String> reusedUris = ConcurrentHashMap.newKeySet();

    void addDirectory(String directoryUri) {
        directoryUris.add(directoryUri);
    }

    /** Returns whether the directory has been added. */
    boolean reuseDirectory(String directoryUri) {
        if (!directoryUris.contains(directoryUri)) {
            return false;
        }
        reusedUris.add(directoryUri);
        return true;
    }

    /** Throws {@link IllegalArgumentException} if a glob can have listed a part of a new output. */
    public void checkReusedDirectories(ObjectStore store) throws IOException {
        Transfer<String> check =
                uri -> {
                    // An upload writes its manifest before it releases its claim.
                    if (store.findObject(uri + DestinationClaim.NAME).isPresent()
                            || OutputManifest.findManifest(store, uri).isPresent()) {
                        throw new IllegalArgumentException(
                                uri
                                        + " has received an output or an unfinished export while the inputs were listed; submit the job again");
                    }
                };
        Map<Boolean, List<String>> urisByIsS3 =
                reusedUris.stream()
                        .sorted()
                        .collect(Collectors.partitioningBy(StorageUris::isS3Uri));
        ConcurrentLookups.lookUpAll(urisByIsS3.getOrDefault(true, List.of()), check);
        ParallelTransfers.transferAll(urisByIsS3.getOrDefault(false, List.of()), check);
    }
}
