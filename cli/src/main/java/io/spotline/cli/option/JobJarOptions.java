package io.spotline.cli.option;

import io.spotline.cli.client.JobSubmission;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The job that {@code submit} and {@code run} execute. */
public final class JobJarOptions {
    @Parameters(index = "0", paramLabel = "JAR", description = "The jar with the job's classes.")
    private Path jar = Path.of("");

    @Parameters(index = "1", paramLabel = "CLASS", description = "The class that implements Job.")
    private String className = "";

    @Option(
            names = "--output",
            paramLabel = "URI",
            required = true,
            description = "A directory or s3://bucket/prefix that holds no output yet.")
    private String output = "";

    @Mixin private SubmissionOptions submissionOptions = new SubmissionOptions();

    /** Plans the job, whose definition loads its files from {@code store}. */
    public JobSubmission planJob(ObjectStore store) throws IOException {
        return submissionOptions.planJob(jar, className, output, store);
    }
}
