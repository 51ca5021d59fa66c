package io.spotline.cli.command;

import io.spotline.cli.CommandException;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.option.ClusterDirectoryOption;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * The process that {@code cluster up --autoscale} starts. The leader stops workers; it never does.
 */
@Command(
        name = "autoscale",
        hidden = true,
        description = "Starts local workers until as many run as the leader can use.")
final class ClusterAutoscaleCommand implements Callable<Integer> {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterAutoscaleCommand.class);
    private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

    @Mixin private ClusterDirectoryOption clusterOption = new ClusterDirectoryOption();

    @Override
    public Integer call() throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.attachCluster(clusterOption.getDirectory());
        try (ApiClient client = cluster.createClient(Duration.ofMinutes(1))) {
            while (true) {
                try {
                    startWorkers(cluster, client.getClusterStatus().getUsableWorkerCount());
                } catch (CommandException e) {
                    LOGGER.warn("Cannot read usable_worker_count: {}", e.getMessage());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
    }

    private static void startWorkers(LocalCluster cluster, int usableWorkerCount)
            throws IOException {
        int slotCount = cluster.getWorkerSlotCount();
        List<Integer> vacantSlots = new ArrayList<>();
        for (int slot = 0; slot < slotCount; slot++) {
            if (cluster.getProcesses().findProcess(LocalCluster.getWorkerName(slot)).isEmpty()) {
                vacantSlots.add(slot);
            }
        }
        int missingCount = usableWorkerCount - (slotCount - vacantSlots.size());
        for (int slot : vacantSlots.subList(0, Math.clamp(missingCount, 0, vacantSlots.size()))) {
            LOGGER.info("Starting a worker in slot {}", slot);
            cluster.startWorker(slot);
        }
    }
}
