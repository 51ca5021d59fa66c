package io.spotline.testbed.simulation;

import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.InputRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Fetches one range of a striped stage, in rounds: from each relay what it has, and the rest from
 * the holders. While many stripes are missing, it first waits for their refill.
 */
final class StripedFetch {
    private static final double RETRY_SECONDS = 0.2;
    private static final double SILENCE_SECONDS = 0.5;
    private static final double MAX_REFILL_SECONDS = 4;
    private static final int REFILL_DIVISOR = 8;

    /** The files that remain in one column, and the fraction of each that the fetch reads. */
    private record Column(int index, double fraction, BitSet fileIds) {}

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final TaskAttempt attempt;
    private final SimulatedStage stage;
    private final LocationTable table;
    private final StripeTable stripes;
    private final Runnable onCompletion;
    private final List<Column> columns = new ArrayList<>();
    private final double startSeconds;
    private int sliceCount;
    private double roundSeconds;

    StripedFetch(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            TaskAttempt attempt,
            int inputIndex,
            StripeTable stripes,
            Runnable onCompletion) {
        this.cluster = cluster;
        this.worker = worker;
        this.attempt = attempt;
        this.stripes = stripes;
        this.onCompletion = onCompletion;
        stage = attempt.partition.stage.getInputStage(attempt.spec, inputIndex);
        table = worker.inputs.getTable(stage);
        startSeconds = cluster.clock.getNowSeconds();
        InputRange range = attempt.spec.getInputs(inputIndex);
        int bucketCount = range.getBucketCount();
        for (int bucket = range.getFirstBucket(), endBucket;
                bucket < range.getEndBucket();
                bucket = endBucket) {
            int index = GridColumns.findColumn(bucketCount, stripes.getColumnCount(), bucket);
            endBucket =
                    Math.min(
                            range.getEndBucket(),
                            GridColumns.computeFirstBucket(
                                    bucketCount, stripes.getColumnCount(), index + 1));
            columns.add(
                    new Column(
                            index,
                            (double) (endBucket - bucket) / bucketCount,
                            stripes.listFileIds(range)));
            sliceCount += columns.getLast().fileIds().cardinality();
        }
    }

    void runRound() {
        if (!attempt.needsInputs()) {
            return;
        }
        columns.removeIf(column -> column.fileIds().isEmpty());
        if (columns.isEmpty()) {
            onCompletion.run();
            return;
        }
        roundSeconds = 0;
        int lackingCount = 0;
        List<BitSet> readableIds = new ArrayList<>();
        for (Column column : columns) {
            BitSet fileIds = (BitSet) column.fileIds().clone();
            fileIds.andNot(stripes.lostIds);
            for (int rowIndex = 0;
                    !fileIds.isEmpty() && rowIndex < stripes.rows.size();
                    rowIndex++) {
                lackingCount += readRelay(column, rowIndex, fileIds);
            }
            readableIds.add(fileIds);
        }
        boolean awaitsRefill =
                lackingCount > sliceCount / REFILL_DIVISOR
                        && cluster.clock.getNowSeconds() < startSeconds + MAX_REFILL_SECONDS;

        for (int index = 0; index < columns.size(); index++) {
            if (awaitsRefill) {
                readableIds.get(index).and(stripes.unstripedIds);
            }
            readableIds.get(index).andNot(stripes.holderlessIds);
            if (!cluster.hasPrivateTables) {
                // Requests to dead holders have no effect then, and a burst causes millions.
                readableIds.get(index).andNot(stripes.unavailableIds);
            }
            readHolders(columns.get(index), readableIds.get(index));
        }
        boolean isComplete = columns.stream().allMatch(column -> column.fileIds().isEmpty());
        worker.scheduleAfter(roundSeconds + (isComplete ? 0 : RETRY_SECONDS), this::runRound);
    }

    /**
     * Removes what the relay delivers from the column and from {@code fileIds}. Returns the count
     * of the rest.
     */
    private int readRelay(Column column, int rowIndex, BitSet fileIds) {
        StripeTable.Row row = stripes.rows.get(rowIndex);
        if (!row.fileIds.intersects(fileIds)) {
            return 0;
        }
        BitSet requestedIds = (BitSet) row.fileIds.clone();
        requestedIds.and(fileIds);
        int requestedCount = requestedIds.cardinality();
        SimulatedWorker relay = stripes.getRelay(rowIndex, column.index());
        if (relay == null || worker.inputs.isAvoided(relay)) {
            return requestedCount;
        }
        if (!worker.canReach(relay)) {
            roundSeconds = Math.max(roundSeconds, SILENCE_SECONDS);
            return requestedCount;
        }
        BitSet lackingIds = (BitSet) requestedIds.clone();
        relay.shards.removeServedIds(stage, column.index(), lackingIds);
        int deliveredCount = requestedCount - lackingIds.cardinality();
        requestedIds.andNot(lackingIds);
        if (relay != worker) {
            double byteCount =
                    column.fraction()
                            * (double) row.byteCount
                            * deliveredCount
                            / row.fileIds.cardinality();
            roundSeconds = Math.max(roundSeconds, worker.machine.fetchFromPeer(relay, byteCount));
        }
        column.fileIds().andNot(requestedIds);
        fileIds.andNot(requestedIds);
        return requestedCount - deliveredCount;
    }

    private void readHolders(Column column, BitSet fileIds) {
        Map<SimulatedWorker, Double> bytesByHolder = new LinkedHashMap<>();
        fileIds.stream()
                .forEach(
                        fileId -> {
                            SimulatedPartition file =
                                    stage.contentsByFileId.get(fileId).partition();
                            SimulatedWorker holder = table.findServingHolder(worker, file);
                            if (holder != null) {
                                bytesByHolder.merge(
                                        holder,
                                        column.fraction() * (double) file.storedBytes,
                                        Double::sum);
                                column.fileIds().clear(fileId);
                            }
                        });
        bytesByHolder.remove(worker);
        bytesByHolder.forEach(
                (holder, byteCount) ->
                        roundSeconds =
                                Math.max(
                                        roundSeconds,
                                        worker.machine.fetchFromPeer(holder, byteCount)));
    }
}
