package io.spotline.execution.environment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The output of conda-pack. A command sees the machine's files, and the environment at {@link
 * #PREFIX}. That path is compiled into its programs, and some of them print it.
 */
record CondaEnvironment(Path directory) implements PackedEnvironment {
    static final String UNPACK_SCRIPT = "bin/conda-unpack";

    private static final Path PREFIX = Path.of("/spotline-environment");
    private static final String ACTIVATION_DIRECTORY = "etc/conda/activate.d";
    private static final String ACTIVATION_SCRIPT =
            """
            for script in "$CONDA_PREFIX"/etc/conda/activate.d/*.sh; do
              if [ -e "$script" ]; then . "$script" "" </dev/null >&2; fi
            done
            unset script
            exec "$@"
            """;

    static CondaEnvironment relocateFiles(Path directory) throws IOException {
        CondaEnvironment environment = new CondaEnvironment(directory);
        List<String> arguments = environment.createSandboxArguments("--bind");
        arguments.addAll(List.of("--", "python3", PREFIX.resolve(UNPACK_SCRIPT).toString()));
        try {
            EnvironmentTools.runProgram(arguments);
        } catch (InvalidEnvironmentException exception) {
            throw new InvalidEnvironmentException(
                    "conda-unpack, which needs python3 in the environment or on the worker, failed: "
                            + exception.getMessage());
        }
        return environment;
    }

    /** The root is a new file system, so that the machine needs no mount point. */
    private List<String> createSandboxArguments(String bindOption) throws IOException {
        List<String> arguments = EnvironmentTools.startSandboxArguments();
        for (Path entry : EnvironmentTools.listChildren(Path.of("/"))) {
            arguments.addAll(
                    Files.isSymbolicLink(entry)
                            ? List.of(
                                    "--symlink",
                                    Files.readSymbolicLink(entry).toString(),
                                    entry.toString())
                            : List.of("--dev-bind-try", entry.toString(), entry.toString()));
        }
        String searchPath = System.getenv().getOrDefault("PATH", "/usr/bin:/bin");
        arguments.addAll(List.of(bindOption, directory.toString(), PREFIX.toString()));
        arguments.addAll(List.of("--remount-ro", "/"));
        arguments.addAll(List.of("--setenv", "CONDA_PREFIX", PREFIX.toString()));
        arguments.addAll(List.of("--setenv", "PATH", PREFIX.resolve("bin") + ":" + searchPath));
        return arguments;
    }

    @Override
    public List<String> createLauncherArguments(Path workingDirectory, Path temporaryDirectory)
            throws IOException {
        List<String> arguments = createSandboxArguments("--ro-bind");
        arguments.addAll(List.of("--chdir", workingDirectory.toString(), "--"));
        if (Files.isDirectory(directory.resolve(ACTIVATION_DIRECTORY))) {
            arguments.addAll(List.of("bash", "-c", ACTIVATION_SCRIPT, "bash"));
        }
        return arguments;
    }

    @Override
    public Path getPinnedDirectory() {
        return PREFIX;
    }
}
