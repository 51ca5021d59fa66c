package io.spotline.cli.cluster;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.protocol.message.ClusterStatus;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;

/** Polls the leader of a starting local cluster until all processes have joined. */
final class StartupProbe {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration START_POLL_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private StartupProbe() {}

    static void awaitStart(LocalCluster cluster, int workerCount)
            throws IOException, InterruptedException {
        Instant deadline = Instant.now().plus(START_TIMEOUT);
        String state = "";
        try (ApiClient client = cluster.createClient(START_POLL_TIMEOUT)) {
            while (Instant.now().isBefore(deadline)) {
                cluster.getProcesses().checkAllRunning();
                try {
                    ClusterStatus status = client.getClusterStatus();
                    int memberCount = LocalCluster.listVoterIds(status).size();
                    if (status.getWorkersCount() >= workerCount
                            && memberCount == cluster.getCoordinatorAddresses().size()
                            && status.getStoreReachable()) {
                        // A new leader reports the store as reachable until a request has failed.
                        var _ = client.listJobs();
                        return;
                    }
                    state =
                            "%d of %d workers and %d coordinators have joined; store reachable: %s"
                                    .formatted(
                                            status.getWorkersCount(),
                                            workerCount,
                                            memberCount,
                                            status.getStoreReachable());
                } catch (CommandException e) {
                    state = String.valueOf(e.getMessage());
                }
                Thread.sleep(POLL_INTERVAL);
            }
        }
        throw new CommandException(
                ExitCode.UNAVAILABLE,
                "the cluster did not start in %d s: %s"
                        .formatted(START_TIMEOUT.toSeconds(), state));
    }
}
