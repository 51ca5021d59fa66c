package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.s3.S3Client;

/** Gives each test its own server with the bucket "data", and clients for it. */
@Timeout(120)
abstract class StoreServerFixture {
    @TempDir Path directory;
    StoreServer server;
    ObjectStore store;
    S3Client sdkClient;
    FaultClient faults;

    @BeforeEach
    void startDefaultServer() throws IOException {
        startServer(UnaryOperator.identity());
    }

    @AfterEach
    void stopServer() throws IOException {
        faults.close();
        sdkClient.close();
        store.close();
        server.close();
    }

    void restartServer(UnaryOperator<StoreConfig.Builder> settings) throws IOException {
        stopServer();
        startServer(settings);
    }

    ObjectStore createStoreWithTimeouts(Duration stallTimeout, Duration retryTimeout) {
        return ObjectStores.createStore(
                server.getS3Config().withTimeouts(stallTimeout, retryTimeout));
    }

    List<JsonObject> readRequestLog(String operation) throws IOException {
        return Files.readAllLines(directory.resolve("requests.jsonl")).stream()
                .map(line -> JsonParser.parseString(line).getAsJsonObject())
                .filter(entry -> entry.get("operation").getAsString().equals(operation))
                .toList();
    }

    private void startServer(UnaryOperator<StoreConfig.Builder> settings) throws IOException {
        var builder =
                StoreConfig.createBuilder(directory.resolve("store"), ACCESS_KEY)
                        .addBucket("data")
                        .setRequestLog(directory.resolve("requests.jsonl"));
        server = StoreServer.start(settings.apply(builder).buildConfig());
        store = ObjectStores.createStore(server.getS3Config().withPartBytes(5 << 20));
        sdkClient = StoreFixtures.createSdkClient(server.getEndpoint());
        faults = new FaultClient(server.getEndpoint(), ACCESS_KEY);
    }
}
