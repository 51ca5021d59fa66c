package io.spotline.cli.command;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.cluster.LocalProvider;
import io.spotline.cli.driver.FleetDriver;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ClusterDirectoryOption;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The driver that {@code cluster up --autoscale} starts. */
@Command(
        name = "autoscale",
        hidden = true,
        description = "Starts local workers as the leader orders them.")
final class ClusterAutoscaleCommand implements Callable<Integer> {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    @Mixin private ClusterDirectoryOption clusterOption = new ClusterDirectoryOption();

    @Option(names = "--max-on-demand", paramLabel = "N", description = "Default: 0.")
    private int onDemandCount;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.attachCluster(clusterOption.getDirectory());
        try (ApiClient client = cluster.createClient(Duration.ofMinutes(1))) {
            new FleetDriver(
                            new LocalProvider(cluster, cluster.getWorkerSlotCount(), onDemandCount),
                            client)
                    .runDriver(POLL_INTERVAL);
        }
        return ExitCode.SUCCESS.getNumber();
    }
}
