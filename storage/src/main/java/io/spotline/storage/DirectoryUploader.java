package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Uploads local files, several at a time. */
public final class DirectoryUploader {
    private DirectoryUploader() {}

    /**
     * Uploads the files under {@code source}, or the file {@code source}, into {@code
     * directoryUri}. Relative paths are kept, and objects with the same names are replaced.
     *
     * @param onUploaded receives each local file after its upload, on several threads at once
     * @return the local files
     */
    public static List<ObjectInfo> uploadDirectory(
            ObjectStore store, Path source, String directoryUri, Consumer<ObjectInfo> onUploaded)
            throws IOException {
        String sourceUri = StorageUris.formatFileUri(source);
        boolean isDirectory = Files.isDirectory(source);
        String basePrefix =
                isDirectory
                        ? StorageUris.joinUri(sourceUri, "")
                        : sourceUri.substring(0, sourceUri.lastIndexOf('/') + 1);
        List<ObjectInfo> files =
                isDirectory ? store.listObjects(basePrefix) : List.of(store.headObject(sourceUri));
        for (ObjectInfo file : files) {
            Globs.checkRegularFile(file);
        }
        ParallelTransfers.transferAll(
                files,
                file -> {
                    String relativePath = file.uri().substring(basePrefix.length());
                    store.putFile(
                            StorageUris.joinUri(directoryUri, relativePath),
                            StorageUris.getPath(file.uri()));
                    if (!store.headObject(file.uri()).equals(file)) {
                        throw new ObjectChangedException(file.uri(), null);
                    }
                    onUploaded.accept(file);
                });
        return files;
    }
}
