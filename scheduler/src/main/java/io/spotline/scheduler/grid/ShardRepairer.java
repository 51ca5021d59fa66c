package io.spotline.scheduler.grid;

import io.spotline.plan.GridColumns;
import io.spotline.protocol.message.AttemptRelays;
import io.spotline.protocol.message.Relays;
import io.spotline.protocol.message.ShardOrder;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.TransferOutcome;
import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.CheckpointState;
import io.spotline.scheduler.model.Codeword;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.JobListener;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import io.spotline.scheduler.transfer.CopyPlacement;
import io.spotline.scheduler.transfer.Replicator;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Gives each file of a striped stage that is in use one holder, and each of its shards to the relay
 * of its cell. A holder sends the missing shards, and a file without a holder is decoded first.
 */
public final class ShardRepairer implements JobListener {
    private static final int MAX_DECODINGS_PER_WORKER = 2;

    /**
     * A decoding waits for its slowest relay, so a worker runs more of those that tasks wait for,
     * while their files take up to {@link #MAX_AWAITED_DECODING_BYTES}.
     */
    private static final int MAX_AWAITED_DECODINGS_PER_WORKER = 12;

    private static final long MAX_AWAITED_DECODING_BYTES = 64L << 20;

    /** After that, a file's missing shards wait for another change of its row's relays. */
    private static final int MAX_FAILED_SEND_COUNT = 3;

    /** After that, the file counts as lost. */
    private static final int MAX_FAILED_DECODING_COUNT = 3;

    private static final long RETRY_INTERVAL_MICROS = 500_000;
    private static final long WIDE_PARITY_DELAY_MICROS = 1_500_000;

    /**
     * While this fraction of a stage in use waits for decoders, and for a delay after that, the
     * survivors of a burst repair only what tasks wait for.
     */
    private static final double MIN_BURST_FRACTION = 0.05;

    private static final long BURST_REPAIR_DELAY_MICROS = 5_000_000;

    private record Decoding(Codeword codeword, WorkerState worker) {}

    private record OrderKey(
            WorkerState holder, GridRow row, BitSet shardIndexes, boolean isBackground) {}

    private final Map<Long, Decoding> decodingsById = new LinkedHashMap<>();
    private final Set<Codeword> decodedCodewords = new HashSet<>();
    private final Map<WorkerState, Integer> decodingCounts = new HashMap<>();

    /** The shard count for which each grid's relays and files were last examined. */
    private final Map<StageGrid, Integer> shardCountsByGrid = new HashMap<>();

    /** The time of each running stage's latest batch of parity. */
    private final Map<StageGrid, Long> batchMicrosByGrid = new HashMap<>();

    private final Set<Partition> deferredFiles = new LinkedHashSet<>();
    private final DecodingQueue decodingQueue = new DecodingQueue();
    private final Fleet fleet;
    private final ShardCatalog catalog;
    private final GridPlacement placement;
    private final Replicator replicator;
    private final Outbox outbox;
    private long nextRetryMicros;
    private long backgroundRepairMicros;

    public ShardRepairer(
            Fleet fleet,
            ShardCatalog catalog,
            GridPlacement placement,
            Replicator replicator,
            Outbox outbox) {
        this.replicator = replicator;
        this.fleet = fleet;
        this.catalog = catalog;
        this.placement = placement;
        this.outbox = outbox;
    }

    /** Stripes the later results of {@code stage} as they are written, and the earlier ones now. */
    public void startStriping(StageRun stage) {
        catalog.createGrid(stage, placement.prepareGrid());
    }

