package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.IndexFiles;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** Keeps uploads, exports and jobs out of committed outputs. Caches manifests. Thread-safe. */
public final class CommittedOutputs {
    private final ObjectStore store;
    private final Map<String, Optional<OutputManifest>> manifestsByUri = new ConcurrentHashMap<>();
    private final Set<String> permittedUris = ConcurrentHashMap.newKeySet();
    private final IdentityHashMap<OutputManifest, Set<String>> pathsByManifest =
            new IdentityHashMap<>();

    public CommittedOutputs(ObjectStore store) {
        this.store = store;
    }

    /**
     * Permits writes of the files of {@code manifest} to {@code outputUri} if that holds the same
     * manifest, so an upload can repeat.
     */
    void permitOutput(String outputUri, Optional<OutputManifest> manifest) throws IOException {
        if (manifest.isPresent() && findManifest(outputUri).equals(manifest)) {
            String prefix =
                    StorageUris.isS3Uri(outputUri)
                            ? outputUri
                            : StorageUris.formatFileUri(StorageUris.getPath(outputUri).toRealPath())
                                    + "/";
            permittedUris.add(prefix + OutputLayout.MANIFEST_NAME);
            manifest.get().files().forEach(file -> permittedUris.add(prefix + file.object()));
        }
    }

    /** Throws {@link OutputConflictException} if writing {@code uri} would change an output. */
    public void checkWritable(String uri) throws IOException {
        if (StorageUris.isS3Uri(uri)) {
            checkAncestors(uri);
        } else {
            Path file = StorageUris.getPath(uri);
            String parentUri = StorageUris.formatFileUri(LocalFiles.getParent(file));
            checkAncestors(
                    StorageUris.joinUri(
                            StorageUris.resolveLinks(parentUri),
                            String.valueOf(file.getFileName())));
        }
    }

    private void checkAncestors(String uri) throws IOException {
        for (int index = uri.indexOf('/', uri.indexOf("//") + 2);
                index >= 0;
                index = uri.indexOf('/', index + 1)) {
            String outputUri = uri.substring(0, index + 1);
            String path = uri.substring(index + 1);
            OutputManifest manifest = findManifest(outputUri).orElse(null);
            if (manifest != null
                    && !permittedUris.contains(uri)
                    && (path.equals(OutputLayout.MANIFEST_NAME)
                            || path.startsWith(OutputLayout.S3_ATTEMPTS_DIRECTORY + "/")
                            || manifest.outputs().stream()
                                    .anyMatch(name -> path.startsWith(name + "/")))
                    && !isAddedIndex(manifest, path)) {
                throw new OutputConflictException(
                        outputUri,
                        "it holds the committed output of job %s, which writing %s would change"
                                .formatted(manifest.jobId(), path));
            }
        }
    }

    /** Returns whether {@code path} is an unlisted index or checksum of a listed file. */
    private synchronized boolean isAddedIndex(OutputManifest manifest, String path) {
        Set<String> paths =
                pathsByManifest.computeIfAbsent(
                        manifest,
                        _ ->
                                manifest.files().stream()
                                        .map(OutputManifest.Entry::path)
                                        .collect(Collectors.toSet()));
        return !paths.contains(path) && IndexFiles.isIndexOfInput(path, paths);
    }

    private Optional<OutputManifest> findManifest(String outputUri) throws IOException {
        Optional<OutputManifest> manifest = manifestsByUri.get(outputUri);
        if (manifest == null) {
            try {
                manifest = OutputManifest.findManifest(store, outputUri);
            } catch (StoreAccessDeniedException _) {
                // Credentials can be limited to a prefix below this directory.
                manifest = Optional.empty();
            }
            manifestsByUri.put(outputUri, manifest);
        }
        return manifest;
    }
}
