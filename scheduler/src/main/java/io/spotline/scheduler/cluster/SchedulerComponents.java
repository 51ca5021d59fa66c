package io.spotline.scheduler.cluster;

import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.accounting.ComputeReconciler;
import io.spotline.scheduler.accounting.CopyAccountant;
import io.spotline.scheduler.accounting.Forecaster;
import io.spotline.scheduler.disk.BranchUnloader;
import io.spotline.scheduler.disk.DiskArbiter;
import io.spotline.scheduler.disk.DiskReclaimer;
import io.spotline.scheduler.dispatch.AttemptClassifier;
import io.spotline.scheduler.dispatch.BranchAdmitter;
import io.spotline.scheduler.dispatch.CommandRepeater;
import io.spotline.scheduler.dispatch.DeterminismVerifier;
import io.spotline.scheduler.dispatch.HangBreaker;
import io.spotline.scheduler.dispatch.LeaseManager;
import io.spotline.scheduler.dispatch.ScanAdvancer;
import io.spotline.scheduler.dispatch.Speculator;
import io.spotline.scheduler.dispatch.TaskDispatcher;
import io.spotline.scheduler.division.Divisions;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.failure.FailureHandler;
import io.spotline.scheduler.failure.FailureRule;
import io.spotline.scheduler.failure.StallDetector;
import io.spotline.scheduler.fleet.FleetController;
import io.spotline.scheduler.fleet.FleetSizer;
import io.spotline.scheduler.fleet.WorkerRetirement;
import io.spotline.scheduler.grid.GridPlacement;
import io.spotline.scheduler.grid.ShardAdoption;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.grid.ShardRepairer;
import io.spotline.scheduler.health.HealthMonitor;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.membership.JvmAllocator;
import io.spotline.scheduler.membership.SideFileTracker;
import io.spotline.scheduler.membership.WorkerEvents;
import io.spotline.scheduler.membership.WorkerLifecycle;
import io.spotline.scheduler.model.ExpectedWorkers;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.progress.InventoryQueue;
import io.spotline.scheduler.progress.JobProgress;
import io.spotline.scheduler.progress.PartRebuilder;
import io.spotline.scheduler.progress.PartitionCatalog;
import io.spotline.scheduler.protection.PiecePolicy;
import io.spotline.scheduler.protection.ProtectionPlanner;
import io.spotline.scheduler.protection.ProtectionReconciler;
import io.spotline.scheduler.protection.StoreCopyPolicy;
import io.spotline.scheduler.reuse.BranchCacher;
import io.spotline.scheduler.reuse.RetainedJobs;
import io.spotline.scheduler.reuse.StageReuser;
import io.spotline.scheduler.splitting.AttemptSplitter;
import io.spotline.scheduler.splitting.GapDispatcher;
import io.spotline.scheduler.splitting.RangeAssigner;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyBatcher;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.InheritedStoreCopies;
import io.spotline.scheduler.transfer.Replicator;
import io.spotline.scheduler.transfer.StoreCopier;
import io.spotline.scheduler.transfer.StoreUploader;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Creates and connects the components to which a {@link ClusterScheduler} routes its events. */
final class SchedulerComponents {
    final Map<Long, JobRun> jobsById = new LinkedHashMap<>();
    final Outbox outbox;
    final Fleet fleet;
    final Outages outages;
    final ExpectedWorkers expectedWorkers;
    final Lineage lineage = new Lineage();
    final RevocationEstimator estimator;
    final StoreBandwidthEstimator bandwidth = new StoreBandwidthEstimator();
    final CopyCostEstimator copyCosts;
    final LocationPublisher locations;
    final TimeLedger ledger;
    final ComputeReconciler compute;
    final Attempts attempts;
    final Accountant accountant;
    final Forecaster forecaster;
    final StallDetector stalls;
    final CopyBatcher copyBatcher;
    final Replicator replicator;
    final ShardRepairer shardRepairer;
    final ShardAdoption shardAdoption;

