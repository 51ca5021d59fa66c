package io.spotline.scheduler;

import java.util.Collection;

/** Creates and connects the components of one scheduler. */
final class SchedulerParts {
    final Outbox outbox;
    final Fleet fleet = new Fleet();
    final Lineage lineage = new Lineage();
    final RevocationEstimator estimator = new RevocationEstimator(fleet);
    final StoreBandwidthEstimator bandwidth = new StoreBandwidthEstimator();
    final CopyPlacement placement = new CopyPlacement(fleet, estimator);
    final LocationPublisher locations;
    final Attempts attempts;
    final CopyBatcher copyBatcher;
    final Replicator replicator;
    final JobProgress progress;
    final PartitionCatalog catalog;
    final CheckpointTransfers checkpoints;
    final ProtectionPlanner planner;
    final TaskDispatcher dispatcher;
    final Speculator speculator;
    final DiskReclaimer reclaimer;
    final Accountant accountant;
    final FailureHandler failures;
    final DeterminismVerifier verifier;

    SchedulerParts(long leaderEpoch, Collection<JobRun> jobs) {
        outbox = new Outbox(leaderEpoch);
        locations = new LocationPublisher(outbox);
        attempts = new Attempts(fleet, lineage, locations, outbox);
        copyBatcher = new CopyBatcher(fleet, outbox);
        replicator = new Replicator(placement, copyBatcher, outbox);
        progress = new JobProgress(lineage, outbox);
        catalog = new PartitionCatalog(lineage, attempts, locations, replicator, progress, outbox);
        checkpoints = new CheckpointTransfers(fleet, lineage, attempts, bandwidth, outbox);
        planner =
                new ProtectionPlanner(fleet, estimator, bandwidth, replicator, checkpoints, outbox);
        failures = new FailureHandler(fleet, progress, outbox);
        verifier = new DeterminismVerifier(fleet, progress, outbox);
        dispatcher =
                new TaskDispatcher(fleet, attempts, planner.copyCosts, failures, verifier, outbox);
        speculator = new Speculator(fleet, attempts, failures, verifier, outbox);
        reclaimer = new DiskReclaimer(fleet, catalog, checkpoints, placement, outbox);
        accountant = new Accountant(jobs, fleet, outbox);
    }
}
