package io.spotline.cli.command;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.display.JobFormats;
import io.spotline.cli.option.JobJarOptions;
import io.spotline.cli.option.OutputOptions;
import io.spotline.cli.option.WaitOptions;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "run", description = "Runs a job on a temporary cluster on this machine.")
final class RunCommand implements Callable<Integer> {
    @Mixin private JobJarOptions jobOptions = new JobJarOptions();
    @Mixin private TemporaryRun temporaryRun = new TemporaryRun();
    @Mixin private WaitOptions waitOptions = new WaitOptions();
    @Mixin private OutputOptions output = new OutputOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        JobSubmission submission;
        try (ObjectStore store = ObjectStores.createDefault()) {
            submission = jobOptions.planJob(store);
        }
        return temporaryRun.runJob(
                submission,
                waitOptions,
                report -> output.printResult(report, JobFormats.formatSummary(report)));
    }
}