    final CheckpointTransfers checkpoints;
    final StoreCopier storeCopier;
    final InheritedStoreCopies inheritedCopies;
    final StoreCopyPolicy storeCopyPolicy;
    final JobProgress progress;
    final StageReuser reuser;
    final BranchCacher cacher;
    final RetainedJobs retainedJobs;
    final InventoryQueue inventories;
    final DiskReclaimer reclaimer;
    final BranchUnloader branchUnloader;
    final DiskArbiter diskArbiter;
    final ProtectionPlanner planner;
    final HealthMonitor health;
    final DeterminismVerifier verifier;
    final CommandRepeater repeater;
    final TaskDispatcher dispatcher;
    final RangeAssigner rangeAssigner;
    final Speculator speculator;
    final HangBreaker hangBreaker;
    final Divisions divisions;
    final PartRebuilder partRebuilder;
    final BranchAdmitter admitter;
    final GapDispatcher gapDispatcher;
    final AttemptSplitter splitter;
    final ScanAdvancer scanAdvancer;
    final WorkerEvents workerEvents;
    final WorkerLifecycle lifecycle;
    final JvmAllocator jvms;
    final SideFileTracker sideFiles;
    final FleetController controller;
    final FleetSizer sizer;

    /** In the order of their notification. */
    final List<JobListener> jobListeners;

