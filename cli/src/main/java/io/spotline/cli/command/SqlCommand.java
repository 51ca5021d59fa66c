package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.ResumeFormats;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.HtmlReportOption;
import io.spotline.cli.option.OutputOptions;
import io.spotline.cli.option.SubmissionOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.cli.sql.ClusterQuery;
import io.spotline.cli.sql.QueryJob;
import io.spotline.cli.sql.ResultFormat;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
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
        if ((returnsAtOnce || !idempotencyKey.isEmpty()) && (output == null || isTemporary)) {
            throw new IllegalArgumentException(
                    "--no-wait and --idempotency-key require COPY, --output and a running cluster");
        } else if (reportOptions.isJson() && output == null) {
            throw new IllegalArgumentException(
                    "--json prints the report of COPY; for the rows of a SELECT, use --format json");
        }
        SubmitRequest.Builder request = submissionOptions.createRequest();
        SqlQuery query =
                SqlQuery.newBuilder()
                        .setText(readScript())
                        .setResultFormat("json")
                        .putAllParameters(request.getArgumentsMap())
                        .build();
        // The jar holds the parameters.
        request.clearArguments().setOutputUri(Objects.requireNonNullElse(output, ""));
        return isTemporary
                ? runOnTemporaryCluster(query, request, format)
                : runOnCluster(query, request, format);
    }

    private boolean hasOptionOf(String mixinName) {
        CommandSpec command = Objects.requireNonNull(spec);
        return Objects.requireNonNull(command.mixins().get(mixinName)).options().stream()
                .filter(option -> !option.longestName().equals(HtmlReportOption.NAME))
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

    /** Plans in this process, so that an invalid script starts no cluster. */
    private int runOnTemporaryCluster(
            SqlQuery query, SubmitRequest.Builder request, ResultFormat format)
            throws IOException, InterruptedException {
        try (ObjectStore store = ObjectStores.createDefault();
                QueryJob job = new QueryJob(query, store, Path.of("").toAbsolutePath())) {
            if (explains) {
                System.out.print(job.explainPlans());
                return ExitCode.SUCCESS.getNumber();
            } else if (job.getResultColumns().isEmpty() == (output == null)) {
                throw new IllegalArgumentException(
                        output == null
                                ? "COPY requires --output"
                                : "--output requires COPY (SELECT ...) TO 'name'");
            } else if (output == null) {
                request.setOutputUri(job.getDirectory().resolve("output").toString());
            }
            return temporaryRun.runJob(
                    JobSubmission.planJob(
                                    job.getJar(),
                                    request.setClassName(job.getClassName()).build(),
                                    store)
                            .editRequest(planned -> job.addListings(planned.getGraphBuilder())),
                    waitOptions,
                    report -> {
                        if (hasRows(report)) {
                            job.printResult(report.getOutputUri(), format);
                        }
                        printSummary(report);
                    });
        }
    }

    private int runOnCluster(SqlQuery query, SubmitRequest.Builder request, ResultFormat format)
            throws IOException, InterruptedException {
        request.setSql(query)
                .setWorkingDirectory(Path.of("").toAbsolutePath().toString())
                .setIdempotencyKey(
                        idempotencyKey.isEmpty() ? UUID.randomUUID().toString() : idempotencyKey);
        try (ApiClient client = connection.createClient();
                ClusterQuery clusterQuery =
                        new ClusterQuery(client, request.build(), waitOptions.getTimeout())) {
            if (explains) {
                System.out.print(clusterQuery.explainPlans());
                return ExitCode.SUCCESS.getNumber();
            }
            HtmlReportOption htmlReport = temporaryRun.getHtmlReport();
            htmlReport.prepareOutput();
            JobReport report = clusterQuery.submitJob();
            if (returnsAtOnce) {
                htmlReport.writeReport(report);
                reportOptions.printResult(report, report.getJobId() + "\n");
                return ExitCode.SUCCESS.getNumber();
            }
            System.err.print(ResumeFormats.formatReuse(report));
            report = waitOptions.awaitJob(client, report.getJobId(), clusterQuery::recordReport);
            htmlReport.writeReport(report);
            if (hasRows(report)) {
                clusterQuery.printResult(report.getJobId(), format);
            }
            printSummary(report);
            return WaitOptions.getExitCode(report).getNumber();
        }
    }

    private boolean hasRows(JobReport report) {
        return output == null && report.getState().equals(JobStates.COMPLETED);
    }

    private void printSummary(JobReport report) throws IOException {
        if (output != null) {
            reportOptions.printResult(report, JobFormats.formatSummary(report));
        }
    }
}
