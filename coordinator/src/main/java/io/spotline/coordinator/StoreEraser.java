package io.spotline.coordinator;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.publication.AttemptCleaner;
import io.spotline.coordinator.replication.DataDirectory;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Deletes what a cluster has stored. All of its coordinators and workers must have exited. */
public final class StoreEraser {
    private final ObjectStore store;
    private final StoreLayout layout;

    public StoreEraser(ObjectStore store, String storeUri) {
        this.store = store;
        layout = new StoreLayout(storeUri);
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
        return new GroupRegistry(new ClusterStore(store, layout), layout).findCurrentGroup();
    }

    /**
     * Deletes the parts that are staged beside or inside outputs. Committed outputs stay.
     *
     * @param clusterStoreUri the URI under which the running cluster reached this store
     */
    public void deleteUnpublishedParts(String clusterStoreUri, boolean includesS3Outputs)
            throws IOException {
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

    /** Deletes the cluster's objects. A user can have other files in directories of equal names. */
    public void deleteObjects() throws IOException {
        for (String uri : layout.listDirectoryUris()) {
            store.abortUploads(uri + "/", layout::isOwnUri);
            deleteOwnEntries(uri + "/");
        }
    }

    private void deleteOwnEntries(String directoryUri) throws IOException {
        ListPage entries = store.listAllPages(directoryUri, false);
        List<String> objectUris = entries.objects().stream().map(ObjectInfo::uri).toList();
        for (String uri : entries.directoryUris()) {
            if (layout.isOwnUri(uri)) {
                deleteOwnEntries(uri);
            }
        }
        store.deleteObjects(objectUris.stream().filter(layout::isOwnUri).toList());
        ListPage rest = store.listPage(directoryUri, false, null);
        // Removes a local directory with its unlisted temporary files, and old versions on S3.
        if (rest.objects().isEmpty()
                && rest.directoryUris().isEmpty()
                && (StorageUris.isS3Uri(directoryUri)
                        || Files.isDirectory(
                                StorageUris.getPath(directoryUri), LinkOption.NOFOLLOW_LINKS))) {
            store.deletePrefix(directoryUri);
        }
    }
}
