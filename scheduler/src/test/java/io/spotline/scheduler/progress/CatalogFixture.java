package io.spotline.scheduler.progress;

import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.StageLayout;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.disk.DiskReclaimer;
import io.spotline.scheduler.estimate.CopyCostEstimator;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.estimate.StoreBandwidthEstimator;
import io.spotline.scheduler.grid.ShardCatalog;
import io.spotline.scheduler.ledger.TimeLedger;
import io.spotline.scheduler.lineage.Attempts;
import io.spotline.scheduler.lineage.Lineage;
import io.spotline.scheduler.lineage.LocationPublisher;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.transfer.CheckpointTransfers;
import io.spotline.scheduler.transfer.CopyBatcher;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.Replicator;
import io.spotline.scheduler.transfer.StoreCopier;
import io.spotline.scheduler.transfer.StoreUploader;
import java.util.List;

/** A catalog and a reclaimer with one worker and one resolved stage without consumers. */
public final class CatalogFixture {
    public final Outbox outbox = new Outbox(1);
    public final WorkerState worker;
    public final StageRun stage;
    public final PartitionCatalog catalog;
    public final DiskReclaimer reclaimer;

    public CatalogFixture(int partitionCount) {
        Fleet fleet = new Fleet();
        Lineage lineage = new Lineage();
        LocationPublisher locations = new LocationPublisher(outbox);
        TimeLedger ledger = new TimeLedger(fleet, outbox);
        Attempts attempts = new Attempts(fleet, lineage, locations, ledger, outbox);
        CopyPlacement placement =
                new CopyPlacement(
                        fleet,
                        new RevocationEstimator(fleet),
                        new Accountant(List.of(), fleet, outbox));
        Replicator replicator =
                new Replicator(
                        fleet,
                        placement,
                        new CopyBatcher(fleet, outbox),
                        new CopyCostEstimator(fleet),
                        outbox);
        StoreUploader uploader =
                new StoreUploader(fleet, replicator, new StoreBandwidthEstimator(), outbox);
        CheckpointTransfers checkpoints =
                new CheckpointTransfers(fleet, lineage, attempts, uploader, outbox);
        ShardCatalog shards = new ShardCatalog(fleet, lineage, attempts, locations, outbox);
        catalog =
                new PartitionCatalog(
                        lineage,
                        attempts,
                        locations,
                        replicator,
                        new StoreCopier(fleet, lineage, uploader, outbox),
                        shards,
                        new JobProgress(lineage, ledger, outbox),
                        outbox);
        reclaimer = new DiskReclaimer(fleet, catalog, checkpoints, placement, shards, outbox);
        worker = fleet.addWorker(Registration.getDefaultInstance(), 0);
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().addStagesBuilder();
        stage = new JobRun(1, submission.build(), 0).stages.getPlanStages().getFirst();
        stage.resolveLayout(StageLayout.newBuilder().setTaskCount(partitionCount).build());
    }
}
