package io.spotline.cli.command;

import io.spotline.cli.display.Formats;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.OutputExporter;
import java.io.IOException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "export",
        description = {
            "Copies a committed S3 output to plain keys, inside the store. Repeat it to continue.",
            "It is not atomic: readers must wait for _SUCCESS, which is written last."
        })
final class ExportCommand extends CommittedOutputCommand {
    private static final long PROGRESS_INTERVAL_SECONDS = 10;

    @Parameters(
            index = "1",
            paramLabel = "URI",
            description = "An s3://bucket/prefix that is empty or holds this export.")
    private String destination = "";

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Closing the timer cancels the task.
    void readOutput(ObjectStore store, String outputUri, OutputManifest manifest)
            throws IOException, InterruptedException {
        OutputExporter exporter = new OutputExporter(store, outputUri, manifest, destination);
        String directoryUri = destination.replaceFirst("/+$", "");
        connection.checkOutsideClusterData(directoryUri);
        connection.checkNotReserved(directoryUri, MetadataState::areOverlapping);
        try (ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            timer.scheduleWithFixedDelay(
                    () ->
                            exporter.findProgress()
                                    .ifPresent(
                                            progress ->
                                                    System.err.printf(
                                                            "%d of %d files (%s of %s)%n",
                                                            progress.presentFileCount(),
                                                            manifest.files().size(),
                                                            Formats.formatBytes(
                                                                    (double)
                                                                            progress
                                                                                    .presentBytes()),
                                                            Formats.formatBytes(
                                                                    (double)
                                                                            manifest
                                                                                    .sumLengths()))),
                    PROGRESS_INTERVAL_SECONDS,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            OutputExporter.Progress result = exporter.exportFiles();
            System.out.printf(
                    "exported %d files (%s) to %s; %d were there already%n",
                    result.presentFileCount(),
                    Formats.formatBytes((double) result.presentBytes()),
                    destination,
                    result.presentFileCount() - result.copiedFileCount());
        }
    }
}
