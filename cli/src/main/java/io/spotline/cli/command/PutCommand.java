package io.spotline.cli.command;

import io.spotline.cli.display.Formats;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.output.DirectoryUploader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
        name = "put",
        description =
                "Uploads a file or the files under a directory, replacing objects of the same name.")
final class PutCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "PATH", description = "A local file or directory.")
    private Path source = Path.of("");

    @Parameters(
            index = "1",
            paramLabel = "URI",
            description = "The destination directory, such as s3://bucket/prefix.")
    private String destination = "";

    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        String directoryUri = StorageUris.resolveUri(destination, Path.of(""));
        try (ObjectStore store = connection.createStore()) {
            List<String> filePrefixes = new ArrayList<>();
            for (String uri : DirectoryUploader.listDestinationUris(store, source, directoryUri)) {
                filePrefixes.add(StorageUris.resolveLinks(uri) + "/");
            }
            connection.checkNotReserved(
                    directoryUri,
                    (_, outputUri) ->
                            filePrefixes.stream()
                                    .anyMatch(prefix -> prefix.startsWith(outputUri + "/")));
            List<ObjectInfo> files =
                    DirectoryUploader.uploadDirectory(store, source, directoryUri, _ -> {});
            long byteCount = files.stream().mapToLong(ObjectInfo::length).sum();
            System.out.printf(
                    "uploaded %d files (%s) to %s%n",
                    files.size(), Formats.formatBytes((double) byteCount), directoryUri);
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
