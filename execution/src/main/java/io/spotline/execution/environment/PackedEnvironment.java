package io.spotline.execution.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An unpacked environment, in which commands can run. */
public sealed interface PackedEnvironment permits CondaEnvironment, ImageEnvironment {
    /**
     * Unpacks {@code archive} in the new {@code directory}.
     *
     * @param uri names the archive in errors
     */
    static PackedEnvironment unpackArchive(Path archive, String uri, Path directory)
            throws IOException {
        Path content = Files.createDirectory(directory).toRealPath().resolve("content");
        try {
            EnvironmentTools.extractArchive(archive, content);
            if (Files.exists(content.resolve(CondaEnvironment.UNPACK_SCRIPT))) {
                return CondaEnvironment.relocateFiles(content);
            }
            if (Files.exists(content.resolve("oci-layout"))) {
                return ImageEnvironment.applyLayers(content, content.resolveSibling("root"));
            }
            throw new InvalidEnvironmentException(
                    "it has neither bin/conda-unpack nor oci-layout; create it with conda-pack and without --dest-prefix, with podman save --format oci-archive, or with docker save of Docker 25 or later");
        } catch (InvalidEnvironmentException exception) {
            throw new InvalidEnvironmentException(
                    "cannot unpack the environment " + uri + ": " + exception.getMessage());
        }
    }

    /**
     * Returns the arguments that precede those of a command.
     *
     * @param workingDirectory has the same path for the command
     * @param temporaryDirectory an empty directory, which is deleted with the working directory
     */
    List<String> createLauncherArguments(Path workingDirectory, Path temporaryDirectory)
            throws IOException;

    /** Returns the directory, as a command sees it, whose files depend only on the archive. */
    Path getPinnedDirectory();
}
