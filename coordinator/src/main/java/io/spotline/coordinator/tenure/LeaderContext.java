package io.spotline.coordinator.tenure;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.replication.ClusterClock;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.storage.object.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What all tenures of one coordinator share.
 *
 * @param cleanupDelays the times after a job's end at which its temporary data is deleted. The
 *     later passes remove the uploads of workers that learned of the end late.
 * @param collectionInterval the time between two passes of the {@link GarbageCollector}
 */
public record LeaderContext(
        ObjectStore store,
        StoreLayout layout,
        GroupRegistry registry,
        SubmissionPlanner planner,
        Function<SchedulerConfig, Scheduler> schedulerFactory,
        int minWorkerCount,
        Duration workerTimeout,
        AutoscalingConfig autoscaling,
        Optional<WebhookConfig> webhook,
        List<Duration> cleanupDelays,
        Duration collectionInterval,
        ClusterClock clusterClock,
        LeaderHandover handover,
        SchedulerFailures schedulerFailures) {
    public static final Duration DEFAULT_COLLECTION_INTERVAL = Duration.ofMinutes(5);
    public static final List<Duration> DEFAULT_CLEANUP_DELAYS =
            List.of(Duration.ZERO, Duration.ofSeconds(10), Duration.ofMinutes(10));
}
