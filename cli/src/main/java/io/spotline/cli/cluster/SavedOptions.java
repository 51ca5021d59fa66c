package io.spotline.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.JsonParseException;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The options of the last successful {@code cluster up}, each as {@code --name=value}. */
public final class SavedOptions {
    static final String FILE_NAME = "options.json";

    private static final Gson GSON = new Gson();

    private SavedOptions() {}

    /** Returns no option unless {@code directory} holds a cluster. */
    public static List<String> readOptions(Path directory) throws IOException {
        Path file = directory.resolve(FILE_NAME);
        if (!LocalCluster.isClusterDirectory(directory)) {
            return List.of();
        }
        if (!Files.exists(file)) {
            // Releases up to 0.3.0 have only the descriptor, where defaults look like options.
            ClusterDescriptor descriptor = ClusterDescriptor.readDescriptor(directory);
            return Stream.concat(
                            descriptor.storeArguments().stream().map("--store-option="::concat),
                            descriptor.coordinatorArguments().stream()
                                    .filter(argument -> argument.startsWith("--min-workers=")))
                    .toList();
        }
        try {
            return List.of(GSON.fromJson(Files.readString(file), String[].class));
        } catch (JsonParseException e) {
            throw new IOException(file + " is malformed", e);
        }
    }

    public static void writeOptions(Path directory, List<String> options) throws IOException {
        LocalFiles.replaceFile(directory.resolve(FILE_NAME), GSON.toJson(options).getBytes(UTF_8));
    }
}
