package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "jobs", description = "Lists the cluster's jobs.")
final class JobsCommand implements Callable<Integer> {
    @Mixin private OutputOptions output = new OutputOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            JobList jobs = client.listJobs();
            Table table =
                    new Table()
                            .addRow(
                                    "JOB",
                                    "NAME",
                                    "STATE",
                                    "SUBMITTED",
                                    "WALL",
                                    "COMPUTE",
                                    "OUTPUT");
            for (JobReport job : jobs.getJobsList()) {
                table.addRow(
                        job.getJobId(),
                        job.getName(),
                        JobFormats.formatOutcome(job),
                        Formats.formatTime(job.getSubmittedEpochSeconds()),
                        Formats.formatSeconds(job.getWallSeconds()),
                        Formats.formatSeconds(job.getComputeSeconds()),
                        job.getOutputUri());
            }
            output.printResult(jobs, table.formatTable());
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
