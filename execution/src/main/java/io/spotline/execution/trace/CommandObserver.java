package io.spotline.execution.trace;

import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyDigester;
import io.spotline.execution.process.ProcessTracer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the dependencies of the processes that share one working directory. Thread-safe. */
public final class CommandObserver {
    private final AccessRecorder recorder;
    private final boolean hasSandbox;

    /**
     * @param pinnedDirectories the working directory, and others whose content the plan identifies
     * @param hasSandbox whether the first program only mounts the pinned directories, and then
     *     executes the command. All other paths must be the same inside and outside.
     */
    public CommandObserver(
            DependencyDigester digester, List<Path> pinnedDirectories, boolean hasSandbox)
            throws IOException {
        List<Path> realPaths = new ArrayList<>();
        for (Path directory : pinnedDirectories) {
            realPaths.add(resolveLinks(directory));
        }
        Path temporaryDirectory =
                Path.of(digester.getVariables().getOrDefault(PathScope.TEMPORARY_VARIABLE, "/tmp"));
        recorder =
                new AccessRecorder(
                        digester,
                        new PathScope(realPaths, resolveLinks(temporaryDirectory)),
                        hasSandbox);
        this.hasSandbox = hasSandbox;
    }

    private static Path resolveLinks(Path directory) throws IOException {
        return Files.exists(directory) ? directory.toRealPath() : directory;
    }

    /** Returns the tracer of one process. */
    public ProcessTracer createTracer(@Nullable TraceListeners listeners) {
        return new Tracer(recorder, hasSandbox, listeners, Tracer.IS_X86_64);
    }

    /** Returns a tracer that observes only signals, and detaches where it would obstruct. */
    public static ProcessTracer createSignalTracer(@Nullable TraceListeners listeners) {
        return new Tracer(null, /* hasSandbox= */ false, listeners, Tracer.IS_X86_64);
    }

    /** Records that this JVM reads {@code file} on the command's behalf. */
    public void recordRead(Path file) throws IOException {
        synchronized (recorder) {
            int pid = (int) ProcessHandle.current().pid();
            recorder.beginStop(pid);
            recorder.recordRead(pid, file.toAbsolutePath());
        }
    }

    /** Call after a process has succeeded. Reads the files that it has read. */
    public Dependencies collectDependencies() {
        return recorder.collectDependencies();
    }

    /**
     * Returns a space and a sentence for a failure message if tracing can have caused it, or "".
     */
    public String describeObstruction() {
        String action = recorder.getObstruction();
        return action.isEmpty()
                ? ""
                : " It has %s, which needs Command.withoutTracing().".formatted(action);
    }
}
