package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.ResumeFormats;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.cli.option.SubmissionOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.cli.sql.ClusterQuery;
import io.spotline.cli.sql.QueryJob;
import io.spotline.cli.sql.ResultFormat;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "sql",
        description = "Runs a SQL script on the cluster, or without one on a temporary cluster.")
final class SqlCommand implements Callable<Integer> {
    @Parameters(arity = "0..1", paramLabel = "FILE", description = "The script.")
    private @Nullable Path scriptFile;

    @Option(
            names = {"-c", "--command"},
            paramLabel = "TEXT",
            description = "The script, instead of FILE.")
    private @Nullable String scriptText;

    @Option(
            names = "--output",
            paramLabel = "URI",
            description = "For COPY: a directory or s3://bucket/prefix that holds no output yet.")
    private @Nullable String output;

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "How to print a SELECT: table, csv or json. Default: table.")
    private String formatName = "table";

    @Option(names = "--explain", description = "Prints the plan, and runs nothing.")
    private boolean explains;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "For COPY: submitting again with the same key returns the same job.")
    private String idempotencyKey = "";

    @Option(names = "--no-wait", description = "For COPY: prints the job's id and returns.")
    private boolean returnsAtOnce;

    @Mixin private OutputOptions reportOptions = new OutputOptions();
    @Mixin private SubmissionOptions submissionOptions = new SubmissionOptions();
    @Mixin private WaitOptions waitOptions = new WaitOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();
    @Mixin private TemporaryRun temporaryRun = new TemporaryRun();
    @Spec private @Nullable CommandSpec spec;

    @Override
    public Integer call() throws IOException, InterruptedException {
        ResultFormat format = ResultFormat.parseName(formatName);
        boolean isTemporary = hasOptionOf("temporaryRun") || !connection.hasCluster();
        if (isTemporary && hasOptionOf("connection") && connection.hasCluster()) {
            throw new IllegalArgumentException(
                    "the options of a temporary cluster, such as --workers, exclude those of a running one");
        }
        // Connecting takes as long as compiling, and a small query no longer than either.
        Future<ClusterQuery.Connection> pendingConnection =
                isTemporary || explains
                        ? null
                        : ClusterQuery.startConnecting(connection::createClient);
        try (ObjectStore store =
                        isTemporary ? ObjectStores.createDefault() : connection.createStore();
                QueryJob job =
                        new QueryJob(readScript(), submissionOptions.parseArguments(), store)) {
            if (explains) {
                System.out.print(job.explainPlans());
                return ExitCode.SUCCESS.getNumber();
            } else if (job.hasResult() != (output == null)) {
                throw new IllegalArgumentException(
                        output == null
                                ? "COPY requires --output"
                                : "--output requires COPY (SELECT ...) TO 'name'");
            }
            checkSubmitOptions(job, isTemporary);
            TemporaryRun.ResultPrinter printer =
                    report -> {
                        if (!job.hasResult()) {
                            reportOptions.printResult(report, JobFormats.formatSummary(report));
                        } else if (report.getState().equals(JobStates.COMPLETED)) {
                            job.printResult(report.getOutputUri(), format);
                        }
                    };
            return pendingConnection == null
                    ? temporaryRun.runJob(
                            planJob(job, job.getDirectory().resolve("output").toString(), store),
                            waitOptions,
                            printer)
                    : runOnCluster(
                            ClusterQuery.awaitConnection(pendingConnection), job, store, printer);
        }
    }

    private void checkSubmitOptions(QueryJob job, boolean isTemporary) {
        if ((returnsAtOnce || !idempotencyKey.isEmpty()) && (job.hasResult() || isTemporary)) {
            throw new IllegalArgumentException(
                    "--no-wait and --idempotency-key require COPY and a running cluster");
        } else if (reportOptions.isJson() && job.hasResult()) {
            throw new IllegalArgumentException(
                    "--json prints the report of COPY; for the rows of a SELECT, use --format json");
        }
    }

    private boolean hasOptionOf(String mixinName) {
        CommandSpec command = Objects.requireNonNull(spec);
        return Objects.requireNonNull(command.mixins().get(mixinName)).options().stream()
                .anyMatch(command.commandLine().getParseResult()::hasMatchedOption);
    }

    private String readScript() throws IOException {
        if ((scriptFile == null) == (scriptText == null)) {
            throw new IllegalArgumentException("give either FILE or -c TEXT");
        }
        try {
            return scriptFile == null
                    ? Objects.requireNonNull(scriptText)
                    : Files.readString(scriptFile);
        } catch (CharacterCodingException exception) {
            throw new IllegalArgumentException(scriptFile + " is not UTF-8 text", exception);
        }
    }

    private JobSubmission planJob(QueryJob job, String resultUri, ObjectStore store)
            throws IOException {
        return submissionOptions.planJob(
                job.getJar(),
                job.getClassName(),
                Objects.requireNonNullElse(output, resultUri),
                store);
    }

    private int runOnCluster(
            ClusterQuery.Connection cluster,
            QueryJob job,
            ObjectStore store,
            TemporaryRun.ResultPrinter printer)
            throws IOException, InterruptedException {
        try (ApiClient client = cluster.client()) {
            if (job.hasResult()) {
                try (ClusterQuery query = new ClusterQuery(cluster, store)) {
                    JobReport report = query.submitJob(planJob(job, query.getResultUri(), store));
                    return awaitJob(client, report, query::recordReport, printer);
                }
            }
            JobSubmission submission = planJob(job, "", store);
            if (!idempotencyKey.isEmpty()) {
                submission = submission.withIdempotencyKey(idempotencyKey);
            }
            JobReport report = submission.submitJob(client);
            if (returnsAtOnce) {
                reportOptions.printResult(report, report.getJobId() + "\n");
                return ExitCode.SUCCESS.getNumber();
            }
            return awaitJob(client, report, _ -> {}, printer);
        }
    }

    private int awaitJob(
            ApiClient client,
            JobReport submitted,
            ApiClient.ReportListener listener,
            TemporaryRun.ResultPrinter printer)
            throws IOException, InterruptedException {
        System.err.print(ResumeFormats.formatReuse(submitted));
        JobReport report = waitOptions.awaitJob(client, submitted.getJobId(), listener);
        printer.printResult(report);
        return WaitOptions.getExitCode(report).getNumber();
    }
}
