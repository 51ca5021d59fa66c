package io.spotline.storage.input;

import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.DestinationClaim;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;

/**
 * The directories in which the globs of one submission have found neither a manifest nor an
 * unfinished export. Later globs skip those lookups, so {@link #checkReusedDirectories} must follow
 * the last one.
 */
public final class PlainDirectories {
    private final Set<String> directoryUris = new HashSet<>();
    private final Set<String> reusedUris = new HashSet<>();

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
        for (String uri : reusedUris) {
            // An upload writes its manifest before it releases its claim.
            if (store.findObject(uri + DestinationClaim.NAME).isPresent()
                    || OutputManifest.findManifest(store, uri).isPresent()) {
                throw new IllegalArgumentException(
                        uri
                                + " has received an output or an unfinished export while the inputs were listed; submit the job again");
            }
        }
    }
}
