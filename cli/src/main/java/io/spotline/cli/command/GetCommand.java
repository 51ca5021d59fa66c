package io.spotline.cli.command;

import io.spotline.cli.display.Formats;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.OutputReader;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description = "Downloads a committed output as a plain directory, and verifies it.")
final class GetCommand extends CommittedOutputCommand {
    @Parameters(index = "1", paramLabel = "DIR", description = "An absent or empty directory.")
    private Path directory = Path.of("");

    @Override
    void readOutput(ObjectStore store, String outputUri, OutputManifest manifest)
            throws IOException, InterruptedException {
        connection.checkNotReserved(
                StorageUris.formatFileUri(directory.toAbsolutePath()),
                MetadataState::areOverlapping);
        new OutputReader(store).downloadFiles(outputUri, manifest, directory);
        System.out.printf(
                "downloaded %d files (%s) to %s%n",
                manifest.files().size(),
                Formats.formatBytes((double) manifest.sumLengths()),
                directory);
    }
}
