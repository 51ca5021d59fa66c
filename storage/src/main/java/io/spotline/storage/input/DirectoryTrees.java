package io.spotline.storage.input;

import io.spotline.storage.directory.DirectoryObjectStore;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.GlobPattern;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Pins every file below a directory, including the hidden and temporary ones that globs omit. */
public final class DirectoryTrees {
    /** {@code uri} ends with a slash, and starts the logical URI of each file. */
    public record Tree(String uri, List<ObjectInfo> files) {}

    private DirectoryTrees() {}

    /**
     * Follows symbolic links, and omits empty directories.
     *
     * @param glob an absolute URI as from {@link StorageUris#escapeGlob}
     */
    public static Tree pinTree(ObjectStore store, String glob, LocalInputs localInputs)
            throws IOException {
        String uri = StorageUris.joinUri(GlobPattern.compileGlob(glob).literalPrefix(), "");
        List<ObjectInfo> objects = store.listObjects(uri);
        if (!StorageUris.isS3Uri(uri)) {
            List<ObjectInfo> files = new ArrayList<>();
            for (ObjectInfo object : objects) {
                LocalFiles.checkRegularFile(object);
                files.add(DirectoryObjectStore.runOperation(object.uri(), localInputs::pinFile));
            }
            return new Tree(uri, files);
        }
        // The files of a committed output have their paths only in its manifest.
        if (objects.isEmpty() || containsOutput(store, objects)) {
            return new Tree(uri, Globs.expandGlob(store, StorageUris.joinUri(glob, "**")));
        }
        return new Tree(uri, removeDirectoryMarkers(objects));
    }

    private static boolean containsOutput(ObjectStore store, List<ObjectInfo> objects)
            throws IOException {
        for (ObjectInfo object : objects) {
            if (StorageUris.getFileName(object.uri()).equals(OutputLayout.MANIFEST_NAME)
                    && OutputManifest.findManifest(store, getParentUri(object.uri())).isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** On S3, an empty object can stand for the directory of its name, with or without a slash. */
    private static List<ObjectInfo> removeDirectoryMarkers(List<ObjectInfo> objects) {
        Set<String> directoryUris = new HashSet<>();
        for (ObjectInfo object : objects) {
            for (String uri = getParentUri(object.uri()); directoryUris.add(uri); ) {
                uri = getParentUri(uri);
            }
        }
        return objects.stream()
                .filter(
                        object ->
                                object.length() > 0
                                        || !(object.uri().endsWith("/")
                                                || directoryUris.contains(object.uri())))
                .toList();
    }

    private static String getParentUri(String uri) {
        return uri.substring(0, Math.max(0, uri.lastIndexOf('/')));
    }
}
