package io.spotline.scheduler.grid;

import io.spotline.scheduler.model.GridRow;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageGrid;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;

/**
 * The files that wait for a free decoder. The files of one row have the same decoders, so a pass
 * examines one waiting file per row, although a burst leaves 100,000 of them on a large fleet.
 */
final class DecodingQueue {
    private final Map<GridRow, Set<Partition>> filesByRow = new LinkedHashMap<>();

    void addFile(GridRow row, Partition file) {
        filesByRow.computeIfAbsent(row, _ -> new LinkedHashSet<>()).add(file);
    }

    /**
     * Returns the largest fraction of its files that waits here, of the grids that match {@code
     * filter}.
     */
    double findMaxWaitingFraction(Predicate<StageGrid> filter) {
        Map<StageGrid, Double> fractionsByGrid = new HashMap<>();
        filesByRow.forEach(
                (row, files) ->
                        fractionsByGrid.merge(
                                row.grid,
                                (double) files.size() / row.grid.stage.partitions.size(),
                                Double::sum));
        return fractionsByGrid.entrySet().stream()
                .filter(entry -> filter.test(entry.getKey()))
                .mapToDouble(Map.Entry::getValue)
                .max()
                .orElse(0);
    }

    /**
     * Offers each row's files to {@code fileHandler} until it declines one, which stays queued. The
     * grids with the lowest rank go first, and later stages before earlier ones.
     */
    void offerFiles(ToIntFunction<StageGrid> getRank, Predicate<Partition> fileHandler) {
        if (filesByRow.isEmpty()) {
            return;
        }
        List<Map.Entry<GridRow, Set<Partition>>> entries =
                filesByRow.entrySet().stream()
                        .sorted(
                                Map.Entry.comparingByKey(
                                        Comparator.<GridRow>comparingInt(
                                                        row -> getRank.applyAsInt(row.grid))
                                                .thenComparingInt(row -> -row.grid.stage.index)))
                        .toList();
        for (Map.Entry<GridRow, Set<Partition>> entry : entries) {
            Iterator<Partition> files = entry.getValue().iterator();
            while (files.hasNext() && fileHandler.test(files.next())) {
                files.remove();
            }
        }
        filesByRow.values().removeIf(Set::isEmpty);
    }
}
