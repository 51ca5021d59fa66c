package io.spotline.testbed.simulation;

import io.spotline.protocol.message.InputRange;
import io.spotline.protocol.message.LocationUpdate;
import io.spotline.protocol.message.Prefetch;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The fetches that one worker has started for tasks without a lease. */
final class WorkerPrefetches {
    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final Map<Key, Fetch> fetchesByKey = new LinkedHashMap<>();

    /** The holder of each announced result of the incomplete stages. */
    private final Map<SimulatedStage, @Nullable SimulatedWorker[]> holdersByStage =
            new LinkedHashMap<>();

    private record Key(SimulatedStage consumer, int inputIndex, InputRange range) {
        SimulatedStage getProducer() {
            return consumer.getInputStage(inputIndex);
        }
    }

    private static final class Fetch {
        final BitSet requestedIndexes = new BitSet();
        int pendingRoundCount;
        Runnable onCompletion = () -> {};
    }

    WorkerPrefetches(SimulatedCluster cluster, SimulatedWorker worker) {
        this.cluster = cluster;
        this.worker = worker;
    }

    void applyUpdate(LocationUpdate update) {
        SimulatedStage stage = cluster.getStage(update.getStage());
        @Nullable SimulatedWorker[] holders =
                holdersByStage.computeIfAbsent(
                        stage, _ -> new @Nullable SimulatedWorker[stage.partitions.length]);
        for (int row = 0; row < update.getPartitionIndexesCount(); row++) {
            int number = update.getPrimaryHolders(row);
            holders[update.getPartitionIndexes(row)] =
                    number == 0
                            ? null
                            : cluster.getWorker(update.getPeers(number - 1).getWorkerId());
        }
        fetchesByKey.forEach(
                (key, fetch) -> {
                    if (key.getProducer() == stage) {
                        startRound(key, fetch, index -> holders[index]);
                    }
                });
    }

    void startPrefetch(Prefetch hint) {
        Key key =
                new Key(
                        cluster.getStage(hint.getConsumer()),
                        hint.getInputIndex(),
                        hint.getRange());
        Fetch fetch = fetchesByKey.computeIfAbsent(key, _ -> new Fetch());
        @Nullable SimulatedWorker[] holders = holdersByStage.get(key.getProducer());
        startRound(
                key,
                fetch,
                holders != null
                        ? index -> holders[index]
                        : worker.inputs.hasTable(key.getProducer())
                                ? worker.inputs.getTable(key.getProducer())::getPrimaryHolder
                                : _ -> null);
    }

    /** Returns false if there is no prefetch. Otherwise fetches the rest of it. */
    boolean adoptPrefetch(TaskAttempt attempt, int inputIndex, Runnable onCompletion) {
        Key key = new Key(attempt.partition.stage, inputIndex, attempt.spec.getInputs(inputIndex));
        Fetch fetch = fetchesByKey.remove(key);
        if (fetch == null) {
            return false;
        }
        fetch.onCompletion = onCompletion;
        startRound(key, fetch, worker.inputs.getTable(key.getProducer())::getPrimaryHolder);
        if (fetch.pendingRoundCount == 0) {
            worker.scheduleAfter(0, onCompletion);
        }
        return true;
    }

    private void startRound(Key key, Fetch fetch, IntFunction<@Nullable SimulatedWorker> holders) {
        InputRange range = key.range();
        BitSet indexes = new BitSet();
        for (int index = fetch.requestedIndexes.nextClearBit(range.getFirstPartition());
                index < range.getEndPartition();
                index = fetch.requestedIndexes.nextClearBit(index + 1)) {
            if (holders.apply(index) != null) {
                indexes.set(index);
            }
        }
        if (indexes.isEmpty()) {
            return;
        }
        fetch.requestedIndexes.or(indexes);
        fetch.pendingRoundCount++;
        SimulatedStage producer = key.getProducer();
        ShuffleHolders round =
                producer.prefetchRounds.computeIfAbsent(
                        indexes,
                        _ -> {
                            ShuffleHolders created =
                                    new ShuffleHolders(cluster.clock, indexes.cardinality());
                            indexes.stream()
                                    .forEach(
                                            index ->
                                                    created.movePartition(
                                                            null, holders.apply(index)));
                            return created;
                        });
        round.startFetch(
                worker,
                producer.profile.storedBytes()
                        * producer.computeFraction(range)
                        * indexes.cardinality()
                        / (range.getEndPartition() - range.getFirstPartition()),
                () -> {
                    if (--fetch.pendingRoundCount == 0) {
                        fetch.onCompletion.run();
                    }
                });
    }

    void dropPrefetches(Predicate<SimulatedStage> consumerFilter) {
        fetchesByKey.keySet().removeIf(key -> consumerFilter.test(key.consumer()));
        holdersByStage
                .keySet()
                .removeIf(
                        stage ->
                                fetchesByKey.keySet().stream()
                                        .noneMatch(key -> key.getProducer() == stage));
    }
}
