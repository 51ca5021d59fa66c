package io.spotline.testbed.store;

import io.spotline.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

class ShardedContractTest extends ObjectStoreContract {
    @Override
    Backend startBackend(Path directory) throws IOException {
        List<StoreServer> servers = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Path shardDirectory = directory.resolve("shard-" + index);
            servers.add(
                    StoreServer.start(
                            StoreConfig.createBuilder(shardDirectory, StoreFixtures.ACCESS_KEY)
                                    .addBucket("data")
                                    .buildConfig()));
        }
        return new Backend(
                ObjectStores.createShardedStore(
                        servers.stream()
                                .map(server -> server.getS3Config().withPartBytes(PART_BYTES))
                                .toList()),
                "s3://data",
                () -> {
                    for (StoreServer server : servers) {
                        server.close();
                    }
                });
    }
}
