package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.display.Formats;
import io.spotline.cli.display.Table;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ConnectionOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.protocol.message.RetainedJobList;
import io.spotline.protocol.message.RetainedJobReport;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "list", description = "Lists the jobs that can be resumed.")
final class RetainedListCommand implements Callable<Integer> {
    @Mixin private OutputOptions output = new OutputOptions();
    @Mixin private ConnectionOptions connection = new ConnectionOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (ApiClient client = connection.createClient()) {
            RetainedJobList list = client.listRetainedJobs();
            Table table =
                    new Table()
                            .addRow(
                                    "JOB",
                                    "NAME",
                                    "STATE",
                                    "STAGES",
                                    "COMPUTE",
                                    "IN THE STORE",
                                    "EXPIRES");
            for (RetainedJobReport job : list.getJobsList()) {
                table.addRow(
                        job.getJobId(),
                        job.getName(),
                        job.getState(),
                        job.getCompletedStageCount(),
                        Formats.formatSeconds(job.getComputeSeconds()),
                        Formats.formatBytes(job.getStoredBytes())
                                + (job.getSaving() ? ", saving" : ""),
                        Formats.formatTime(job.getExpiryEpochSeconds()));
            }
            output.printResult(list, table.formatTable());
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
