package io.spotline.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * An empty file among the attempts of a directory output, which identifies the output's volume from
 * the job's submission until its cleanup. A bare mount point accepts writes, but lacks this file.
 */
public final class OutputMarker {
    private static final String NAME = ".marker";

    private final String outputUri;
    private final Path attemptsDirectory;

    public OutputMarker(String outputUri, long jobId) {
        this.outputUri = outputUri;
        attemptsDirectory = StorageUris.getPath(OutputLayout.getAttemptsUri(outputUri, jobId));
    }

    /** The attempts directory gets the permissions of the output directory, if that exists. */
    public void createMarker() throws IOException {
        DirectoryObjectStore.runOperation(
                outputUri,
                outputDirectory -> {
                    if (!Files.isDirectory(attemptsDirectory)) {
                        LocalFiles.createDirectories(attemptsDirectory);
                        StagingDirectory.copyPermissions(outputDirectory, attemptsDirectory);
                    }
                    LocalFiles.syncPath(Files.write(attemptsDirectory.resolve(NAME), new byte[0]));
                    LocalFiles.syncPath(attemptsDirectory);
                    return outputDirectory;
                });
    }

    /**
     * Throws {@link StoreUnavailableException} unless the marker exists. The output's manifest also
     * identifies the volume, for a job that runs again after the restore of a backup.
     */
    public void verifyMarker() throws IOException {
        Path marker = attemptsDirectory.resolve(NAME);
        Path manifest = StorageUris.getPath(OutputLayout.getManifestUri(outputUri));
        if (DirectoryObjectStore.runOperation(
                outputUri,
                _ ->
                        LocalFiles.findFile(marker).isEmpty()
                                && LocalFiles.findFile(manifest).isEmpty())) {
            throw new StoreUnavailableException(
                    outputUri,
                    new IOException(
                            marker
                                    + " is absent; mount the output's volume, or create that file again if it was deleted"));
        }
    }
}
