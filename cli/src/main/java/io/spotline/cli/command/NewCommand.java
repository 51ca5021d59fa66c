package io.spotline.cli.command;

import io.spotline.cli.cluster.Installation;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "new", description = "Creates a Maven project with a small job and the API.")
final class NewCommand implements Callable<Integer> {
    @Parameters(paramLabel = "DIR", description = "An absent or empty directory.")
    private Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        if (!LocalFiles.isAbsentOrEmpty(directory)) {
            throw new CommandException(ExitCode.REFUSED, directory + " is not an empty directory");
        }
        copyTree(Installation.getJobTemplate(), directory);
        copyTree(Installation.getMavenRepository(), directory.resolve("spotline-repository"));
        System.out.println("created the project; continue with " + directory.resolve("README.md"));
        return ExitCode.SUCCESS.getNumber();
    }

    /** The copies are writable even if the installation is not. */
    private static void copyTree(Path source, Path destination) throws IOException {
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                Path copy = destination.toAbsolutePath().resolve(source.relativize(file));
                LocalFiles.createDirectories(LocalFiles.getParent(copy));
                Files.write(copy, Files.readAllBytes(file));
            }
        }
    }
}
