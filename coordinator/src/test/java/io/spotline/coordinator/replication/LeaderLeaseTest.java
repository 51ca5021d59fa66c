package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.message.GroupDescriptor;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeaderLeaseTest {
    private static final GroupDescriptor GROUP_WITHOUT_URI = GroupDescriptor.getDefaultInstance();

    @TempDir Path directory;
    private StoreLayout layout;
    private ClusterStore store;
    private LeaderLease lease;
    private long nowNanos;

    @BeforeEach
    void renewLease() throws IOException {
        layout = new StoreLayout(StorageUris.formatFileUri(directory.resolve("store")));
        store = new ClusterStore(ObjectStores.createDefault(), layout);
        lease = new LeaderLease(store, layout, Duration.ofMillis(500), () -> nowNanos);
        lease.renewLease(GROUP_WITHOUT_URI);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    @Test
    void expiresTwentySecondsAfterTheLastRenewal() throws IOException {
        assertThat(observeEachSecond(15)).isFalse();
        lease.renewLease(GROUP_WITHOUT_URI);

        assertThat(observeEachSecond(20)).isFalse();
        assertThat(observeEachSecond(1)).isTrue();
    }

    @Test
    void doesNotExpireDuringAPauseOfTheObserver() {
        observeEachSecond(1);
        nowNanos += Duration.ofHours(1).toNanos();

        assertThat(observeEachSecond(10)).isFalse();
    }

    @Test
    void doesNotExpireDuringAnOutageOfTheStore() {
        observeEachSecond(19);
        // The store lacks this group's descriptor, so it counts as unavailable.
        store.setIdentity(GROUP_WITHOUT_URI);

        assertThat(observeEachSecond(60)).isFalse();
    }

    @Test
    void recognizesACopyOfAStoreWhoseDescriptorHasNoUri() throws IOException {
        Files.move(directory.resolve("store"), directory.resolve("copy"));
        StoreLayout copyLayout =
                new StoreLayout(StorageUris.formatFileUri(directory.resolve("copy")));
        LeaderLease copy = new LeaderLease(store, copyLayout, Duration.ofSeconds(1), () -> 0);
        lease.renewLease(GROUP_WITHOUT_URI);

        lease.observeExpiry(GROUP_WITHOUT_URI);
        copy.observeExpiry(GROUP_WITHOUT_URI);

        assertThat(lease.isOriginalStore(GROUP_WITHOUT_URI)).isTrue();
        assertThat(copy.isOriginalStore(GROUP_WITHOUT_URI)).isFalse();
    }

    /** Returns whether any observation has found the lease expired. */
    private boolean observeEachSecond(int secondCount) {
        return IntStream.range(0, secondCount)
                .mapToObj(
                        _ -> {
                            nowNanos += Duration.ofSeconds(1).toNanos();
                            return lease.observeExpiry(GROUP_WITHOUT_URI);
                        })
                .reduce(false, Boolean::logicalOr);
    }
}
