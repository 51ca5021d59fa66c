package io.spotline.scheduler.grid;

import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.GridPosition;
import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.StageGrid;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the workers at positions in about as many rows as columns, and chooses relays from them. A
 * worker keeps its position from stage to stage, and so its connections.
 */
public final class GridPlacement {
    private static final int MAX_COLUMN_COUNT = 32;

    /** The grid gets another shape if the fleet is outside these multiples of its positions. */
    private static final double MIN_OCCUPANCY = 0.3;

    private static final double MAX_OCCUPANCY = 1.25;

    /**
     * A column that has lost most of its workers passes the cells beyond this multiple of the mean
     * on.
     */
    private static final double MAX_LOAD_FACTOR = 1.5;

    /** Workers refuse shards at 80% of their disk budget. */
    private static final double MAX_DISK_FRACTION = 0.7;

    private final Fleet fleet;
    private final Outbox outbox;
    private final RefillBacklogs refills;
    private final Set<WorkerState> placedWorkers = new HashSet<>();

    /** Row by row. */
    private @Nullable WorkerState[] positions = {};

    private int columnCount;
    private int rowCount;
    private int fleetCursor;

    public GridPlacement(Fleet fleet, Outbox outbox) {
        this.fleet = fleet;
        this.outbox = outbox;
        refills = new RefillBacklogs(outbox);
    }

