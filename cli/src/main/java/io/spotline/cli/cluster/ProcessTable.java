package io.spotline.cli.cluster;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Named processes, recorded in {@code pids/<name>} and logged to {@code logs/<name>.log}. Calls for
 * different names may be concurrent.
 */
public final class ProcessTable {
    /** Runs its arguments only after a line arrives, so no process runs before it is recorded. */
    private static final String START_GATE = "read -r _ && exec \"$@\" </dev/null";

    private static final Duration POLL_INTERVAL = Duration.ofMillis(5);
    private static final int LOG_TAIL_LINE_COUNT = 5;

    // Indexes among the fields of /proc/<pid>/stat that follow the command name.
    private static final int STATE_INDEX = 0;
    private static final int THREAD_COUNT_INDEX = 17;
    private static final int START_TICKS_INDEX = 19;

    private final Path directory;
    private final Path pidDirectory;
    private final Path logDirectory;
    private final @Nullable Reaper reaper;

    ProcessTable(Path directory, @Nullable Reaper reaper) throws IOException {
        this.directory = directory;
        pidDirectory = Files.createDirectories(directory.resolve("pids"));
        logDirectory = Files.createDirectories(directory.resolve("logs"));
        this.reaper = reaper;
    }

    /**
     * Starts {@code command} in a new session, with the cluster's directory as its working
     * directory.
     *
     * @param environment additions to this process's environment; an empty value unsets a variable
     */
    public void startProcess(String name, List<String> command, Map<String, String> environment)
            throws IOException {
        List<String> gatedCommand =
                new ArrayList<>(List.of("setsid", "sh", "-c", START_GATE, name));
        gatedCommand.addAll(command);
        ProcessBuilder builder =
                new ProcessBuilder(gatedCommand)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(Redirect.appendTo(getLogFile(name).toFile()));
        builder.environment()
                .put(LogRotation.FILE_VARIABLE, getLogFile(name).toAbsolutePath().toString());
        builder.environment().putAll(environment);
        builder.environment().keySet().removeIf(key -> "".equals(environment.get(key)));
        Process process = builder.start();
        try (OutputStream gate = process.getOutputStream()) {
            if (reaper != null) {
                reaper.addProcess(process.pid());
                var _ = process.onExit().thenRun(() -> unregisterProcess(process.pid()));
            }
            Path pidFile = pidDirectory.resolve("." + name);
            Files.writeString(pidFile, readIdentity(process.pid()).orElse("0 0"));
            Files.move(pidFile, pidDirectory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
            gate.write('\n');
        }
    }

    /** Returns the process called {@code name} if it is running. */
    public Optional<ProcessHandle> findProcess(String name) throws IOException {
        Path pidFile = pidDirectory.resolve(name);
        if (!Files.exists(pidFile)) {
            return Optional.empty();
        }
        String identity = Files.readString(pidFile);
        // A power loss can leave the file empty.
        if (!identity.matches("\\d+ \\d+")) {
            return Optional.empty();
        }
        long pid = Long.parseLong(identity.substring(0, identity.indexOf(' ')));
        return readIdentity(pid)
                .filter(identity::equals)
                .filter(_ -> !runsInOtherDirectory(pid))
                .flatMap(_ -> ProcessHandle.of(pid));
    }

    /** A copy of a running cluster's directory has the pid files of the original. */
    private boolean runsInOtherDirectory(long pid) {
        try {
            Path workingDirectory = Path.of("/proc/" + pid + "/cwd").toRealPath();
            // A starting JVM briefly changes to the directory of its performance data.
            return LocalCluster.isClusterDirectory(workingDirectory)
                    && !Files.isSameFile(workingDirectory, directory);
        } catch (IOException _) {
            // An exiting process loses its working directory before it has released its ports.
            return false;
        }
    }

    /** Returns the sorted names of the processes that were started, running or not. */
    public List<String> listNames() throws IOException {
        try (Stream<Path> files = Files.list(pidDirectory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> !name.startsWith("."))
                    .sorted()
                    .toList();
        }
    }

    public List<String> listRunningNames() throws IOException {
        List<String> runningNames = new ArrayList<>();
        for (String name : listNames()) {
            findProcess(name).ifPresent(_ -> runningNames.add(name));
        }
        return runningNames;
    }

    /** Blocks until no recorded process runs. */
    public void awaitAllExits() throws IOException {
        for (String name : listNames()) {
            findProcess(name).ifPresent(process -> process.onExit().join());
        }
    }

    /** Sends SIGTERM. */
    public void terminateProcess(String name) throws IOException {
        findProcess(name).ifPresent(ProcessHandle::destroy);
    }

    /** Sends SIGKILL to the processes and then to their children, and waits for their exit. */
    public void killProcesses(List<String> names) throws IOException, InterruptedException {
        List<ProcessHandle> processes = new ArrayList<>();
        for (String name : names) {
            findProcess(name).ifPresent(processes::add);
        }
        // A worker's JVM can hold its port and its files for longer than its supervisor lives.
        List<Long> childPids = processes.stream().flatMap(ProcessTable::listChildPids).toList();
        processes.forEach(ProcessHandle::destroyForcibly);
        signalGroups("KILL", processes);
        for (String name : names) {
            while (findProcess(name).isPresent()) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
        for (long pid : childPids) {
            while (readIdentity(pid).isPresent()) {
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    /** Lists the main thread's children. {@link ProcessHandle#children} reads every process. */
    private static Stream<Long> listChildPids(ProcessHandle process) {
        Path file = Path.of("/proc/" + process.pid() + "/task/" + process.pid() + "/children");
        try {
            return Stream.of(Files.readString(file).split(" ", -1))
                    .filter(pid -> !pid.isBlank())
                    .map(Long::valueOf);
        } catch (IOException _) {
            return Stream.empty();
        }
    }

    /** Sends SIGSTOP to the process and its children. */
    public void pauseProcess(String name) throws IOException, InterruptedException {
        signalGroups("STOP", findProcess(name).stream().toList());
    }

    /** Sends SIGCONT to the process and its children. */
    public void resumeProcess(String name) throws IOException, InterruptedException {
        signalGroups("CONT", findProcess(name).stream().toList());
    }

    /** Throws with the end of its log if any recorded process has exited. */
    void checkAllRunning() throws IOException {
        for (String name : listNames()) {
            if (findProcess(name).isEmpty()) {
                List<String> lines =
                        new String(Files.readAllBytes(getLogFile(name)), StandardCharsets.UTF_8)
                                .lines()
                                .toList();
                int firstIndex = Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT);
                throw new IOException(
                        "%s exited during the start; its log ends with:%n%s"
                                .formatted(
                                        name,
                                        String.join(
                                                "\n", lines.subList(firstIndex, lines.size()))));
            }
        }
    }

    /** Forgets the processes that have exited. */
    void removeExitedProcesses() throws IOException {
        for (String name : listNames()) {
            if (findProcess(name).isEmpty()) {
                Files.delete(pidDirectory.resolve(name));
            }
        }
    }

    public Path getLogDirectory() {
        return logDirectory;
    }

    private Path getLogFile(String name) {
        return logDirectory.resolve(name + ".log");
    }

    private void unregisterProcess(long pid) {
        try {
            if (reaper != null) {
                reaper.removeProcess(pid);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void signalGroups(String signalName, List<ProcessHandle> leaders)
            throws IOException, InterruptedException {
        if (leaders.isEmpty()) {
            return;
        }
        // A process that has just started may not lead its group yet, so it is also named itself.
        List<String> command =
                new ArrayList<>(List.of("bash", "-c", "kill -s \"$0\" -- \"$@\"", signalName));
        for (ProcessHandle leader : leaders) {
            command.add("-" + leader.pid());
            if (leader.isAlive()) {
                command.add(Long.toString(leader.pid()));
            }
        }
        new ProcessBuilder(command).redirectError(Redirect.DISCARD).start().waitFor();
    }

    /**
     * Returns the pid and start time of a running process, which differ from those of any process
     * that reuses the pid. {@link ProcessHandle} does not suffice: it reports an unreaped process
     * as alive, and its start times change with the system clock.
     */
    private static Optional<String> readIdentity(long pid) {
        String status;
        try {
            status =
                    Files.readString(
                            Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
        } catch (IOException _) {
            return Optional.empty();
        }
        String[] fields = status.substring(status.lastIndexOf(')') + 2).split(" ", -1);
        boolean hasExited =
                "ZX".contains(fields[STATE_INDEX])
                        && Integer.parseInt(fields[THREAD_COUNT_INDEX]) <= 1;
        return hasExited ? Optional.empty() : Optional.of(pid + " " + fields[START_TICKS_INDEX]);
    }
}
