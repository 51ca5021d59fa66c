package io.spotline.worker.planning;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import io.spotline.execution.Secrets;
import io.spotline.protocol.message.PlanningError;
import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.worker.disk.DataDirectory;
import io.spotline.worker.process.Supervisor;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A process that reads delimited orders from its standard input, and writes a reply to each to its
 * standard output. It exits at the end of its input, and so with the worker.
 */
final class PlannerProcess implements AutoCloseable {
    private static final int MAX_OUTPUT_LINE_COUNT = 20;
    private static final int MAX_OUTPUT_BYTES = 1 << 16;
    private static final int MAX_OUTPUT_LINE_LENGTH = 300;
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);
    private static final String JVM_OPTIONS_VARIABLE = "SPOTLINE_JVM_OPTIONS";

    /** The statuses after SIGHUP, SIGINT, SIGKILL and SIGTERM, which come from outside. */
    private static final Set<Integer> KILLED_STATUSES = Set.of(129, 130, 137, 143);

    private final Path temporaryDirectory;
    private final Process process;
    private final Thread outputReader;
    private byte[] outputTail = new byte[0];

    /** Owns {@code temporaryDirectory}, which is also the default of {@code workingDirectory}. */
    PlannerProcess(List<String> command, Path temporaryDirectory, @Nullable Path workingDirectory)
            throws IOException {
        this.temporaryDirectory = Files.createDirectory(temporaryDirectory);
        ProcessBuilder builder =
                new ProcessBuilder(command)
                        .directory(
                                Objects.requireNonNullElse(workingDirectory, temporaryDirectory)
                                        .toFile());
        Map<String, String> environment = builder.environment();
        environment.put("TMPDIR", temporaryDirectory.toString());
        environment.put(Supervisor.PLANNER_VARIABLE, "1");
        // System properties can configure the store. The other options are for the worker's JVM.
        environment.computeIfPresent(
                JVM_OPTIONS_VARIABLE,
                (_, options) ->
                        Arrays.stream(options.split("\\s+"))
                                .filter(option -> option.startsWith("-D"))
                                .collect(Collectors.joining(" ")));
        try {
            process = builder.start();
        } catch (IOException e) {
            DataDirectory.deleteTree(temporaryDirectory);
            throw e;
        }
        outputReader = Thread.ofPlatform().daemon().name("planner-output").start(this::readOutput);
    }

    /** After a reply of another kind than a refusal, the process must be closed. */
    PlanningReply planOrder(PlanningOrder order) throws InterruptedException {
        synchronized (this) {
            outputTail = new byte[0];
        }
        FutureTask<@Nullable PlanningReply> exchange =
                new FutureTask<>(() -> exchangeMessages(order));
        Thread.ofPlatform().daemon().name("planner-exchange").start(exchange);
        try {
            PlanningReply reply = exchange.get(order.getTimeoutMillis(), TimeUnit.MILLISECONDS);
            return reply == null ? describeExit(order) : reply;
        } catch (ExecutionException _) {
            return describeExit(order);
        } catch (TimeoutException _) {
            return createError(
                    Kind.KIND_TIMEOUT,
                    "planning exceeded planning_timeout_seconds="
                            + order.getTimeoutMillis() / 1e3
                            + formatOutput());
        }
    }

    private @Nullable PlanningReply exchangeMessages(PlanningOrder order) throws IOException {
        OutputStream input = process.getOutputStream();
        order.writeDelimitedTo(input);
        input.flush();
        return PlanningReply.parseDelimitedFrom(process.getInputStream());
    }

    private PlanningReply describeExit(PlanningOrder order) throws InterruptedException {
        if (!process.waitFor(EXIT_TIMEOUT)) {
            return createError(
                    Kind.KIND_PLANNER_LOST, "the planner sent no valid reply" + formatOutput());
        }
        outputReader.join(EXIT_TIMEOUT);
        int status = process.exitValue();
        // Only a jar has code that can exit.
        return createError(
                order.hasSql() || KILLED_STATUSES.contains(status)
                        ? Kind.KIND_PLANNER_LOST
                        : Kind.KIND_REFUSED,
                "the process that %s exited with status %d%s"
                        .formatted(
                                order.hasSql()
                                        ? "planned the query"
                                        : "defined " + order.getClassName(),
                                status,
                                formatOutput()));
    }

    static PlanningReply createError(Kind kind, String message) {
        return PlanningReply.newBuilder()
                .setError(PlanningError.newBuilder().setKind(kind).setMessage(message))
                .build();
    }

    private void readOutput() {
        byte[] buffer = new byte[MAX_OUTPUT_BYTES];
        try (InputStream output = process.getErrorStream()) {
            for (int count; (count = output.read(buffer)) >= 0; ) {
                appendOutput(Arrays.copyOf(buffer, count));
            }
        } catch (IOException _) {
            // The process has been closed.
        }
    }

    private synchronized void appendOutput(byte[] bytes) {
        byte[] all = Bytes.concat(outputTail, bytes);
        outputTail =
                Arrays.copyOfRange(all, Math.max(0, all.length - MAX_OUTPUT_BYTES), all.length);
    }

    private synchronized String formatOutput() {
        // A truncated first line could begin inside a secret.
        List<String> lines =
                Secrets.redactText(new String(outputTail, UTF_8))
                        .lines()
                        .skip(outputTail.length == MAX_OUTPUT_BYTES ? 1 : 0)
                        .toList();
        return lines.isEmpty()
                ? ""
                : lines.stream()
                        .skip(Math.max(0, lines.size() - MAX_OUTPUT_LINE_COUNT))
                        .map(line -> Ascii.truncate(line, MAX_OUTPUT_LINE_LENGTH, "..."))
                        .collect(Collectors.joining("\n", "; its last output:\n", ""));
    }

    boolean isAlive() {
        return process.isAlive();
    }

    @Override
    public void close() {
        List<ProcessHandle> descendants = process.descendants().toList();
        // Unlike Process.destroyForcibly, this does not wait for a blocked write of an order.
        process.toHandle().destroyForcibly();
        descendants.forEach(ProcessHandle::destroyForcibly);
        var _ = process.onExit().thenRun(() -> DataDirectory.deleteTree(temporaryDirectory));
    }
}
