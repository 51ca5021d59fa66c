package io.spotline.api;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * An external program for {@link Dataset#pipe} and {@link KeyedDataset#pipeByKey}. It must be
 * installed on every worker, or be a side file or part of an environment, and its output must
 * depend only on its input, except {@link #withNondeterministicOutput}.
 *
 * @param arguments the program and its arguments, which no shell interprets
 * @param sideFileGlobs files that the program finds, read-only, in its working directory
 * @param batchBytes a process of {@code pipe} gets records until it has at least this many bytes
 * @param coreCount the number of a worker's slots that a task with this command occupies
 * @param memoryBytes the memory that a worker reserves for each process
 * @param timeout the longest running time of one process, or zero for no limit
 * @param sideDirectories trees of files that the program finds in its working directory
 * @param isTraced whether the files that the program reads are recorded, for reuse of its results
 * @param isDeterministic whether the output depends only on the input
 * @param environmentUri see {@link #withEnvironment}; empty for the worker's own programs
 */
public record Command(
        List<String> arguments,
        List<String> sideFileGlobs,
        long batchBytes,
        int coreCount,
        long memoryBytes,
        Duration timeout,
        List<SideDirectory> sideDirectories,
        boolean isTraced,
        boolean isDeterministic,
        String environmentUri) {
    public static final long DEFAULT_BATCH_BYTES = 256 << 20;

    /** The files below {@code uri}, which a program finds in the subdirectory {@code name}. */
    public record SideDirectory(String uri, String name) {
        public SideDirectory {
            if (uri.isBlank() || name.matches("\\.{0,2}") || name.contains("/")) {
                throw new IllegalArgumentException(
                        "the side directory with uri=\"%s\" and name=\"%s\" needs a URI, and a name other than . or .. without a slash"
                                .formatted(uri, name));
            }
        }
    }

    public Command {
        arguments = List.copyOf(arguments);
        sideFileGlobs = List.copyOf(sideFileGlobs);
        sideDirectories = List.copyOf(sideDirectories);
        if (arguments.isEmpty() || arguments.getFirst().isEmpty()) {
            throw new IllegalArgumentException("arguments=" + arguments + " lacks a program");
        }
        if (sideFileGlobs.stream().anyMatch(String::isBlank)) {
            throw new IllegalArgumentException(
                    "sideFileGlobs=" + sideFileGlobs + " has an empty glob");
        }
        if (batchBytes < 1) {
            throw new IllegalArgumentException("batchBytes=" + batchBytes + " must be positive");
        }
        if (coreCount < 1) {
            throw new IllegalArgumentException("coreCount=" + coreCount + " must be positive");
        }
        if (memoryBytes < 0) {
            throw new IllegalArgumentException(
                    "memoryBytes=" + memoryBytes + " is negative; write 12 GiB as 12L << 30");
        }
        if (timeout.isNegative()) {
            throw new IllegalArgumentException("timeout=" + timeout + " is negative");
        }
    }

    /** A command with the defaults of {@link #create} for the other components. */
    public Command(
            List<String> arguments,
            List<String> sideFileGlobs,
            long batchBytes,
            int coreCount,
            long memoryBytes,
            Duration timeout) {
        this(
                arguments,
                sideFileGlobs,
                batchBytes,
                coreCount,
                memoryBytes,
                timeout,
                List.of(),
                /* isTraced= */ true,
                /* isDeterministic= */ true,
                "");
    }

    /** A command with one core, no reserved memory and no timeout. */
    public Command(List<String> arguments, List<String> sideFileGlobs, long batchBytes) {
        this(arguments, sideFileGlobs, batchBytes, 1, 0, Duration.ZERO);
    }

    public static Command create(String... arguments) {
        return new Command(List.of(arguments), List.of(), DEFAULT_BATCH_BYTES);
    }

    /** Adds the files that match {@code glob}, under their names and without decompression. */
    public Command withSideFiles(String glob) {
        return createCopy(copy -> copy.sideFileGlobs.add(glob));
    }

    /** Adds a directory with all files below it, under the last name of {@code uri}. */
    public Command withSideDirectory(String uri) {
        String path = uri.replaceFirst("/+$", "");
        return withSideDirectory(uri, path.substring(path.lastIndexOf('/') + 1));
    }

    /** Like {@link #withSideDirectory(String)}, under another {@code name}. */
    public Command withSideDirectory(String uri, String name) {
        return createCopy(copy -> copy.sideDirectories.add(new SideDirectory(uri, name)));
    }

    /**
     * Runs the program in the output of {@code conda-pack}, or in the tar archive of an OCI image.
     * The archive is pinned and distributed like a side file. Workers need {@code bwrap} and {@code
     * tar}.
     */
    public Command withEnvironment(String uri) {
        if (uri.isBlank()) {
            throw new IllegalArgumentException("the environment's uri is empty");
        }
        return createCopy(copy -> copy.environmentUri = uri);
    }

    public Command withBatchBytes(long batchBytes) {
        return createCopy(copy -> copy.batchBytes = batchBytes);
    }

    /** States how many cores a process uses. Its arguments must set its thread count to match. */
    public Command withCores(int coreCount) {
        return createCopy(copy -> copy.coreCount = coreCount);
    }

    /**
     * States the peak memory of a process. A worker runs only as many as fit in its {@code
     * --command-memory}. Actual use is reported, and not limited. If a process is killed for
     * memory, the engine raises the reservation.
     */
    public Command withMemoryBytes(long memoryBytes) {
        return createCopy(copy -> copy.memoryBytes = memoryBytes);
    }

    /**
     * Kills a process that runs for longer, which counts as a failure of its task. Time in which
     * the task prepares further input does not count. Until then, a silent process is not taken to
     * hang.
     */
    public Command withTimeout(Duration timeout) {
        return createCopy(copy -> copy.timeout = timeout);
    }

    /**
     * For a program whose output differs between runs, for example by a date. Its results are saved
     * in the store before anything reads them, and are then never computed again. If the store
     * loses one that is needed, the job fails.
     */
    public Command withNondeterministicOutput() {
        return createCopy(copy -> copy.isDeterministic = false);
    }

    /**
     * For a program that uses ptrace, setuid or io_uring. No later job reuses its results. Its
     * signals are still observed until it uses ptrace or setuid, which slows its system calls.
     */
    public Command withoutTracing() {
        return createCopy(copy -> copy.isTraced = false);
    }

    private Command createCopy(Consumer<Builder> change) {
        Builder builder = new Builder();
        change.accept(builder);
        return builder.buildCommand();
    }

    /** Starts with the components of the enclosing command. */
    private final class Builder {
        final List<String> sideFileGlobs = new ArrayList<>(sideFileGlobs());
        final List<SideDirectory> sideDirectories = new ArrayList<>(sideDirectories());
        long batchBytes = batchBytes();
        int coreCount = coreCount();
        long memoryBytes = memoryBytes();
        Duration timeout = timeout();
        boolean isTraced = isTraced();
        boolean isDeterministic = isDeterministic();
        String environmentUri = environmentUri();

        Command buildCommand() {
            return new Command(
                    arguments,
                    sideFileGlobs,
                    batchBytes,
                    coreCount,
                    memoryBytes,
                    timeout,
                    sideDirectories,
                    isTraced,
                    isDeterministic,
                    environmentUri);
        }
    }
}
