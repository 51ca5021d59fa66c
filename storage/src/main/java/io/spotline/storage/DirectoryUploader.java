package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Uploads local files, several at a time. */
public final class DirectoryUploader {
    /** A manifest or a marker states that its directory is complete. */
    private enum Phase {
        DATA,
        MANIFESTS,
        SUCCESS_MARKERS
    }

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
        Set<String> claimUris = new HashSet<>();
        Function<String, String> mapUri =
                uri -> StorageUris.joinUri(directoryUri, uri.substring(basePrefix.length()));
        for (ObjectInfo file : files) {
            Globs.checkRegularFile(file);
            if (StorageUris.getFileName(file.uri()).equals(OutputLayout.MANIFEST_NAME)) {
                String outputUri = file.uri().substring(0, file.uri().lastIndexOf('/') + 1);
                Optional<OutputManifest> manifest = OutputManifest.findManifest(store, outputUri);
                if (manifest.isPresent()) {
                    checkListedFiles(store, outputUri, manifest.get());
                    claimUris.add(mapUri.apply(outputUri + OutputExporter.CLAIM_NAME));
                }
                outputs.permitOutput(mapUri.apply(outputUri), manifest);
            }
        }
        for (ObjectInfo file : files) {
            outputs.checkWritable(mapUri.apply(file.uri()));
        }
        // A glob refuses a directory with a claim and no manifest.
        for (String uri : claimUris) {
            store.putIfAbsent(uri, new byte[0]);
        }
        for (Phase phase : Phase.values()) {
            ParallelTransfers.transferAll(
                    files.stream().filter(file -> selectPhase(file) == phase).toList(),
                    file -> {
                        store.putFile(mapUri.apply(file.uri()), StorageUris.getPath(file.uri()));
                        if (!store.headObject(file.uri()).equals(file)) {
                            throw new ObjectChangedException(file.uri(), null);
                        }
                        onUploaded.accept(file);
                    });
        }
        for (String uri : claimUris) {
            if (store.findObject(uri).filter(claim -> claim.length() == 0).isPresent()) {
                store.deleteObject(uri);
            }
        }
        return files;
    }

    private static void checkListedFiles(
            ObjectStore store, String outputUri, OutputManifest manifest) throws IOException {
        ParallelTransfers.transferFiles(
                manifest.files(),
                file -> {
                    Optional<ObjectInfo> object = store.findObject(outputUri + file.object());
                    if (object.isPresent()
                            && !new OutputReader(store).hasContent(object.get(), file)) {
                        throw new OutputConflictException(
                                outputUri,
                                "%s differs from its entry in %s; remove that manifest to upload edited files"
                                        .formatted(file.object(), OutputLayout.MANIFEST_NAME));
                    }
                });
    }

    private static Phase selectPhase(ObjectInfo file) {
        return switch (StorageUris.getFileName(file.uri())) {
            case OutputLayout.MANIFEST_NAME -> Phase.MANIFESTS;
            case OutputExporter.SUCCESS_MARKER_NAME -> Phase.SUCCESS_MARKERS;
            default -> Phase.DATA;
        };
    }
}