    /** Call in each pass before leases, which name the relays. */
    public void repairGrids() {
        Map<StageGrid, Set<Partition>> changedFilesByGrid = catalog.getChangedFilesByGrid();
        boolean mayHaveVacancy = catalog.takeVacancySignal();
        if (outbox.getNowMicros() >= nextRetryMicros) {
            nextRetryMicros = outbox.getNowMicros() + RETRY_INTERVAL_MICROS;
            mayHaveVacancy = true;
            shardCountsByGrid.keySet().retainAll(changedFilesByGrid.keySet());
            batchMicrosByGrid.keySet().retainAll(changedFilesByGrid.keySet());
            retryDeferredFiles();
        }
        if (mayHaveVacancy && !changedFilesByGrid.isEmpty()) {
            placement.updatePositions();
        }
        for (Map.Entry<StageGrid, Set<Partition>> entry : changedFilesByGrid.entrySet()) {
            StageGrid grid = entry.getKey();
            int shardCount = chooseShardCount(grid);
            if (shardCount > grid.countBaseShards()) {
                batchMicrosByGrid.put(grid, outbox.getNowMicros());
            }
            Integer previousCount = shardCountsByGrid.put(grid, shardCount);
            boolean isWider = shardCount > (previousCount == null ? 0 : previousCount);
            if (isWider && previousCount != null && previousCount == 0) {
                grid.evictedRelays.clear();
            }
            if (isWider) {
                grid.stage.streamFiles().forEach(catalog::markChanged);
            }
            if (shardCount > 0) {
                if (isWider || mayHaveVacancy) {
                    assignRelays(grid, shardCount);
                }
                if (previousCount == null) {
                    grid.stage.attempts.forEach(this::sendRelays);
                }
                repairFiles(grid, shardCount, entry.getValue());
            }
        }
        decodingQueue.offerFiles(
                grid -> grid.stage.hasActiveReader() ? 0 : grid.stage.isFrontier() ? 1 : 2,
                this::tryStartDecoding);
        if (decodingQueue.findMaxWaitingFraction(grid -> isInUse(grid.stage))
                > MIN_BURST_FRACTION) {
            backgroundRepairMicros = outbox.getNowMicros() + BURST_REPAIR_DELAY_MICROS;
        }
    }

    /**
     * Without relays, the last of the attempts that precede the grid would complete the stage
     * before its stripes are sent, and every reader would connect to that attempt's worker. See
     * journal/source-tails.md.
     */
    private void sendRelays(Attempt attempt) {
        Relays relays = attempt.describeRelays();
        if (relays != null) {
            outbox.getMessage(attempt.worker)
                    .addAttemptRelays(
                            AttemptRelays.newBuilder().setAttemptId(attempt.id).setRelays(relays));
        }
    }

    private void retryDeferredFiles() {
        deferredFiles.forEach(catalog::markChanged);
        deferredFiles.clear();
    }

    /** Returns 0 for a stage that nothing reads and the policy does not repair. */
    private int chooseShardCount(StageGrid grid) {
        StageRun stage = grid.stage;
        // Full disks have room only for the levels that the rebuild is at.
        if (!grid.evictedRelays.isEmpty() && stage.isBehindDeepRebuild()) {
            return 0;
        }
        boolean isRepaired =
                (stage.copies.targetCount > 0 && outbox.getNowMicros() >= backgroundRepairMicros)
                        || isInUse(stage)
                        || stage.checkpoint.state == CheckpointState.PENDING
                        || !stage.attempts.isEmpty();
        if (!isRepaired || stage.job.isEnding) {
            return 0;
        }
        return isParityDue(grid) ? grid.countTargetShards() : grid.countBaseShards();
    }

    /** Holders send the parity for bursts in batches, and not during the readers' first fetches. */
    private boolean isParityDue(StageGrid grid) {
        StageRun stage = grid.stage;
        long dueMicros =
                stage.isCompleted()
                        ? stage.progress.endMicros + (grid.isShuffle ? WIDE_PARITY_DELAY_MICROS : 0)
                        : batchMicrosByGrid.getOrDefault(grid, stage.progress.startMicros)
                                + stage.copies.parityIntervalMicros;
        return outbox.getNowMicros() >= Math.max(dueMicros, backgroundRepairMicros);
    }

    private static boolean isInUse(StageRun stage) {
        return stage.isFrontier() || stage.hasActiveReader();
    }

