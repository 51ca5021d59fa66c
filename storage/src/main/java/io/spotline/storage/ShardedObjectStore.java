package io.spotline.storage;

import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Spreads objects over several stores by the hash of their URIs. Each object has exactly one shard,
 * so conditional writes keep their meaning. All clients must list the same shards in the same
 * order.
 */
final class ShardedObjectStore extends RoutingObjectStore {
    private final List<ObjectStore> shards;

    ShardedObjectStore(List<ObjectStore> shards) {
        this.shards = List.copyOf(shards);
    }

    @Override
    ObjectStore selectStore(String uri) {
        UUID hash = UUID.nameUUIDFromBytes(uri.getBytes(StandardCharsets.UTF_8));
        return shards.get(Math.floorMod(hash.getLeastSignificantBits(), shards.size()));
    }

    /** Every shard serves the same local files. */
    private List<ObjectStore> selectShards(String prefix) {
        return StorageUris.isS3Uri(prefix) ? shards : List.of(selectStore(prefix));
    }

    /** Returns the whole listing as one page. */
    @Override
    public ListPage listPage(String prefix, boolean recursive, @Nullable String token)
            throws IOException {
        Queue<ListPage> pages = new ConcurrentLinkedQueue<>();
        ParallelTransfers.transferAll(
                selectShards(prefix), shard -> pages.add(shard.listAllPages(prefix, recursive)));
        return new ListPage(
                pages.stream()
                        .flatMap(page -> page.objects().stream())
                        .sorted(Comparator.comparing(ObjectInfo::uri, StorageUris.NAME_ORDER))
                        .toList(),
                pages.stream()
                        .flatMap(page -> page.directoryUris().stream())
                        .distinct()
                        .sorted(StorageUris.NAME_ORDER)
                        .toList(),
                null);
    }

    @Override
    public void deleteObjects(Collection<String> uris) throws IOException {
        Map<ObjectStore, List<String>> urisByShard =
                uris.stream().collect(Collectors.groupingBy(this::selectStore));
        ParallelTransfers.transferAll(
                new ArrayList<>(urisByShard.entrySet()),
                entry -> entry.getKey().deleteObjects(entry.getValue()));
    }

    @Override
    public void deletePrefix(String directoryUri, Predicate<String> uriFilter) throws IOException {
        ParallelTransfers.transferAll(
                selectShards(directoryUri), shard -> shard.deletePrefix(directoryUri, uriFilter));
    }

    @Override
    public void abortUploads(String directoryUri, Predicate<String> uriFilter) throws IOException {
        ParallelTransfers.transferAll(shards, shard -> shard.abortUploads(directoryUri, uriFilter));
    }

    @Override
    public void close() {
        shards.forEach(ObjectStore::close);
    }
}
