package io.spotline.testbed.store;

import io.spotline.storage.ObjectStores;
import java.io.IOException;
import java.nio.file.Path;

class StoreServerContractTest extends ObjectStoreContract {
    @Override
    Backend startBackend(Path directory) throws IOException {
        StoreServer server =
                StoreServer.start(
                        StoreConfig.createBuilder(directory, StoreFixtures.ACCESS_KEY)
                                .addBucket("data")
                                .buildConfig());
        return new Backend(
                ObjectStores.createStore(server.getS3Config().withPartBytes(PART_BYTES)),
                "s3://data",
                server);
    }
}