    SchedulerComponents(SchedulerConfig config) {
        outbox = new Outbox(config.leaderEpoch(), config.idCounterSeed());
        fleet = new Fleet(config.slotSampleFactor());
        outages = new Outages(config.minWorkerCount(), fleet);
        expectedWorkers = new ExpectedWorkers(config.autoscaling().workerStartupTime(), outbox);
        estimator = new RevocationEstimator(fleet);
        copyCosts = new CopyCostEstimator(fleet);
        locations = new LocationPublisher(outbox);
        sideFiles = new SideFileTracker(fleet, outbox);
        ledger = new TimeLedger(fleet, outbox);
        compute = new ComputeReconciler(jobsById, ledger, outbox);
        attempts = new Attempts(fleet, lineage, locations, ledger, outbox);

        accountant = new Accountant(jobsById.values(), fleet, outbox);
        forecaster = new Forecaster(config.autoscaling(), fleet, accountant, copyCosts, outbox);
        stalls = new StallDetector(outages, fleet, outbox);

        CopyPlacement placement = new CopyPlacement(fleet, estimator, accountant);
        copyBatcher = new CopyBatcher(fleet, outbox);
        replicator = new Replicator(fleet, placement, copyBatcher, copyCosts, outbox);
        StoreUploader uploader = new StoreUploader(fleet, replicator, bandwidth, outbox);
        checkpoints = new CheckpointTransfers(fleet, lineage, attempts, uploader, outbox);

        storeCopier = new StoreCopier(fleet, lineage, uploader, outbox);
        inheritedCopies = new InheritedStoreCopies(fleet, storeCopier, outbox);
        ShardCatalog shards = new ShardCatalog(fleet, lineage, attempts, locations, outbox);
        GridPlacement gridPlacement = new GridPlacement(fleet, outbox);
        shardRepairer = new ShardRepairer(fleet, shards, gridPlacement, replicator, outbox);
        shardAdoption = new ShardAdoption(jobsById, shards, gridPlacement);

        progress = new JobProgress(lineage, ledger, outbox);
        PartitionCatalog catalog =
                new PartitionCatalog(
                        lineage,
                        attempts,
                        locations,
                        replicator,
                        storeCopier,
                        shards,
                        progress,
                        outbox);
        partRebuilder = new PartRebuilder(lineage, catalog);
        admitter = new BranchAdmitter(fleet, lineage);
        divisions = new Divisions(lineage, attempts, catalog, outbox);
        reuser =
                new StageReuser(
                        jobsById,
                        fleet,
                        lineage,
                        progress,
                        catalog,
                        checkpoints,
                        storeCopier,
                        outages,
                        expectedWorkers,
                        outbox);
        cacher = new BranchCacher(reuser, lineage, attempts, progress, checkpoints, outbox);
        retainedJobs = new RetainedJobs(fleet, uploader, outbox);
        inventories = new InventoryQueue(jobsById, catalog, lineage, outbox);
        diskArbiter =
                new DiskArbiter(fleet, outages, expectedWorkers, attempts, catalog, shards, outbox);
        reclaimer = new DiskReclaimer(fleet, catalog, checkpoints, placement, shards, outbox);
        branchUnloader =
                new BranchUnloader(
                        fleet,
                        lineage,
                        locations,
                        checkpoints,
                        reclaimer,
                        config.maxLoadedPartitionCount());
        planner =
                new ProtectionPlanner(
                        fleet,
                        estimator,
                        bandwidth,
                        copyCosts,
                        accountant,
                        new ProtectionReconciler(fleet, replicator, shardRepairer, checkpoints),
                        outbox);

        storeCopyPolicy = new StoreCopyPolicy(planner, outbox);
        health = new HealthMonitor(jobsById.values(), fleet, ledger, outbox);
        FailureHandler failures =
                new FailureHandler(
                        fleet,
                        progress,
                        lineage,
                        divisions,
                        diskArbiter,
                        health,
                        new FailureRule(fleet, outages, expectedWorkers),
                        outbox);
        verifier = new DeterminismVerifier(fleet, progress, catalog, outbox);
        LeaseManager leases = new LeaseManager(fleet, attempts, failures, verifier, outbox);
        repeater = new CommandRepeater(fleet, attempts, leases, outbox);
        AttemptClassifier classifier = new AttemptClassifier(fleet, attempts, copyCosts, outbox);
        rangeAssigner = new RangeAssigner(fleet, leases, divisions);
        dispatcher = new TaskDispatcher(fleet, leases, copyCosts, outbox);
        gapDispatcher = new GapDispatcher(fleet, leases, divisions, outbox);
        scanAdvancer = new ScanAdvancer(fleet, attempts, leases, outbox);
        splitter =
                new AttemptSplitter(
                        fleet,
                        divisions,
                        copyCosts,
                        new PiecePolicy(fleet, planner),
                        leases,
                        classifier,
                        outbox);
        speculator = new Speculator(fleet, attempts, leases, classifier, health, outbox);
        hangBreaker = new HangBreaker(attempts, classifier, outbox);

        workerEvents =
                new WorkerEvents(
                        jobsById,
                        attempts,
                        catalog,
                        divisions,
                        replicator,
                        shards,
                        shardRepairer,
                        checkpoints,
                        storeCopier,
                        reclaimer,
                        failures,
                        partRebuilder,
                        verifier,
                        repeater,
                        planner,
                        new CopyAccountant(estimator, outbox),
                        outbox);
        lifecycle =
                new WorkerLifecycle(
                        jobsById,
                        fleet,
                        attempts,
                        locations,
                        estimator,
                        accountant,
                        placement,
                        replicator,
                        shardRepairer,
                        divisions,
                        checkpoints,
                        catalog,
                        failures,
                        health,
                        expectedWorkers,
                        outbox);
        jvms = new JvmAllocator(jobsById, fleet, outbox);
        WorkerRetirement retirement = new WorkerRetirement(fleet, attempts, lifecycle, outbox);
        controller =
                new FleetController(
                        config.autoscaling(),
                        jobsById.values(),
                        fleet,
                        estimator,
                        accountant,
                        outbox);
        sizer =
                new FleetSizer(
                        config, jobsById, fleet, retirement, controller, expectedWorkers, outbox);
        jobListeners =
                List.of(
                        branchUnloader,
                        shardRepairer,
                        locations,
                        replicator,
                        uploader,
                        checkpoints,
                        dispatcher,
                        divisions,
                        verifier,
                        repeater,
                        reuser,
                        cacher,
                        ledger,
                        planner,
                        health);
    }

    void updateStall(JobRun job) {
        stalls.updateStallReason(job);
        ledger.updateStall(job);
    }
}
