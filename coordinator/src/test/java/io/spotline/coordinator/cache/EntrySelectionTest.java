package io.spotline.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.protocol.message.CacheUse;
import io.spotline.storage.object.ObjectInfo;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EntrySelectionTest {
    private static final long NOW_MICROS = 100;
    private static final List<Descriptor> DESCRIPTORS =
            Stream.of("a-3", "b-2", "a-1", "c-1", "unused-1")
                    .map(
                            id ->
                                    new Descriptor(
                                            new ObjectInfo("", 1, ""), id, id.split("-", 2)[0], 10))
                    .toList();

    private static CacheUse createUse(
            long timeMicros, long expiryMicros, long maxBytes, String keyId) {
        return CacheUse.newBuilder()
                .setTimeMicros(timeMicros)
                .setExpiryMicros(expiryMicros)
                .setMaxCacheBytes(maxBytes)
                .addKeyIds(keyId)
                .build();
    }

    @Test
    void deletesExpiredAndSupersededEntries() {
        CacheUse expired = createUse(2, NOW_MICROS, 0, "b");
        EntrySelection selection =
                new EntrySelection(
                        List.of(createUse(3, 200, 0, "a"), expired, createUse(1, 200, 0, "c")),
                        _ -> false,
                        NOW_MICROS);

        assertThat(selection.selectEntryIds(DESCRIPTORS)).containsExactlyInAnyOrder("a-3", "c-1");
        assertThat(selection.expiredUses).containsExactly(expired);
    }

    @Test
    void deletesLeastRecentlyUsedEntriesAboveLatestLimit() {
        EntrySelection selection =
                new EntrySelection(
                        List.of(
                                createUse(5, 200, 25, "c"),
                                createUse(4, 200, 0, "b"),
                                createUse(3, 200, 0, "a")),
                        _ -> false,
                        NOW_MICROS);

        assertThat(selection.selectEntryIds(DESCRIPTORS)).containsExactlyInAnyOrder("b-2", "c-1");
    }

    @Test
    void keepsAllVersionsForUnfinishedJob() {
        CacheUse active = createUse(1, 2, 0, "a");
        EntrySelection selection =
                new EntrySelection(
                        List.of(createUse(5, 200, 1, "c"), active), active::equals, NOW_MICROS);

        assertThat(selection.selectEntryIds(DESCRIPTORS)).containsExactlyInAnyOrder("a-3", "a-1");
        assertThat(selection.isActiveEntry("a-9")).isTrue();
        assertThat(selection.expiredUses).isEmpty();
    }
}
