package io.spotline.testbed.simulation;

import io.spotline.protocol.message.LocationUpdate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Fetches a table of pieces, with one request per holder, and retries until it is cancelled. */
final class PieceFetch {
    final List<SimulatedPiece> pieces;

    private final SimulatedCluster cluster;
    private final SimulatedWorker worker;
    private final Runnable onCompletion;
    private final List<Integer> missingRows = new ArrayList<>();
    private LocationUpdate table;
    private boolean isCancelled;

    PieceFetch(
            SimulatedCluster cluster,
            SimulatedWorker worker,
            LocationUpdate table,
            Runnable onCompletion) {
        this.cluster = cluster;
        this.worker = worker;
        this.table = table;
        this.onCompletion = onCompletion;
        pieces = table.getPieceIdsList().stream().map(cluster::getPiece).toList();
        IntStream.range(0, pieces.size()).forEach(missingRows::add);
    }

    /** Returns false if {@code newTable} lists other pieces. */
    boolean tryUpdateHolders(LocationUpdate newTable) {
        boolean hasSamePieces = newTable.getPieceIdsList().equals(table.getPieceIdsList());
        if (hasSamePieces) {
            table = newTable;
        }
        return hasSamePieces;
    }

    void cancelFetch() {
        isCancelled = true;
    }

    boolean isComplete() {
        return missingRows.isEmpty();
    }

    void requestPieces() {
        if (isCancelled) {
            return;
        }
        Map<SimulatedWorker, List<Integer>> rowsByHolder = new LinkedHashMap<>();
        for (int row : missingRows) {
            SimulatedWorker holder = findHolder(row);
            if (holder != null) {
                rowsByHolder.computeIfAbsent(holder, _ -> new ArrayList<>()).add(row);
            }
        }
        double maxSeconds = rowsByHolder.isEmpty() ? InputFetcher.FETCH_RETRY_SECONDS : 0;
        for (Map.Entry<SimulatedWorker, List<Integer>> entry : rowsByHolder.entrySet()) {
            if (entry.getKey() != worker) {
                long byteCount =
                        entry.getValue().stream()
                                .mapToLong(row -> pieces.get(row).storedBytes)
                                .sum();
                maxSeconds =
                        Math.max(
                                maxSeconds,
                                worker.machine.fetchFromPeer(
                                        entry.getKey(),
                                        cluster.sampling.scaleRangeBytes((double) byteCount)));
            }
        }
        worker.scheduleAfter(maxSeconds, () -> finishRequests(rowsByHolder));
    }

    private void finishRequests(Map<SimulatedWorker, List<Integer>> rowsByHolder) {
        rowsByHolder.forEach(
                (holder, rows) -> {
                    if (worker.canReach(holder)) {
                        missingRows.removeAll(rows);
                    }
                });
        if (!isComplete()) {
            requestPieces();
        } else if (!isCancelled) {
            onCompletion.run();
        }
    }

    /** Tries the local disk and then the named holders, which report absent and corrupt files. */
    private @Nullable SimulatedWorker findHolder(int row) {
        SimulatedPiece piece = pieces.get(row);
        if (worker.disk.findReplica(piece) != null && worker.readReplica(piece) != null) {
            return worker;
        }
        for (int peerNumber :
                new int[] {table.getPrimaryHolders(row), table.getAlternateHolders(row)}) {
            if (peerNumber != 0) {
                SimulatedWorker holder =
                        cluster.getWorker(table.getPeers(peerNumber - 1).getWorkerId());
                if (worker.inputs.requestReplica(holder, piece)) {
                    return holder;
                }
            }
        }
        return null;
    }
}
