package io.spotline.storage;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** The files of a manifest, with one listing of the objects that hold them. */
final class ListedOutput {
    private final String outputUri;
    private final OutputManifest manifest;
    private final NavigableMap<String, OutputManifest.Entry> filesByPath = new TreeMap<>();
    private final Map<String, ObjectInfo> objectsByUri = new HashMap<>();

    ListedOutput(ObjectStore store, String outputUri, OutputManifest manifest) throws IOException {
        this.outputUri = outputUri;
        this.manifest = manifest;
        manifest.files().forEach(file -> filesByPath.put(file.path(), file));
        store.listObjects(StorageUris.joinUri(outputUri, ""))
                .forEach(object -> objectsByUri.put(object.uri(), object));
    }

    Set<String> getPaths() {
        return filesByPath.keySet();
    }

    List<OutputManifest.Entry> listFiles(String pathPrefix) {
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
    Map<String, ObjectInfo> pinFiles() throws StorageException {
        Map<String, ObjectInfo> objectsByPath = new LinkedHashMap<>();
        for (OutputManifest.Entry file : manifest.files()) {
            objectsByPath.put(file.path(), pinFile(file));
        }
        return objectsByPath;
    }

    /** Throws unless the object of {@code file} exists with its length. */
    ObjectInfo pinFile(OutputManifest.Entry file) throws StorageException {
        String uri = StorageUris.joinUri(outputUri, file.object());
        ObjectInfo object = objectsByUri.get(uri);
        if (object == null || object.length() != file.length()) {
            throw new StorageException(
                    uri,
                    "output %s is damaged: %s is absent or does not have length=%d"
                            .formatted(outputUri, uri, file.length()),
                    null);
        }
        return object;
    }
}
