package io.spotline.worker.process;

import io.spotline.execution.pipe.CommandSession;
import io.spotline.execution.process.ChildProcess;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.function.Predicate;

/** What the threads and child processes of a job do. The methods block. */
public final class JobActivity {
    private JobActivity() {}

    /**
     * Returns the CPU time of the live threads and processes that may be working for {@code job}.
     *
     * @param isForeignDirectory tests whether a working directory belongs to another job's command
     */
    public static Duration measureCpuTime(JobIdentity job, Predicate<Path> isForeignDirectory) {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        // Pool threads run the parallel streams and the virtual threads of all jobs.
        long threadNanos =
                Thread.getAllStackTraces().keySet().stream()
                        .filter(
                                thread ->
                                        thread instanceof ForkJoinWorkerThread
                                                || job.ownsThread(thread))
                        .mapToLong(
                                thread -> Math.max(0, threads.getThreadCpuTime(thread.threadId())))
                        .sum();
        return ChildProcesses.listProcesses().stream()
                .filter(
                        process ->
                                ChildProcesses.findWorkingDirectory(process)
                                        .filter(isForeignDirectory)
                                        .isEmpty())
                .map(ChildProcesses::measureCpuTime)
                .reduce(Duration.ofNanos(threadNanos), Duration::plus);
    }

    /** Returns the command lines of the processes that work below {@code directory}. */
    public static List<String> listCommands(Path directory) {
        return ChildProcesses.listProcesses().stream()
                .filter(
                        process ->
                                ChildProcesses.findWorkingDirectory(process)
                                        .filter(path -> path.startsWith(directory))
                                        .isPresent())
                .flatMap(process -> process.info().commandLine().stream())
                // These are the engine's own processes beside a command.
                .filter(commandLine -> !commandLine.endsWith(CommandSession.WATCHDOG_NAME))
                .filter(commandLine -> !commandLine.contains(ChildProcess.LAUNCHER_NAME))
                .filter(commandLine -> !commandLine.strip().endsWith("/cat"))
                .toList();
    }
}
