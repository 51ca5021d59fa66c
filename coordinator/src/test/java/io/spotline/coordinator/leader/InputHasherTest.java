package io.spotline.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.input.Globs;
import io.spotline.storage.input.InputDigests;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.RandomAccessFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InputHasherTest {
    private static final long JOB_ID = 7;
    // Exceeds what a submission hashes.
    private static final long INPUT_BYTES = 257L << 20;

    @AutoClose private final ObjectStore store = ObjectStores.createDefault();

    @Test
    void storesTheDigestAfterADenialWithoutReadingTheInputAgain(@TempDir Path directory)
            throws Exception {
        Path file = directory.resolve("input");
        try (var output = new RandomAccessFile(file.toFile(), "rw")) {
            output.setLength(INPUT_BYTES);
        }
        List<ObjectInfo> inputs = Globs.expandGlob(store, StorageUris.formatFileUri(file));
        StoreLayout layout = new StoreLayout(StorageUris.formatFileUri(directory.resolve("store")));
        AtomicInteger readCount = new AtomicInteger();
        AtomicInteger writeCount = new AtomicInteger();
        CountDownLatch writeLatch = new CountDownLatch(1);
        InvocationHandler denyFirstWrite =
                (_, method, arguments) -> {
                    boolean isWrite = method.getName().equals("putBytes");
                    if (isWrite && writeCount.getAndIncrement() == 0) {
                        throw new StoreAccessDeniedException((String) arguments[0], null);
                    }
                    Object result = method.invoke(store, arguments);
                    if (isWrite) {
                        writeLatch.countDown();
                    } else if (method.getName().equals("openObject")) {
                        readCount.incrementAndGet();
                    }
                    return result;
                };
        ObjectStore denyingStore =
                (ObjectStore)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {ObjectStore.class},
                                denyFirstWrite);

        try (var hasher = new InputHasher(denyingStore, layout, _ -> true)) {
            hasher.hashInputs(JOB_ID, new ArrayDeque<>(inputs));

            assertThat(writeLatch.await(1, TimeUnit.MINUTES)).isTrue();
        }
        assertThat(
                        new InputDigests(store, layout.getCheckpointUri(JOB_ID))
                                .findDigestedInput(inputs.getFirst()))
                .isPresent();
        assertThat(readCount).hasValue(1);
    }
}
