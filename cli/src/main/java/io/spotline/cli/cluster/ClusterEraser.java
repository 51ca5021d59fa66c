package io.spotline.cli.cluster;

import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.StoreEraser;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
        Path credentialsDirectory = Path.of(descriptor.credentialsDirectory());
        if (!descriptor.wasWrittenIn(cluster.getDirectory())
                && Files.exists(credentialsDirectory)
                && !credentialsDirectory.toRealPath().startsWith(cluster.getDirectory())) {
            return describeKeptData("this directory was a copy or a member of another cluster");
        }
        String storeUri = resolveStoreUri(cluster.getDirectory());
        Optional<String> obstacle;
        try (ObjectStore store = ObjectStores.createDefault()) {
            for (String name : readDirectoryNames(store, storeUri)) {
                Path other = Path.of(name);
                if (isCopy(other)) {
                    return describeKeptData("the cluster also exists in " + other);
                }
            }
            StoreEraser eraser = new StoreEraser(store, storeUri);
            boolean isOwner;
            try {
                isOwner = eraser.isOwnedBy(listCoordinatorDirectories());
            } catch (ObjectNotFoundException e) {
                // The bucket is absent, as after a first start with a wrong --store.
                return describeKeptData(String.valueOf(e.getMessage()));
            }
            if (isOwner) {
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

    /** A copy cannot change its store URI, nor the random access key of a built-in store. */
    private boolean isCopy(Path otherDirectory) throws IOException {
        if (!LocalCluster.isClusterDirectory(otherDirectory)
                || Files.isSameFile(otherDirectory, cluster.getDirectory())) {
            return false;
        }
        try {
            ClusterDescriptor other = ClusterDescriptor.readDescriptor(otherDirectory);
            return other.storeUri().equals(descriptor.storeUri())
                    && Objects.equals(other.localStore(), descriptor.localStore());
        } catch (IOException _) {
            // It can be the copy of another user or release.
            return true;
        }
    }

    /**
     * Before a copy's first start, lists it and its original in the store, as users of its data. A
     * built-in store has been copied too, so the store of each such directory gets the entry.
     */
    void registerCopy() throws IOException {
        if (descriptor.storeUri().isEmpty() || descriptor.wasWrittenIn(cluster.getDirectory())) {
            return;
        }
        try (ObjectStore store = ObjectStores.createDefault()) {
            Set<String> names =
                    new TreeSet<>(
                            readDirectoryNames(store, resolveStoreUri(cluster.getDirectory())));
            names.add(cluster.getDirectory().toString());
            names.add(LocalFiles.getParent(Path.of(descriptor.credentialsDirectory())).toString());
            for (String name : names) {
                String storeUri = resolveStoreUri(Path.of(name));
                // The original can be a read-only backup, or belong to another user.
                if (!hasOwnStore || Files.isWritable(StorageUris.getPath(storeUri))) {
                    addDirectoryNames(store, storeUri, names);
                }
            }
        }
    }

    private static void addDirectoryNames(
            ObjectStore store, String storeUri, Set<String> addedNames) throws IOException {
        StoreLayout layout = new StoreLayout(storeUri);
        Set<String> names = new TreeSet<>(readDirectoryNames(store, storeUri));
        if (names.addAll(addedNames) && store.findObject(layout.getDescriptorUri(0)).isPresent()) {
            store.putBytes(
                    layout.getDirectoryListUri(),
                    String.join("\0", names).getBytes(StandardCharsets.UTF_8));
        }
    }

    private static List<String> readDirectoryNames(ObjectStore store, String storeUri)
            throws IOException {
        try {
            byte[] content = store.readBytes(new StoreLayout(storeUri).getDirectoryListUri());
            return List.of(new String(content, StandardCharsets.UTF_8).split("\0", -1));
        } catch (ObjectNotFoundException _) {
            return List.of();
        }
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
    private String resolveStoreUri(Path clusterDirectory) {
        return hasOwnStore
                ? StorageUris.formatFileUri(
                        clusterDirectory
                                .resolve(
                                        cluster.getDirectory()
                                                .relativize(
                                                        cluster.getDiskDirectory(
                                                                LocalCluster.STORE_NAME)))
                                .resolve(descriptor.storeUri().substring("s3://".length())))
                : descriptor.storeUri();
    }

    private List<Path> listCoordinatorDirectories() {
        return IntStream.range(0, cluster.getCoordinatorAddresses().size())
                .mapToObj(index -> cluster.getDiskDirectory(LocalCluster.getCoordinatorName(index)))
                .toList();
    }
}
