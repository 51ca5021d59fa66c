package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Uploads local files, several at a time. */
public final class DirectoryUploader {
    private DirectoryUploader() {}

    /**
     * Uploads the files under {@code source}, or the file {@code source}, into {@code
     * directoryUri}. Relative paths are kept, and objects with the same names are replaced.
     *
     * @param onUploaded receives each local file after its upload, on several threads at once
     * @return the local files
     * @throws OutputConflictException if a file would change a committed output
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
        CommittedOutputs outputs = new CommittedOutputs(store);
        Function<String, String> mapUri =
                uri -> StorageUris.joinUri(directoryUri, uri.substring(basePrefix.length()));
        for (ObjectInfo file : files) {
            Globs.checkRegularFile(file);
            if (StorageUris.getFileName(file.uri()).equals(OutputLayout.MANIFEST_NAME)) {
                String outputUri = file.uri().substring(0, file.uri().lastIndexOf('/') + 1);
                outputs.permitOutput(
                        mapUri.apply(outputUri), OutputManifest.findManifest(store, outputUri));
            }
        }
        for (ObjectInfo file : files) {
            outputs.checkWritable(mapUri.apply(file.uri()));
        }
        // A marker states that its directory is complete, so it is uploaded last.
        for (boolean uploadsMarkers : List.of(false, true)) {
            ParallelTransfers.transferAll(
                    files.stream()
                            .filter(file -> isCompletionMarker(file) == uploadsMarkers)
                            .toList(),
                    file -> {
                        store.putFile(mapUri.apply(file.uri()), StorageUris.getPath(file.uri()));
                        if (!store.headObject(file.uri()).equals(file)) {
                            throw new ObjectChangedException(file.uri(), null);
                        }
                        onUploaded.accept(file);
                    });
        }
        return files;
    }

    private static boolean isCompletionMarker(ObjectInfo file) {
        return List.of(OutputLayout.MANIFEST_NAME, OutputExporter.SUCCESS_MARKER_NAME)
                .contains(StorageUris.getFileName(file.uri()));
    }
}
