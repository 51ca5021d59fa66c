package io.spotline.execution.trace;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.process.ChildProcess;
import io.spotline.execution.process.ProcessExit;
import io.spotline.execution.process.ProcessTracer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs Bash scripts, in which {@code $ROOT} is a directory outside the working directory. */
final class TracedScripts {
    record Result(ProcessExit exit, String output, String errors) {}

    record Trace(Result result, Dependencies dependencies, String obstruction) {}

    final Map<String, String> variables = new HashMap<>();
    final Path root;
    private final Path directory;

    TracedScripts(Path directory) throws IOException {
        this.directory = directory;
        root = Files.createDirectory(directory.resolve("root")).toRealPath();
        variables.put("ROOT", root.toString());
        variables.put("HOME", root.toString());
        variables.put("LANG", "C.UTF-8");
        variables.put("PATH", root + "/bin:/usr/bin:/bin");
    }

    /** Runs {@code script} untraced in {@link #root}, where it must succeed. */
    void changeFiles(String script) throws Exception {
        Result result = runProcess(List.of("bash", "-ec", script), root, null);
        assertThat(result.exit.status()).as(result.errors).isZero();
    }

    Result runUntraced(String script) throws Exception {
        return runProcess(
                List.of("bash", "-c", script), Files.createTempDirectory(directory, "work"), null);
    }

    Trace traceScript(String script) throws Exception {
        return traceScript(script, tracer -> tracer);
    }

    Trace traceScript(String script, UnaryOperator<ProcessTracer> adaptTracer) throws Exception {
        Path workingDirectory = Files.createTempDirectory(directory, "work");
        CommandObserver observer =
                new CommandObserver(
                        new DependencyDigester("", variables),
                        List.of(workingDirectory),
                        /* hasSandbox= */ false);
        Result result =
                runProcess(
                        List.of("bash", "-c", script),
                        workingDirectory,
                        adaptTracer.apply(observer.createTracer(null)));
        return new Trace(result, observer.collectDependencies(), observer.describeObstruction());
    }

    /** Returns "" if a new worker would reuse the result. */
    String findDifference(Trace trace) {
        assertThat(trace.dependencies.getUnprovenReason()).isEmpty();
        return new DependencyDigester("", variables)
                .findDifference(trace.dependencies.createRecord())
                .orElse("");
    }

    private Result runProcess(
            List<String> arguments, Path workingDirectory, @Nullable ProcessTracer tracer)
            throws Exception {
        try (ChildProcess process =
                new ChildProcess(arguments, variables, workingDirectory, tracer)) {
            process.executeProgram();
            process.getInput().close();
            String output = readText(process.getOutput());
            String errors = readText(process.getErrors());
            assertThat(process.waitForExit(Duration.ofSeconds(60))).isTrue();
            return new Result(process.findExit().orElseThrow(), output, errors);
        }
    }

    private static String readText(ReadableByteChannel pipe) throws IOException {
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        ByteBuffer buffer = ByteBuffer.wrap(new byte[4096]);
        while (pipe.read(buffer.clear()) >= 0) {
            text.write(buffer.array(), 0, buffer.position());
        }
        return text.toString(UTF_8);
    }
}
