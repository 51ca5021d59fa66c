package io.spotline.worker.task;

import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.Prefetch;
import io.spotline.protocol.message.ReadPriority;
import io.spotline.worker.shuffle.FetchContext;
import io.spotline.worker.shuffle.InputFetch;
import io.spotline.worker.shuffle.LocationTable;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The fetches that one job has started for tasks without a lease. Confined to the worker loop. */
final class Prefetches {
    private final FetchContext context;
    private final Map<Key, Entry> entriesByKey = new HashMap<>();

    private record Key(int consumerIndex, int inputIndex, InputRange range) {}

    private record Entry(
            InputFetch fetch, LocationTable table, int revision, long estimatedBytes) {}

    Prefetches(FetchContext context) {
        this.context = context;
    }

    /** Ignores a {@code hint} beyond the fetch budget, whose input would be written to disk. */
    void startPrefetch(Prefetch hint, LocationTable table) {
        Key key =
                new Key(hint.getConsumer().getStageIndex(), hint.getInputIndex(), hint.getRange());
        long usedBytes = entriesByKey.values().stream().mapToLong(Entry::estimatedBytes).sum();
        if (!entriesByKey.containsKey(key)
                && usedBytes + hint.getEstimatedBytes() <= context.memory().getBudgetBytes()) {
            InputFetch fetch =
                    InputFetch.startFetch(
                            context, table, hint.getRange(), ReadPriority.READ_PRIORITY_PREFETCH);
            entriesByKey.put(
                    key,
                    new Entry(fetch, table, table.getDigestRevision(), hint.getEstimatedBytes()));
        }
    }

    /**
     * Passes a prefetch to the caller, if it has read only digests that the committed {@code table}
     * has too.
     */
    @Nullable InputFetch takeFetch(
            int consumerIndex, int inputIndex, InputRange range, LocationTable table) {
        Entry entry = entriesByKey.remove(new Key(consumerIndex, inputIndex, range));
        if (entry == null) {
            return null;
        }
        if (entry.table() == table
                && entry.revision() == table.getDigestRevision()
                && entry.fetch().getFailure() == null) {
            return entry.fetch();
        }
        entry.fetch().releaseFetch();
        return null;
    }

    boolean isTableInUse(LocationTable table) {
        return entriesByKey.values().stream().anyMatch(entry -> entry.table() == table);
    }

    void dropPrefetches(IntPredicate consumerFilter) {
        Map.copyOf(entriesByKey)
                .forEach(
                        (key, entry) -> {
                            if (consumerFilter.test(key.consumerIndex())) {
                                entriesByKey.remove(key);
                                entry.fetch().releaseFetch();
                            }
                        });
    }
}
