package io.spotline.storage.output;

import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/** The files of a manifest, on S3 with one listing of the objects that hold them. */
public final class ListedOutput {
    private final ObjectStore store;
    private final String outputUri;
    private final OutputManifest manifest;
    private final NavigableMap<String, OutputManifest.Entry> filesByPath = new TreeMap<>();
    private final Map<String, ObjectInfo> objectsByUri = new HashMap<>();

    public ListedOutput(ObjectStore store, String outputUri, OutputManifest manifest)
            throws IOException {
        this.store = store;
        this.outputUri = outputUri;
        this.manifest = manifest;
        manifest.files().forEach(file -> filesByPath.put(file.path(), file));
        if (StorageUris.isS3Uri(outputUri)) {
            store.listObjects(StorageUris.joinUri(outputUri, ""))
                    .forEach(object -> objectsByUri.put(object.uri(), object));
        }
    }

    public Set<String> getPaths() {
        return filesByPath.keySet();
    }

    public List<OutputManifest.Entry> listFiles(String pathPrefix) {
        List<OutputManifest.Entry> files = new ArrayList<>();
        for (OutputManifest.Entry file : filesByPath.tailMap(pathPrefix).values()) {
            if (!file.path().startsWith(pathPrefix)) {
                break;
            }
            files.add(file);
        }
        return files;
    }

    /** Returns the objects of all files, by path and in the manifest's order. */
    Map<String, ObjectInfo> pinFiles() throws IOException {
        Map<String, ObjectInfo> objectsByPath = new LinkedHashMap<>();
        for (OutputManifest.Entry file : manifest.files()) {
            objectsByPath.put(file.path(), pinFile(file));
        }
        return objectsByPath;
    }

    /** Returns whether every file exists with its length. */
    private boolean hasAllFiles() throws IOException {
        for (OutputManifest.Entry file : manifest.files()) {
            if (findObject(file).isEmpty()) {
                return false;
            }
        }
        return true;
    }

    /** Reads the files, and returns whether each has its length and checksum. */
    boolean areAllFilesIntact() throws IOException {
        AtomicBoolean isIntact = new AtomicBoolean(hasAllFiles());
        ParallelTransfers.transferAll(
                manifest.files(),
                file -> {
                    if (isIntact.get()
                            && !new OutputReader(store).hasContent(pinFile(file), file)) {
                        isIntact.set(false);
                    }
                });
        return isIntact.get();
    }

    private Optional<ObjectInfo> findObject(OutputManifest.Entry file) throws IOException {
        String uri = StorageUris.joinUri(outputUri, file.object());
        Optional<ObjectInfo> version =
                StorageUris.isS3Uri(uri)
                        ? Optional.ofNullable(objectsByUri.get(uri))
                        : store.findObject(uri);
        return version.filter(object -> object.length() == file.length());
    }

    /** Throws unless the object of {@code file} exists with its length. */
    public ObjectInfo pinFile(OutputManifest.Entry file) throws IOException {
        String uri = StorageUris.joinUri(outputUri, file.object());
        ObjectInfo object = findObject(file).orElse(null);
        if (object == null) {
            throw new StorageException(
                    uri,
                    "output %s is damaged: %s is absent or does not have length=%d%s"
                            .formatted(
                                    outputUri,
                                    uri,
                                    file.length(),
                                    StorageUris.isS3Uri(uri)
                                            ? ""
                                            : "; to use edited files, delete its "
                                                    + OutputLayout.MANIFEST_NAME),
                    null);
        }
        return object;
    }
}
