package io.spotline.worker.job;

import io.spotline.execution.DefinitionMismatchException;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobStart;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Obtains a job's jar and builds its graph, on the calling thread. Every job gets a new class
 * loader, because static state left by an earlier job could change its results.
 */
final class JobInstaller {
    private final JobStart start;
    private final JarDownload jar;
    private final Path jarFile;

    /** The caller deletes {@code jarFile} after the job. */
    JobInstaller(JobStart start, JarDownload jar, Path jarFile) {
        this.start = start;
        this.jar = jar;
        this.jarFile = jarFile;
    }

    /** See {@link JobLoader#loadSubmittedJob} for {@code jvmWideCallListener}. */
    LoadedJob installJob(Consumer<String> jvmWideCallListener)
            throws TaskFailedException, IOException {
        jar.createFile(jarFile);
        LoadedJob job;
        try {
            job = JobLoader.loadSubmittedJob(jarFile, start, jvmWideCallListener);
        } catch (InvalidJobException e) {
            verifyJar();
            // The job has loaded at its submission, so any other error can be this worker's.
            FailureKind kind =
                    e.getCause() instanceof DefinitionMismatchException
                            ? FailureKind.FAILURE_KIND_FATAL
                            : FailureKind.FAILURE_KIND_TASK;
            throw TaskFailures.createFailure(kind, String.valueOf(e.getMessage()), e);
        }
        try {
            // The class loader detects only the damage that follows its own first read.
            verifyJar();
            return job;
        } catch (IOException e) {
            job.close();
            throw e;
        }
    }

    private void verifyJar() throws IOException {
        if (!jar.hasExpectedHash(jarFile)) {
            throw new IOException(jarFile + " was damaged after its download");
        }
    }
}
