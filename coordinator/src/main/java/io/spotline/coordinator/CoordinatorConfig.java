package io.spotline.coordinator;

import io.spotline.coordinator.tenure.WebhookConfig;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.scheduler.AutoscalingConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The settings of one coordinator. The same settings serve for the first start, a restart and a
 * replacement with an empty {@code dataDirectory}.
 *
 * @param address this coordinator's address; it listens on that host only
 * @param groupAddresses the addresses of all coordinators, including {@code address}
 * @param storeUri {@code s3://bucket/prefix} or a directory that all machines share
 * @param credentialsPath the credentials bundle of the cluster
 * @param minWorkerCount jobs without their own setting stall below this number of workers
 * @param workerTimeout the silence after which a worker counts as lost
 * @param electionTimeout a follower starts an election after one to two times this silence
 */
public record CoordinatorConfig(
        CoordinatorAddress address,
        List<CoordinatorAddress> groupAddresses,
        Path dataDirectory,
        String storeUri,
        Path credentialsPath,
        int minWorkerCount,
        Duration workerTimeout,
        Duration electionTimeout,
        AutoscalingConfig autoscaling,
        Optional<WebhookConfig> webhook) {
    public static final int DEFAULT_MIN_WORKER_COUNT = 1;
    public static final Duration DEFAULT_WORKER_TIMEOUT = Duration.ofSeconds(3);
    public static final Duration DEFAULT_ELECTION_TIMEOUT = Duration.ofMillis(500);

    private static final Duration MIN_TIMEOUT = Duration.ofMillis(100);

    public CoordinatorConfig {
        groupAddresses = List.copyOf(groupAddresses);
        if (!Set.of(1, 3, 5).contains(groupAddresses.size())
                || Set.copyOf(groupAddresses).size() != groupAddresses.size()) {
            throw new IllegalArgumentException(
                    "groupAddresses=" + groupAddresses + " must hold 1, 3 or 5 distinct addresses");
        }
        if (!groupAddresses.contains(address)) {
            throw new IllegalArgumentException(
                    "address=" + address + " must be one of groupAddresses=" + groupAddresses);
        }
        if (minWorkerCount < 1) {
            throw new IllegalArgumentException(
                    "minWorkerCount=" + minWorkerCount + " must be at least 1");
        }
        if (autoscaling.isEnabled() && autoscaling.maxWorkerCount() < minWorkerCount) {
            throw new IllegalArgumentException(
                    "minWorkerCount=%d exceeds maxWorkerCount=%d"
                            .formatted(minWorkerCount, autoscaling.maxWorkerCount()));
        }
        validateTimeout("workerTimeout", workerTimeout);
        validateTimeout("electionTimeout", electionTimeout);
    }

    /** Returns settings with the default worker count and timeouts. */
    public static CoordinatorConfig createDefault(
            CoordinatorAddress address,
            List<CoordinatorAddress> groupAddresses,
            Path dataDirectory,
            String storeUri,
            Path credentialsPath) {
        return new CoordinatorConfig(
                address,
                groupAddresses,
                dataDirectory,
                storeUri,
                credentialsPath,
                DEFAULT_MIN_WORKER_COUNT,
                DEFAULT_WORKER_TIMEOUT,
                DEFAULT_ELECTION_TIMEOUT,
                AutoscalingConfig.OFF,
                Optional.empty());
    }

    private static void validateTimeout(String name, Duration timeout) {
        if (timeout.compareTo(MIN_TIMEOUT) < 0) {
            throw new IllegalArgumentException(
                    "%s=%d ms must be at least %d ms"
                            .formatted(name, timeout.toMillis(), MIN_TIMEOUT.toMillis()));
        }
    }
}
