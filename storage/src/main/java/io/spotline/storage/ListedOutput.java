package io.spotline.storage;

import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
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

    /**
     * Returns the objects of the files whose paths start with {@code pathPrefix}, by path. All
     * files are in the manifest's order.
     */
    Map<String, ObjectInfo> pinFiles(String pathPrefix) throws StorageException {
        Map<String, ObjectInfo> objectsByPath = new LinkedHashMap<>();
        for (OutputManifest.Entry file :
                pathPrefix.isEmpty()
                        ? manifest.files()
                        : filesByPath.tailMap(pathPrefix).values()) {
            if (!file.path().startsWith(pathPrefix)) {
                break;
            }
            String uri = StorageUris.joinUri(outputUri, file.object());
            ObjectInfo object = objectsByUri.get(uri);
            if (object == null || object.length() != file.length()) {
                throw new StorageException(
                        uri,
                        "output %s is damaged: %s is absent or does not have length=%d"
                                .formatted(outputUri, uri, file.length()),
                        null);
            }
            objectsByPath.put(file.path(), object);
        }
        return objectsByPath;
    }
}
