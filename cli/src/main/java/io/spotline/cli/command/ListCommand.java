package io.spotline.cli.command;

import io.spotline.cli.display.Formats;
import io.spotline.cli.option.OutputOptions;
import io.spotline.coordinator.publication.OutputService;
import io.spotline.protocol.message.OutputFileList;
import io.spotline.storage.manifest.OutputManifest;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "ls", description = "Prints the URIs of a committed output's files, in order.")
final class ListCommand extends CommittedOutputCommand {
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    void readOutput(ObjectStore store, String outputUri, OutputManifest manifest)
            throws IOException {
        OutputFileList list = OutputService.describeFiles(store, outputUri, manifest);
        output.printResult(
                list,
                list.getFilesList().stream()
                        .map(file -> Formats.sanitizeText(file.getUri()) + "\n")
                        .collect(Collectors.joining()));
    }
}