    private void assignRelays(StageGrid grid, int shardCount) {
        grid.getRow(placement.getRowCount() - 1);
        // Every row gets its data cells first, which readers need.
        for (int shardIndex = 0; shardIndex < shardCount; shardIndex++) {
            for (GridRow row : grid.rows) {
                WorkerState relay =
                        row.getRelay(shardIndex) == null
                                ? placement.chooseRelay(row, shardIndex)
                                : null;
                if (relay != null) {
                    catalog.setRelay(new GridRow.Cell(row, shardIndex), relay);
                }
            }
        }
    }

    private void repairFiles(StageGrid grid, int shardCount, Set<Partition> changedFiles) {
        if (changedFiles.isEmpty()) {
            return;
        }
        Map<OrderKey, ShardOrder.Builder> ordersByKey = new LinkedHashMap<>();
        boolean isInUse = isInUse(grid.stage);
        for (Partition file : List.copyOf(changedFiles)) {
            if (!file.isCurrent() || !file.isAvailable()) {
                continue;
            }
            if (file.holders.isEmpty()) {
                decodingQueue.addFile(Objects.requireNonNull(file.codeword).row, file);
            } else {
                orderShards(file, grid, shardCount, isInUse, ordersByKey);
            }
        }
        changedFiles.clear();
        ordersByKey.forEach(
                (key, order) ->
                        outbox.getMessage(key.holder())
                                .addShardOrders(
                                        order.setRelays(
                                                        key.row()
                                                                .describeRelays(
                                                                        shardCount,
                                                                        key.shardIndexes()::get))
                                                .setIsBackground(key.isBackground())));
    }

    private void orderShards(
            Partition file,
            StageGrid grid,
            int shardCount,
            boolean isInUse,
            Map<OrderKey, ShardOrder.Builder> ordersByKey) {
        WorkerState holder =
                file.holders.stream()
                        .filter(WorkerState::isHealthy)
                        .findFirst()
                        .orElse(file.holders.getFirst());
        Codeword codeword =
                file.codeword != null
                        ? file.codeword
                        : catalog.createCodeword(file, grid.findRow(holder));
        WorkerState sender = codeword.getSender();
        if (sender != null && file.holders.contains(sender)) {
            return;
        }
        BitSet shardIndexes = codeword.findMissingShards(shardCount);
        codeword.isSendingExhausted =
                shardIndexes.isEmpty() || codeword.getFailedSendCount() >= MAX_FAILED_SEND_COUNT;
        if (codeword.isSendingExhausted) {
            if (!codeword.isDecodable()) {
                replicator.markChanged(file);
            }
            return;
        }
        // Stripes that readers wait for go first, without the parity for bursts.
        boolean isUrgent =
                isInUse && grid.isShuffle && shardIndexes.nextSetBit(0) < grid.columnCount;
        if (isUrgent) {
            shardIndexes.clear(grid.countBaseShards(), GridColumns.MAX_SHARD_COUNT);
        }
        codeword.startSend(holder, shardIndexes);
        ordersByKey
                .computeIfAbsent(
                        new OrderKey(holder, codeword.row, shardIndexes, !isUrgent),
                        _ -> ShardOrder.newBuilder())
                .addKeys(file.createKey())
                .addDigests(file.digest);
    }

    /** Returns false if {@code file} has to wait because its decoders are busy. */
    private boolean tryStartDecoding(Partition file) {
        Codeword codeword = file.codeword;
        if (codeword == null
                || decodedCodewords.contains(codeword)
                || !file.holders.isEmpty()
                || !file.isCurrent()
                || !file.isAvailable()) {
            return true;
        }
        if (chooseShardCount(codeword.row.grid) == 0) {
            catalog.markChanged(file);
            return true;
        }
        WorkerState worker =
                chooseDecoder(placement.streamProducers(codeword.row), file)
                        .or(
                                () ->
                                        placement
                                                        .streamProducers(codeword.row)
                                                        .anyMatch(other -> canDecode(other, file))
                                                ? Optional.empty()
                                                : chooseDecoder(
                                                        fleet.getWorkersByLoad().stream(), file))
                        .orElse(null);
        if (worker == null) {
            if (fleet.getWorkersByLoad().stream().anyMatch(other -> canDecode(other, file))) {
                return false;
            }
            deferredFiles.add(file);
            return true;
        }
        Transfer.Builder transfer =
                file.createTransfer(outbox.createId(), TransferKind.TRANSFER_KIND_DECODE)
                        .setRelays(
                                codeword.row.describeRelays(
                                        codeword.row.getCellCount(), codeword::hasShard));
        decodingsById.put(transfer.getTransferId(), new Decoding(codeword, worker));
        decodedCodewords.add(codeword);
        decodingCounts.merge(worker, 1, Integer::sum);
        outbox.getMessage(worker).addTransfers(transfer);
        return true;
    }

