package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.cli.cluster.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs {@code bin/spotline} as a user would, from a test's directory. */
final class Launcher {
    private final Path directory;
    private final Map<String, String> environment = new HashMap<>();
    private Path script = Installation.getLauncher();

    record Result(int exitCode, String output, String errors) {
        Result expectExitCode(int expected) {
            assertThat(exitCode)
                    .as("exit code; output:%n%s%n%s", output, errors)
                    .isEqualTo(expected);
            return this;
        }

        JsonObject parseJson() {
            return JsonParser.parseString(output).getAsJsonObject();
        }
    }

    record RunningCommand(Process process, Path outputFile, Path errorFile) {
        Result awaitResult() throws IOException, InterruptedException {
            try {
                int exitCode = process.waitFor();
                return new Result(
                        exitCode, Files.readString(outputFile), Files.readString(errorFile));
            } finally {
                process.destroyForcibly();
            }
        }
    }

    /** Commands without an explicit cluster find the one in {@code clusterDirectory}. */
    Launcher(Path directory, Path clusterDirectory) {
        this.directory = directory;
        environment.put("JAVA_HOME", System.getProperty("java.home"));
        environment.put("SPOTLINE_CLUSTER", clusterDirectory.toString());
        environment.put("SPOTLINE_COORDINATORS", "");
    }

    Launcher(Path directory) {
        this(directory, directory.resolve("cluster"));
    }

    Launcher setScript(Path newScript) {
        script = newScript;
        return this;
    }

    Launcher setVariable(String name, String value) {
        environment.put(name, value);
        return this;
    }

    RunningCommand startCommand(Object... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(script.toString()));
        Arrays.stream(arguments).map(Object::toString).forEach(command::add);
        Path outputFile = Files.createTempFile(directory, "stdout", null);
        Path errorFile = Files.createTempFile(directory, "stderr", null);
        ProcessBuilder builder =
                new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .redirectOutput(outputFile.toFile())
                        .redirectError(errorFile.toFile());
        builder.environment().putAll(environment);
        return new RunningCommand(builder.start(), outputFile, errorFile);
    }

    Result runCommand(Object... arguments) throws IOException, InterruptedException {
        return startCommand(arguments).awaitResult();
    }

    /** Runs a command that must succeed. */
    Result checkCommand(Object... arguments) throws IOException, InterruptedException {
        return runCommand(arguments).expectExitCode(0);
    }
}
