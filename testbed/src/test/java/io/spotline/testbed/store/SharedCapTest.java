package io.spotline.testbed.store;

import static io.spotline.testbed.store.StoreFixtures.ACCESS_KEY;
import static io.spotline.testbed.store.StoreFixtures.generateBytes;
import static io.spotline.testbed.store.StoreFixtures.runConcurrently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shards that share the caps of one of them. */
class SharedCapTest extends StoreServerFixture {
    private static final double BYTES_PER_SECOND = 1e6;
    private static final Duration BURST = Duration.ofMillis(20);

    private StoreConfig.Builder configureShard(String name) {
        return StoreConfig.createBuilder(directory.resolve(name), ACCESS_KEY)
                .addBucket("data")
                .addBandwidthCap(BYTES_PER_SECOND)
                .setCapOwner(server.getEndpoint());
    }

    @Test
    void allShardsTogetherNeverExceedTheCap() throws Exception {
        byte[] content = generateBytes(250_000);
        restartServer(builder -> builder.addBandwidthCap(BYTES_PER_SECOND));
        try (StoreServer second = StoreServer.start(configureShard("second").buildConfig());
                StoreServer third = StoreServer.start(configureShard("third").buildConfig());
                ObjectStore secondClient = ObjectStores.createStore(second.getS3Config());
                ObjectStore thirdClient = ObjectStores.createStore(third.getS3Config())) {
            ObjectStore[] clients = {store, secondClient, thirdClient};
            for (ObjectStore client : clients) {
                client.putBytes("s3://data/warm-up", new byte[1]);
            }
            long startNanos = System.nanoTime();
            runConcurrently(
                    6,
                    index -> {
                        clients[index % 3].putBytes("s3://data/" + index, content);
                        return assertThat(clients[index % 3].readBytes("s3://data/" + index))
                                .isEqualTo(content);
                    });
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                    .isGreaterThan(Duration.ofSeconds(3).minus(BURST));
        }
    }

    @Test
    void eachByteOfAShardTakesItsTimeAtTheWholeCap() throws IOException {
        restartServer(builder -> builder.addBandwidthCap(BYTES_PER_SECOND));
        try (ControlClient owner = new ControlClient(server.getEndpoint(), ACCESS_KEY)) {
            CapSchedule schedule = new CapSchedule.Remote(owner, "data");
            long startNanos = System.nanoTime();
            long _ = schedule.reserveBytes(3_600_000_000L);
            Duration wait = Duration.ofNanos(schedule.reserveBytes(3_600_000_000L));
            Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);

            Duration expected = Duration.ofHours(2);
            assertThat(wait).isBetween(expected.minus(elapsed).minus(BURST), expected);
        }
    }

    @Test
    void transfersNothingIfTheNamedShardIsNotTheOwner() throws IOException {
        try (StoreServer shard = StoreServer.start(configureShard("second").buildConfig());
                ObjectStore client =
                        ObjectStores.createStore(
                                shard.getS3Config()
                                        .withTimeouts(StoreFixtures.TIMEOUT, Duration.ZERO))) {
            try (StoreServer chained =
                            StoreServer.start(
                                    configureShard("third")
                                            .setCapOwner(shard.getEndpoint())
                                            .buildConfig());
                    ObjectStore chainedClient =
                            ObjectStores.createStore(
                                    chained.getS3Config()
                                            .withTimeouts(StoreFixtures.TIMEOUT, Duration.ZERO))) {
                client.putBytes("s3://data/object", new byte[10]);
                assertThatThrownBy(() -> chainedClient.putBytes("s3://data/object", new byte[10]))
                        .isInstanceOf(StoreUnavailableException.class)
                        .hasStackTraceContaining("does not own the caps");
            }
        }
    }

    @Test
    void refusesAnOwnerThatIsNoHttpUrl() {
        assertThatThrownBy(() -> configureShard("second").setCapOwner(URI.create("shard:7001")))
                .hasMessage("capOwner=shard:7001 must have the form http://HOST:PORT");
    }
}
