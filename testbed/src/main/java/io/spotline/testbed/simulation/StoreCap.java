package io.spotline.testbed.simulation;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.stream.Stream;

/** One bandwidth cap of the store, of which each shard has an equal part for its own objects. */
final class StoreCap {
    private final List<FairShareLink> shards;

    StoreCap(
            EventQueue clock,
            double bytesPerSecond,
            int shardCount,
            double maxRequestBytesPerSecond) {
        shards =
                Stream.generate(
                                () ->
                                        new FairShareLink(
                                                clock,
                                                bytesPerSecond / shardCount,
                                                maxRequestBytesPerSecond))
                        .limit(shardCount)
                        .toList();
    }

    FairShareLink getShard(long objectId) {
        return shards.get(Math.floorMod(Hashing.xxh3_64().hashLongToLong(objectId), shards.size()));
    }

    boolean hasFlows() {
        return shards.stream().anyMatch(FairShareLink::hasFlows);
    }

    double getTransferredBytes() {
        return shards.stream().mapToDouble(FairShareLink::getTransferredBytes).sum();
    }
}
