package io.spotline.coordinator.cache;

import io.spotline.coordinator.cache.StoredCache.Descriptor;
import io.spotline.protocol.message.CacheUse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides from the uses of a cache which entries it keeps. */
final class EntrySelection {
    final List<CacheUse> expiredUses = new ArrayList<>();
    private final Set<String> activeKeyIds = new HashSet<>();
    private final Map<String, Long> lastUseMicrosByKeyId = new HashMap<>();
    private final long maxBytes;

    /**
     * @param uses the newest first, which sets the size limit
     * @param isActive whether the job of a use can still read or save entries
     */
    EntrySelection(List<CacheUse> uses, Predicate<CacheUse> isActive, long nowMicros) {
        maxBytes =
                uses.isEmpty() || uses.getFirst().getMaxCacheBytes() == 0
                        ? Long.MAX_VALUE
                        : uses.getFirst().getMaxCacheBytes();
        for (CacheUse use : uses) {
            if (isActive.test(use)) {
                activeKeyIds.addAll(use.getKeyIdsList());
            } else if (use.getExpiryMicros() <= nowMicros) {
                expiredUses.add(use);
                continue;
            }
            use.getKeyIdsList()
                    .forEach(keyId -> lastUseMicrosByKeyId.putIfAbsent(keyId, use.getTimeMicros()));
        }
    }

    boolean isActiveEntry(String entryId) {
        return activeKeyIds.contains(entryId.split("-", 2)[0]);
    }

    /** Returns the entries that stay. {@code descriptors} has the newest first. */
    Set<String> selectEntryIds(List<Descriptor> descriptors) {
        List<Descriptor> usedDescriptors =
                descriptors.stream()
                        .filter(descriptor -> lastUseMicrosByKeyId.containsKey(descriptor.keyId()))
                        .sorted(
                                Comparator.comparingLong(
                                        descriptor ->
                                                -lastUseMicrosByKeyId.getOrDefault(
                                                        descriptor.keyId(), 0L)))
                        .toList();
        Set<String> entryIds = new HashSet<>();
        Set<String> keyIds = new HashSet<>();
        long byteCount = 0;
        for (Descriptor descriptor : usedDescriptors) {
            boolean isNewest = keyIds.add(descriptor.keyId());
            byteCount += isNewest ? descriptor.byteCount() : 0;
            if (activeKeyIds.contains(descriptor.keyId()) || (isNewest && byteCount <= maxBytes)) {
                entryIds.add(descriptor.entryId());
            }
        }
        return entryIds;
    }
}