    private Optional<WorkerState> chooseDecoder(Stream<WorkerState> workers, Partition file) {
        int maxCount =
                file.stage.hasActiveReader()
                        ? Math.clamp(
                                MAX_AWAITED_DECODING_BYTES / (1 + file.storedBytes),
                                MAX_DECODINGS_PER_WORKER,
                                MAX_AWAITED_DECODINGS_PER_WORKER)
                        : MAX_DECODINGS_PER_WORKER;
        return workers.filter(
                        worker -> canDecode(worker, file) && countDecodings(worker) < maxCount)
                .min(
                        Comparator.<WorkerState, Boolean>comparing(
                                        worker -> worker.isCold(outbox.getNowMicros()))
                                .thenComparingInt(this::countDecodings)
                                .thenComparingLong(WorkerState::getUsedBytes));
    }

    /** A file that a reader or an upload waits for may fill the disk further than a copy. */
    private static boolean canDecode(WorkerState worker, Partition file) {
        return worker.acceptsData()
                && (file.isRequired()
                        || file.stage.hasActiveReader()
                        || CopyPlacement.hasRoom(worker, file));
    }

    private int countDecodings(WorkerState worker) {
        return decodingCounts.getOrDefault(worker, 0);
    }

    public void finishDecoding(TransferFinished result) {
        Decoding decoding = decodingsById.remove(result.getTransferId());
        if (decoding == null) {
            return;
        }
        Codeword codeword = decoding.codeword();
        endDecoding(decoding);
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SUCCEEDED) {
            return;
        }
        if (result.getOutcome() == TransferOutcome.TRANSFER_OUTCOME_SOURCE_INVALID
                || codeword.recordFailedDecoding() >= MAX_FAILED_DECODING_COUNT) {
            findFile(codeword).ifPresent(catalog::discardCodeword);
        } else {
            findFile(codeword).ifPresent(deferredFiles::add);
        }
    }

    /** A partition can have replaced the run whose decoding was ordered. */
    private static Optional<Partition> findFile(Codeword codeword) {
        return codeword.row.files.stream().filter(file -> file.codeword == codeword).findFirst();
    }

    private void endDecoding(Decoding decoding) {
        decodedCodewords.remove(decoding.codeword());
        decodingCounts.computeIfPresent(
                decoding.worker(), (_, count) -> count == 1 ? null : count - 1);
    }

    /** Call when {@code worker} is lost, drains or is quarantined. */
    public void removeWorker(WorkerState worker) {
        catalog.withdrawRelay(worker);
        removeDecodings(decoding -> decoding.worker() == worker);
    }

    @Override
    public void removeJob(JobRun job) {
        removeDecodings(decoding -> decoding.codeword().row.grid.stage.job == job);
        deferredFiles.removeIf(file -> file.stage.job == job);
        catalog.removeJob(job);
    }

    private void removeDecodings(Predicate<Decoding> predicate) {
        for (Iterator<Decoding> decodings = decodingsById.values().iterator();
                decodings.hasNext(); ) {
            Decoding decoding = decodings.next();
            if (predicate.test(decoding)) {
                decodings.remove();
                endDecoding(decoding);
                findFile(decoding.codeword()).ifPresent(catalog::markChanged);
            }
        }
    }
}
