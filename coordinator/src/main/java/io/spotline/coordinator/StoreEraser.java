package io.spotline.coordinator;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.publication.AttemptCleaner;
import io.spotline.coordinator.replication.DataDirectory;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Deletes what a cluster has stored. All of its coordinators and workers must have exited. */
public final class StoreEraser {
    private final ClusterStore store;
    private final StoreLayout layout;

    public StoreEraser(ObjectStore store, String storeUri) {
        layout = new StoreLayout(storeUri);
        this.store = new ClusterStore(store, layout);
    }

    /** Returns whether a member of the store's current group has one of {@code dataDirectories}. */
    public boolean isOwnedBy(List<Path> dataDirectories) throws IOException {
        Optional<GroupDescriptor> group = findCurrentGroup();
        for (Path path : dataDirectories) {
            try (DataDirectory directory = new DataDirectory(path)) {
                if (group.isPresent() && directory.findGroup().equals(group)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether no coordinator has started since {@code coordinator recover}. */
    public boolean isAwaitingGroup() throws IOException {
        return store.findObject(layout.getDescriptorUri(0)).isPresent()
                && findCurrentGroup().isEmpty();
    }

    private Optional<GroupDescriptor> findCurrentGroup() throws IOException {
        String uri = layout.getErasureUri();
        return isErasureStarted()
                ? Optional.of(
                        StoredFormat.decodeMessage(
                                store.readBytes(uri), GroupDescriptor.parser(), uri))
                : new GroupRegistry(store, layout).findCurrentGroup();
    }

    /** From then on, the decision log can be incomplete. */
    private boolean isErasureStarted() throws IOException {
        return store.findObject(layout.getErasureUri()).isPresent();
    }

    /**
     * Deletes the parts that are staged beside or inside outputs. Committed outputs stay.
     *
     * @param clusterStoreUri the URI under which the running cluster reached this store
     */
    public void deleteUnpublishedParts(String clusterStoreUri, boolean includesS3Outputs)
            throws IOException {
        if (isErasureStarted()) {
            return;
        }
        AttemptCleaner cleaner = AttemptCleaner.createFromLog(store, layout);
        for (JobMetadata job : cleaner.state().getJobs()) {
            JobDefinition definition = job.getDefinition();
            if (new StoreLayout(clusterStoreUri).isStoreOf(definition)
                    && (includesS3Outputs || !StorageUris.isS3Uri(definition.getOutputUri()))) {
                try {
                    cleaner.deleteAttempts(store, job.getJobId());
                } catch (ObjectNotFoundException e) {
                    // A bucket that has been deleted holds no attempts.
                    String outputUri = definition.getOutputUri();
                    if (!StorageUris.isS3Uri(outputUri)
                            || !e.getUri().equals("s3://" + StorageUris.getBucket(outputUri))) {
                        throw e;
                    }
                }
            }
        }
    }

    /**
     * Deletes the cluster's objects, after {@link #deleteUnpublishedParts}. Both calls can be
     * repeated after an interruption.
     */
    public void deleteObjects() throws IOException {
        String erasureUri = layout.getErasureUri();
        Optional<GroupDescriptor> group = findCurrentGroup();
        if (group.isPresent()) {
            store.putBytes(erasureUri, StoredFormat.encodeMessage(group.get()));
        }
        for (String uri : layout.listDirectoryUris()) {
            store.deletePrefix(uri, objectUri -> !objectUri.equals(erasureUri));
        }
        store.deletePrefix(layout.listDirectoryUris().getLast());
    }
}
