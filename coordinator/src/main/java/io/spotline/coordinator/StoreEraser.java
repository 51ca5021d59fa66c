package io.spotline.coordinator;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.OutputPublisher;
import io.spotline.storage.StorageUris;
import java.io.IOException;
import java.util.List;

/** Deletes what a cluster has stored. All of its coordinators and workers must have exited. */
public final class StoreEraser {
    private final ObjectStore store;
    private final StoreLayout layout;

    public StoreEraser(ObjectStore store, String storeUri) {
        this.store = store;
        layout = new StoreLayout(storeUri);
    }

    /** Returns whether the store's current group consists of {@code addresses}. */
    public boolean isOwnedBy(List<CoordinatorAddress> addresses) throws IOException {
        return new GroupRegistry(new ClusterStore(store, layout), layout)
                .findCurrentGroup()
                .filter(
                        group ->
                                group.getAddressesList()
                                        .equals(
                                                addresses.stream()
                                                        .map(Object::toString)
                                                        .sorted()
                                                        .toList()))
                .isPresent();
    }

    /** Deletes the parts that are staged beside or inside outputs. Committed outputs stay. */
    public void deleteUnpublishedParts(boolean includesS3Outputs) throws IOException {
        DecisionLog log = new DecisionLog(store, layout);
        MetadataState state = new MetadataState();
        state.applyImage(log.replayEntries(log.readLastEntry(0)));
        OutputPublisher publisher = new OutputPublisher(store);
        for (JobMetadata job : state.getJobs()) {
            JobDefinition definition = job.getDefinition();
            // The parts of a commit on S3 are the output, whatever has happened to its manifest.
            if (!StorageUris.isS3Uri(definition.getOutputUri())
                    || (includesS3Outputs && hasNoCommit(state, job))) {
                publisher.deleteUnpublishedAttempts(
                        definition.getOutputUri(), definition.getJobId());
            }
        }
    }

    /** A job loses its commit record when it is cleaned; under release 0.1.0, when it ended. */
    private static boolean hasNoCommit(MetadataState state, JobMetadata job) {
        return state.findActiveSubmission(job.getDefinition().getJobId()).isPresent()
                && job.findRecord(RecordCase.COMMIT_DECIDED).isEmpty()
                && job.findRecord(RecordCase.JOB_ENDED)
                        .filter(end -> end.getJobEnded().getState().equals(JobStates.COMPLETED))
                        .isEmpty();
    }

    /** Deletes the cluster's own directories, and nothing else under the store's URI. */
    public void deleteDirectories() throws IOException {
        for (String uri : layout.listDirectoryUris()) {
            store.abortUploads(uri + "/");
            store.deletePrefix(uri + "/");
        }
    }
}
