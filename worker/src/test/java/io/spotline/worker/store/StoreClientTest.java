package io.spotline.worker.store;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.netty.channel.DefaultEventLoop;
import io.netty.channel.EventLoop;
import io.spotline.protocol.message.StoreIdentity;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.worker.concurrent.WorkerLoop;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreClientTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsOutageWhileMountBlocks(boolean isMountReplaced, @TempDir Path directory)
            throws Exception {
        Path identityFile = Files.writeString(directory.resolve("identity"), "cluster");
        // The mount blocks after this number of calls.
        Semaphore callPermits = new Semaphore(3);
        AtomicReference<Semaphore> currentMount = new AtomicReference<>(callPermits);
        Deque<Boolean> reachabilityReports = new ConcurrentLinkedDeque<>();
        List<Throwable> failures = new CopyOnWriteArrayList<>();
        EventLoop eventLoop = new DefaultEventLoop();
        try (WorkerLoop loop = new WorkerLoop(eventLoop, failures::add);
                StoreClient client =
                        new StoreClient(
                                loop,
                                event -> reachabilityReports.add(event.getStoreReachable()),
                                createBlockingStore(currentMount),
                                Duration.ofMillis(200))) {
            client.setIdentity(
                    StoreIdentity.newBuilder()
                            .setUri(StorageUris.formatFileUri(identityFile))
                            .setContent(ByteString.copyFromUtf8("cluster"))
                            .build());

            waitUntil("a lookup blocks", callPermits::hasQueuedThreads);
            waitUntil(
                    "the outage is reported",
                    () -> Boolean.FALSE.equals(reachabilityReports.peekLast()));

            if (isMountReplaced) {
                waitUntil("a probe blocks too", () -> callPermits.getQueueLength() > 1);
                // The calls on the old mount never return.
                currentMount.set(new Semaphore(1_000_000));
            } else {
                callPermits.release(1_000_000);
            }
            waitUntil(
                    "the end of the outage is reported",
                    () -> Boolean.TRUE.equals(reachabilityReports.peekLast()));

            currentMount.get().drainPermits();
            waitUntil(
                    "another outage is reported",
                    () -> Boolean.FALSE.equals(reachabilityReports.peekLast()));
            assertThat(failures).isEmpty();
            callPermits.release(1_000_000);
            currentMount.get().release(1_000_000);
        } finally {
            eventLoop.shutdownGracefully(0, 0, TimeUnit.SECONDS).await();
        }
    }

    private static ObjectStore createBlockingStore(AtomicReference<Semaphore> currentMount) {
        ObjectStore store = ObjectStores.createDefault();
        return (ObjectStore)
                Proxy.newProxyInstance(
                        ObjectStore.class.getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        (_, method, arguments) -> {
                            if (!method.getName().equals("close")) {
                                currentMount.get().acquire();
                            }
                            return method.invoke(store, arguments);
                        });
    }
}
