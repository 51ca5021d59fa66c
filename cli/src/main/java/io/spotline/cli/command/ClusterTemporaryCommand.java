package io.spotline.cli.command;

import com.google.gson.JsonObject;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.Converters;
import io.spotline.cli.option.TemporaryClusterOptions;
import io.spotline.cli.option.WorkerOptions;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "temporary",
        description =
                "Runs a cluster for another program until the standard input ends, and prints its"
                        + " coordinators and credentials as a line of JSON. By default the workers"
                        + " divide all cores.")
final class ClusterTemporaryCommand implements Callable<Integer> {
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = Converters.PositiveCount.class,
            description = "Default: 1.")
    private int workerCount = 1;

    @Mixin private WorkerOptions workerOptions = new WorkerOptions();
    @Mixin private TemporaryClusterOptions clusterOptions = new TemporaryClusterOptions();

    /** Deletes the unpublished parts of all jobs, which are outside the cluster's directory. */
    private static final class PartCleaner implements LocalCluster.CloseListener {
        private final List<LocalCluster.CloseListener> jobCleaners = new ArrayList<>();

        @Override
        public void prepareStop(LocalCluster cluster) {
            try (ApiClient client = cluster.createClient(RETRY_TIMEOUT)) {
                for (JobReport job : client.listJobs().getJobsList()) {
                    UncommittedParts.deleteOnClose(cluster, job, jobCleaners::add);
                }
                jobCleaners.forEach(cleaner -> cleaner.prepareStop(cluster));
            } catch (IOException e) {
                System.err.println("spotline: unpublished parts may remain: " + e.getMessage());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        }

        @Override
        public void handleStop() {
            jobCleaners.forEach(LocalCluster.CloseListener::handleStop);
        }
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        workerOptions.setDefaultCoreCount(
                Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount));
        ClusterConfig config =
                workerOptions
                        .createConfig(0, workerCount)
                        .setCoordinatorCount(1)
                        .useDirectoryStore();
        try (LocalCluster cluster = clusterOptions.createCluster(config)) {
            cluster.startProcesses(config);
            cluster.addCloseListener(new PartCleaner());
            JsonObject description = new JsonObject();
            description.addProperty("coordinators", cluster.formatCoordinatorAddresses());
            description.addProperty(
                    "credentials", cluster.loadCredentials().getDirectory().toString());
            System.out.println(description);
            System.in.transferTo(OutputStream.nullOutputStream());
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
