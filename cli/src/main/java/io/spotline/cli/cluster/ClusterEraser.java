package io.spotline.cli.cluster;

import io.spotline.cli.CommandException;
import io.spotline.cli.ExitCode;
import io.spotline.coordinator.StoreEraser;
import io.spotline.storage.ObjectStore;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Deletes the objects and unpublished parts of a stopped local cluster that provably owns them. */
final class ClusterEraser {
    private final LocalCluster cluster;
    private final ClusterDescriptor descriptor;
    private final boolean hasOwnStore;

    ClusterEraser(LocalCluster cluster, ClusterDescriptor descriptor) {
        this.cluster = cluster;
        this.descriptor = descriptor;
        hasOwnStore = descriptor.localStore() != null;
    }

    /**
     * Returns a description of the data that stays for another cluster.
     *
     * @throws CommandException if the owner of an external store is unknown
     */
    Optional<String> deleteStoredData() throws IOException {
        // A copy of the directory describes the same store and outputs as the original.
        if (!descriptor.wasWrittenIn(cluster.getDirectory())
                && Files.exists(Path.of(descriptor.credentialsDirectory()))) {
            return describeKeptData("this directory was a copy of another cluster's");
        }
        String storeUri = resolveStoreUri();
        Optional<String> obstacle;
        try (ObjectStore store = ObjectStores.createDefault()) {
            StoreEraser eraser = new StoreEraser(store, storeUri);
            if (eraser.isOwnedBy(listCoordinatorDirectories())) {
                obstacle = findObstacle();
            } else if (eraser.isAwaitingGroup()) {
                obstacle = Optional.of("no cluster has started since 'coordinator recover'");
            } else {
                return hasOwnStore
                        ? Optional.empty()
                        : describeKeptData("that store does not belong to this cluster");
            }
            if (obstacle.isEmpty()) {
                eraser.deleteUnpublishedParts(
                        descriptor.storeUri(), /* includesS3Outputs= */ !hasOwnStore);
                eraser.deleteObjects();
                return Optional.empty();
            }
        } catch (IOException e) {
            throw new IOException(
                    "the cluster is stopped, but its data in %s is not deleted; repeat the command, or remove %s to leave that data: %s"
                            .formatted(storeUri, cluster.getDirectory(), e.getMessage()),
                    e);
        }
        if (hasOwnStore) {
            return describeKeptData(obstacle.get());
        }
        throw new CommandException(
                ExitCode.REFUSED,
                "the cluster is stopped but not deleted, because another may use its store %s: %s; run 'spotline cluster up' and repeat the command, or remove %s to leave the store"
                        .formatted(storeUri, obstacle.get(), cluster.getDirectory()));
    }

    /** Returns why another directory with the same group identity may be in use. */
    private Optional<String> findObstacle() throws IOException {
        if (!descriptor.wasWrittenIn(cluster.getDirectory())) {
            return Optional.of("the directory has been moved or copied since the last start");
        }
        return cluster.isShadowed()
                ? Optional.of("another process uses the cluster's ports")
                : Optional.empty();
    }

    private Optional<String> describeKeptData(String reason) {
        return Optional.of(
                "kept %sany unpublished parts beside outputs, because %s"
                        .formatted(
                                hasOwnStore
                                        ? ""
                                        : "the objects in " + descriptor.storeUri() + " and ",
                                reason));
    }

    /**
     * The cluster's own store, when stopped, has each object as a file with its key as the path.
     */
    private String resolveStoreUri() {
        return hasOwnStore
                ? StorageUris.formatFileUri(
                        cluster.getDiskDirectory(LocalCluster.STORE_NAME)
                                .resolve(descriptor.storeUri().substring("s3://".length())))
                : descriptor.storeUri();
    }

    private List<Path> listCoordinatorDirectories() {
        return IntStream.range(0, cluster.getCoordinatorAddresses().size())
                .mapToObj(index -> cluster.getDiskDirectory(LocalCluster.getCoordinatorName(index)))
                .toList();
    }
}
