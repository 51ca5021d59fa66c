package io.spotline.coordinator;

import io.spotline.coordinator.replication.RaftSettings;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.cluster.ClusterScheduler;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.output.MountTable;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Function;

/** The parts of a coordinator that users do not configure. The coordinator closes {@code store}. */
record CoordinatorEnvironment(
        ObjectStore store,
        Function<SchedulerConfig, Scheduler> schedulerFactory,
        int snapshotInterval,
        List<Duration> cleanupDelays,
        Duration collectionInterval,
        InstantSource systemClock,
        MountTable mounts) {
    static CoordinatorEnvironment createDefault(ObjectStore store) {
        return new CoordinatorEnvironment(
                store,
                ClusterScheduler::new,
                RaftSettings.DEFAULT_SNAPSHOT_INTERVAL,
                LeaderContext.DEFAULT_CLEANUP_DELAYS,
                LeaderContext.DEFAULT_COLLECTION_INTERVAL,
                InstantSource.system(),
                MountTable.SYSTEM);
    }
}
