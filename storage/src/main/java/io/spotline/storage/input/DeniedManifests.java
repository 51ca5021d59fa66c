package io.spotline.storage.input;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The directories whose manifest the credentials cannot read. Credentials are often limited to a
 * prefix below a directory, so a denial counts only if a listing shows the manifest.
 */
public final class DeniedManifests {
    private final ObjectStore store;
    private final Map<String, StoreAccessDeniedException> denialsByOutputUri =
            new ConcurrentHashMap<>();

    public DeniedManifests(ObjectStore store) {
        this.store = store;
    }

    /**
     * Records {@code denial} of the manifest of {@code outputUri}, which ends in a slash, and
     * returns whether that manifest exists.
     */
    public boolean recordDenial(String outputUri, StoreAccessDeniedException denial)
            throws IOException {
        if (!isListed(OutputLayout.getManifestUri(outputUri))) {
            return false;
        }
        denialsByOutputUri.put(outputUri, denial);
        return true;
    }

    /**
     * Throws if {@code outputUri} has a denied manifest that can list files in {@code
     * directoryPath}.
     *
     * @param directoryPath relative to {@code outputUri}; empty, or with a final slash
     * @param recursive whether the subdirectories are read too
     */
    public void checkDirectory(String outputUri, String directoryPath, boolean recursive)
            throws IOException {
        StoreAccessDeniedException denial = denialsByOutputUri.get(outputUri);
        if (denial != null && canListFiles(outputUri, directoryPath, recursive)) {
            throw new StoreAccessDeniedException(
                    OutputLayout.getManifestUri(outputUri),
                    new IOException(
                            "it may be the manifest of an output, which determines the records of the files below it; allow reading it",
                            denial));
        }
    }

    /** A manifest lists files in {@code NAME/}, in {@code NAME/KEY/} and among the attempts. */
    private boolean canListFiles(String outputUri, String directoryPath, boolean recursive)
            throws IOException {
        String attemptsPath = OutputLayout.S3_ATTEMPTS_DIRECTORY + "/";
        if (directoryPath.isEmpty()) {
            // The subdirectories of an S3 output exist only in its manifest.
            return recursive || isListed(outputUri + OutputLayout.S3_ATTEMPTS_DIRECTORY);
        }
        return directoryPath.matches("([^/]+/){1,2}") || directoryPath.startsWith(attemptsPath);
    }

    /** Tests for an object or directory without reading it; false if the listing is denied too. */
    boolean isListed(String uri) throws IOException {
        try {
            return store.containsEntry(
                    uri, false, entry -> entry.equals(uri) || entry.equals(uri + "/"));
        } catch (StoreAccessDeniedException _) {
            return false;
        }
    }
}
