package io.spotline.execution.environment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Runs the programs that environments need on a machine: {@code bwrap} and {@code tar}. */
public final class EnvironmentTools {
    private static final int MAX_MESSAGE_LENGTH = 1000;
    private static final Pattern HARD_LINK_ENTRY = Pattern.compile("(?m)^h.* link to (.+)$");

    private EnvironmentTools() {}

    /** Returns why this machine cannot run environments, if it cannot. Starts processes. */
    public static Optional<String> findFault() {
        try {
            List<String> sandbox = startSandboxArguments();
            sandbox.addAll(List.of("--dev-bind", "/", "/", "--", "tar", "--version"));
            runProgram(sandbox);
            return Optional.empty();
        } catch (IOException exception) {
            return Optional.of(String.valueOf(exception.getMessage()));
        }
    }

    /** Without the capability, a command of root cannot make the environment writable. */
    static List<String> startSandboxArguments() {
        return new ArrayList<>(List.of("bwrap", "--cap-drop", "CAP_SYS_ADMIN"));
    }

    /** Extracts a tar file with any compression to {@code directory}, which it creates. */
    static void extractArchive(Path archive, Path directory) throws IOException {
        Files.createDirectories(directory);
        runProgram(
                List.of(
                        "tar",
                        "--extract",
                        "--file=" + archive.toAbsolutePath(),
                        "--directory=" + directory.toAbsolutePath(),
                        "--no-same-owner",
                        "--delay-directory-restore",
                        // Only root can create devices, and the sandbox has its own.
                        "--anchored",
                        "--exclude=dev/*",
                        "--exclude=./dev/*"));
        makeDirectoriesWritable(directory);
    }

    /** Returns the names that the hard links of a tar file refer to. */
    static List<String> listLinkTargets(Path archive) throws IOException {
        Path index = archive.resolveSibling("entries").toAbsolutePath();
        runProgram(
                List.of(
                        "env",
                        "LC_ALL=C",
                        "tar",
                        "--list",
                        "--verbose",
                        "--quoting-style=literal",
                        "--file=" + archive.toAbsolutePath(),
                        "--index-file=" + index));
        String text = new String(Files.readAllBytes(index), UTF_8);
        Files.delete(index);
        return HARD_LINK_ENTRY.matcher(text).results().map(match -> match.group(1)).toList();
    }

    static void makeDirectoriesWritable(Path directory) throws IOException {
        Set<PosixFilePermission> permissions = Files.getPosixFilePermissions(directory);
        if (permissions.addAll(PosixFilePermissions.fromString("rwx------"))) {
            Files.setPosixFilePermissions(directory, permissions);
        }
        for (Path child : listChildren(directory)) {
            if (Files.isDirectory(child, NOFOLLOW_LINKS)) {
                makeDirectoriesWritable(child);
            }
        }
    }

    static List<Path> listChildren(Path directory) throws IOException {
        try (Stream<Path> children = Files.list(directory)) {
            return children.sorted().toList();
        }
    }

    /** Throws {@link InvalidEnvironmentException} with the stderr unless the status is 0. */
    static void runProgram(List<String> arguments) throws IOException {
        Process process =
                new ProcessBuilder(arguments)
                        .directory(new File("/"))
                        .redirectInput(new File("/dev/null"))
                        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                        .start();
        try {
            String errorText = new String(process.getErrorStream().readAllBytes(), UTF_8).strip();
            if (process.waitFor() != 0) {
                throw new InvalidEnvironmentException(
                        "%s exited with status %d: %s"
                                .formatted(
                                        arguments.getFirst(),
                                        process.exitValue(),
                                        errorText.substring(
                                                Math.max(
                                                        0,
                                                        errorText.length() - MAX_MESSAGE_LENGTH))));
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException(
                    "interrupted while waiting for " + arguments.getFirst());
        } finally {
            process.destroyForcibly();
        }
    }
}