    public static int chooseColumnCount(int workerCount) {
        return Math.clamp(Math.round(Math.sqrt(workerCount)), 2, MAX_COLUMN_COUNT);
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns the column count for a new stage, after a change of shape if the fleet needs one. */
    int prepareGrid() {
        int workerCount = fleet.getWorkersByLoad().size();
        if (positions.length == 0
                || workerCount < MIN_OCCUPANCY * positions.length
                || workerCount > MAX_OCCUPANCY * positions.length) {
            int newColumnCount = chooseColumnCount(workerCount);
            changeShape(Math.max(1, workerCount / newColumnCount), newColumnCount);
        }
        updatePositions();
        return columnCount;
    }

    /**
     * Continues with the positions that an earlier leader used for {@code grid}, if there are none.
     */
    void inheritPositions(StageGrid grid) {
        if (positions.length == 0) {
            changeShape(grid.rows.size(), grid.columnCount);
            // A substitute has several cells. It keeps its connections only in the row that it had.
            inheritCells(
                    grid,
                    (relay, index) -> sendsToRow(relay, createPosition(index).relayRowIndex()));
            inheritCells(grid, (_, _) -> true);
        }
    }

    private void inheritCells(StageGrid grid, BiPredicate<WorkerState, Integer> filter) {
        for (int index = 0; index < positions.length; index++) {
            WorkerState relay = grid.getRow(index / columnCount).getRelay(index % columnCount);
            if (relay != null
                    && positions[index] == null
                    && !placedWorkers.contains(relay)
                    && filter.test(relay, index)) {
                placeWorker(relay, index);
            }
        }
    }

    private static boolean sendsToRow(WorkerState worker, int rowIndex) {
        return worker.partitions.stream()
                .anyMatch(file -> file.codeword != null && file.codeword.row.index == rowIndex);
    }

    private void changeShape(int newRowCount, int newColumnCount) {
        rowCount = newRowCount;
        columnCount = newColumnCount;
        positions = new WorkerState[rowCount * columnCount];
        placedWorkers.clear();
    }

    /** Gives vacant positions to the workers without one. Any further workers share positions. */
    void updatePositions() {
        if (positions.length == 0) {
            return;
        }
        refills.removeExpiredEntries();
        int[] workerCounts = new int[columnCount];
        for (int index = 0; index < positions.length; index++) {
            WorkerState worker = positions[index];
            if (worker != null && !canRelay(worker)) {
                positions[index] = null;
                placedWorkers.remove(worker);
            } else if (worker != null) {
                workerCounts[index % columnCount]++;
            }
        }
        int sharedCount = 0;
        List<Integer> filledIndexes = new ArrayList<>();
        for (WorkerState worker : listUnplacedWorkers()) {
            if (placedWorkers.size() < positions.length) {
                int index = findVacancy(workerCounts);
                workerCounts[index % columnCount]++;
                placeWorker(worker, index);
                filledIndexes.add(index);
            } else {
                worker.gridPosition =
                        createPosition(sharedCount++ * (columnCount + 1) % positions.length);
            }
        }
        introduceNeighbors(filledIndexes);
    }

    /**
     * Lets the workers at {@code filledIndexes} and their neighbors connect before a stage waits
     * for that: the first requests to a new worker take seconds on a busy machine.
     */
    private void introduceNeighbors(List<Integer> filledIndexes) {
        BitSet isFilled = new BitSet();
        filledIndexes.forEach(isFilled::set);
        for (int index : filledIndexes) {
            int row = index / columnCount;
            for (int distance = 1; distance < rowCount; distance++) {
                int otherIndex = (index + distance * columnCount) % positions.length;
                introducePeer(index, otherIndex);
                if (!isFilled.get(otherIndex)) {
                    introducePeer(otherIndex, index);
                }
            }
            for (int distance = 1; distance < columnCount && rowCount > 1; distance++) {
                int column = (index + distance) % columnCount;
                introducePeer(index, (row + 1) % rowCount * columnCount + column);
                int producerIndex = (row + rowCount - 1) % rowCount * columnCount + column;
                if (!isFilled.get(producerIndex)) {
                    introducePeer(producerIndex, index);
                }
            }
        }
    }

    private void introducePeer(int clientIndex, int serverIndex) {
        WorkerState client = positions[clientIndex];
        WorkerState server = positions[serverIndex];
        if (client != null && server != null) {
            outbox.getMessage(client).addNeighbors(server.peer);
        }
    }

    /** Alternates between the pools, so that each row is spread over them. */
    private List<WorkerState> listUnplacedWorkers() {
        Map<String, List<WorkerState>> workersByPool = new TreeMap<>();
        for (WorkerState worker : fleet.getWorkers()) {
            if (canRelay(worker) && !placedWorkers.contains(worker)) {
                workersByPool.computeIfAbsent(worker.pool, _ -> new ArrayList<>()).add(worker);
            }
        }
        record Entry(WorkerState worker, double order) {}
        List<Entry> entries = new ArrayList<>();
        for (List<WorkerState> workers : workersByPool.values()) {
            for (int index = 0; index < workers.size(); index++) {
                entries.add(new Entry(workers.get(index), (index + 0.5) / workers.size()));
            }
        }
        entries.sort(Comparator.comparingDouble(Entry::order));
        return entries.stream().map(Entry::worker).toList();
    }

    /**
     * Returns the first vacancy of the column with the fewest workers. Each row starts at another
     * column, so that the pools alternate within columns too.
     */
    private int findVacancy(int[] workerCounts) {
        int firstColumn =
                new SplittableRandom(placedWorkers.size() / columnCount).nextInt(columnCount);
        int index = firstColumn;
        for (int distance = 1; distance < columnCount; distance++) {
            int column = (firstColumn + distance) % columnCount;
            index = workerCounts[column] < workerCounts[index] ? column : index;
        }
        while (positions[index] != null) {
            index += columnCount;
        }
        return index;
    }

    private void placeWorker(WorkerState worker, int index) {
        positions[index] = worker;
        placedWorkers.add(worker);
        worker.gridPosition = createPosition(index);
    }

    private GridPosition createPosition(int index) {
        return new GridPosition(
                (index / columnCount + 1) % rowCount,
                index % columnCount,
                (double) (index % columnCount) / columnCount);
    }

    private static boolean canRelay(WorkerState worker) {
        return worker.isRegistered && worker.isHealthy() && !worker.isDraining;
    }

    /** Returns null if no worker accepts the cell. */
    @Nullable WorkerState chooseRelay(GridRow row, int shardIndex) {
        boolean isRefill = shardIndex < row.getCellCount();
        WorkerState relay =
                findRelay(row, shardIndex, isRefill ? refills::getBacklogMicros : _ -> 0);
        if (relay != null && isRefill) {
            refills.addCell(relay, row);
        }
        return relay;
    }

    /**
     * Returns the worker at the cell's position, else another of that column, else any, or null. A
     * worker with a refill backlog comes after the others of its column.
     */
    private @Nullable WorkerState findRelay(
            GridRow row, int shardIndex, ToLongFunction<WorkerState> backlogMicros) {
        int parityIndex = shardIndex - row.grid.columnCount;
        int firstRow = row.index + (parityIndex < 0 ? 0 : 1 + parityIndex / columnCount);
        // The first parity shards of different rows go to different columns.
        int column =
                parityIndex < 0
                        ? shardIndex * columnCount / row.grid.columnCount
                        : (parityIndex + row.index * StageGrid.countBaseParityShards(columnCount))
                                % columnCount;
        WorkerState owner = positions[firstRow % rowCount * columnCount + column];
        // A new JVM serves stripes for seconds, and its whole column would wait.
        Predicate<WorkerState> isSlow =
                worker -> parityIndex < 0 && worker.isCold(outbox.getNowMicros());
        if (owner != null
                && acceptsCell(owner, row)
                && !isSlow.test(owner)
                && backlogMicros.applyAsLong(owner) == 0) {
            return owner;
        }
        // Only this stage's cells count: a young worker has few of all stages, and would get every
        // vacancy.
        double maxCellCount =
                1
                        + MAX_LOAD_FACTOR
                                * rowCount
                                * Math.max(row.getCellCount(), row.grid.columnCount)
                                / Math.max(1, placedWorkers.size());
        Predicate<WorkerState> hasRoom =
                worker -> acceptsCell(worker, row) && row.grid.countCells(worker) < maxCellCount;
        return IntStream.range(firstRow, firstRow + rowCount)
                .mapToObj(rowIndex -> positions[rowIndex % rowCount * columnCount + column])
                .filter(Objects::nonNull)
                .filter(hasRoom)
                .min(
                        Comparator.<WorkerState, Boolean>comparing(isSlow::test)
                                .thenComparingInt(
                                        worker ->
                                                parityIndex < 0
                                                        ? row.grid.countDataCells(worker)
                                                        : 0)
                                .thenComparingLong(backlogMicros)
                                .thenComparing(worker -> worker != owner)
                                .thenComparingInt(row.grid::countCells))
                .or(() -> chooseAnyRelay(hasRoom))
                .or(() -> chooseAnyRelay(worker -> acceptsCell(worker, row)))
                .orElse(null);
    }

    private Optional<WorkerState> chooseAnyRelay(Predicate<WorkerState> filter) {
        List<WorkerState> workers = List.copyOf(fleet.getWorkers());
        for (int count = 0; count < workers.size(); count++) {
            fleetCursor = (fleetCursor + 1) % workers.size();
            if (filter.test(workers.get(fleetCursor))) {
                return Optional.of(workers.get(fleetCursor));
            }
        }
        return Optional.empty();
    }

    private static boolean acceptsCell(WorkerState worker, GridRow row) {
        return canRelay(worker)
                && worker.getClaimedFraction() < MAX_DISK_FRACTION
                && !row.hasRelay(worker)
                && !row.grid.evictedRelays.contains(worker);
    }

    /** Returns the workers that send to {@code row}, and so have connections to its relays. */
    Stream<WorkerState> streamProducers(GridRow row) {
        int firstIndex = (row.index + rowCount - 1) % rowCount * columnCount;
        return Arrays.stream(positions, firstIndex, firstIndex + columnCount)
                .filter(Objects::nonNull);
    }
}
