package io.spotline.execution.operator;

import io.spotline.execution.shuffle.EntryBuilder;
import io.spotline.execution.shuffle.EntryLayout;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.task.SideOutputCollector;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.HeapSizes;
import java.io.IOException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Builds the table of a step's side input. The worker's other tasks wait meanwhile, so the records
 * are sorted only if they have a value order or exceed the heap limit.
 */
final class TableBuilder<V> {
    /** The approximate heap cost of a record's index, beyond its key. */
    private static final int RECORD_OVERHEAD_BYTES = 64;

    /** A sort holds the encoding of a record too, and a character can take two bytes. */
    private static final int ROW_BYTES_FACTOR = 2;

    /** A table reserves its heap in such steps. A smaller one needs less than its files would. */
    private static final int RESERVATION_STEP_BYTES = 64 << 10;

    /** The result of {@code encodeKey} needs only the key. */
    record Encoding<V>(
            EntryLayout layout,
            Codec<V> codec,
            Function<V, EntryBuilder> encodeKey,
            Function<V, EntryBuilder> encodeEntry) {}

    private final OperatorContext context;
    private final Encoding<V> encoding;
    private final long maxHeapBytes;
    private final boolean mayEvict;
    private final TableBudget.Reservation<BroadcastTable<V>> reservation;
    private HeapTable<V> table = new HeapTable<>();
    // Has the rows with long keys until their range is known.
    private DenseTable.Builder<V> longKeyRows = new DenseTable.Builder<>();
    private @Nullable EntrySorter sorter;
    private long heapBytes;
    private long reservedBytes = RESERVATION_STEP_BYTES;
    private boolean fitsHeap = true;

    /** If {@code mayEvict}, the table can replace others that no task is using. */
    TableBuilder(
            OperatorContext context, Encoding<V> encoding, long maxHeapBytes, boolean mayEvict) {
        this.context = context;
        this.encoding = encoding;
        this.maxHeapBytes = maxHeapBytes;
        this.mayEvict = mayEvict;
        reservation = context.task().getEnvironment().getTableBudget().openReservation();
        context.task().registerResource(reservation::endUse);
    }

    BroadcastTable.Shared<V> buildTable() {
        BroadcastTable.Shared<V> result = null;
        try {
            result = readTable();
            return result;
        } finally {
            if (!(result instanceof ResidentTable)) {
                reservation.releaseTable();
            }
        }
    }

    private BroadcastTable.Shared<V> readTable() {
        // The key function runs on each worker, so it must not count.
        SideOutputCollector.runWithCollector(
                null,
                () -> RecordCollector.readSideInput(context, encoding.codec, this::addRecord));
        if (sorter != null) {
            sorter.sortEntries();
            if (!fitsHeap) {
                return mapTable(sorter);
            }
            table.addGroups(sorter, new EntryBuilder(encoding.layout), encoding.codec);
        }
        reservation.setTable(finishTable());
        return new ResidentTable<>(reservation);
    }

    private BroadcastTable<V> finishTable() {
        DenseTable<V> denseTable = longKeyRows.tryBuildTable();
        if (denseTable != null) {
            return denseTable;
        }
        EntryBuilder entry = new EntryBuilder(encoding.layout);
        longKeyRows.drainRows(
                (value, key) -> {
                    entry.setLongKey(key);
                    table.addValue(entry, value);
                });
        return table.finishTable();
    }

    private void addRecord(V record) {
        try {

            heapBytes +=
                    RECORD_OVERHEAD_BYTES
                            + (record instanceof ResponseCodec.AbsentKey
                                    ? 0
                                    : ROW_BYTES_FACTOR * HeapSizes.estimateBytes(record));
            if (fitsHeap && heapBytes > Math.min(reservedBytes, maxHeapBytes)) {
                reserveHeap();
            }
            if (sorter == null && (!fitsHeap || encoding.layout.hasOrder())) {
                startSorting();
            }
            EntryBuilder entry =
                    (sorter == null ? encoding.encodeKey : encoding.encodeEntry).apply(record);
            heapBytes += entry.getKeyLength();
            if (sorter != null) {
                sorter.addEntry(entry);
            } else if (encoding.layout.hasLongKey()) {
                longKeyRows.addRow(entry.getKeyWord(), record);
            } else {
                table.addValue(entry, record);
            }
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
    }

    private void reserveHeap() {
        reservedBytes = heapBytes + RESERVATION_STEP_BYTES;
        fitsHeap = heapBytes <= maxHeapBytes && reservation.tryResize(reservedBytes, mayEvict);
        if (!fitsHeap) {
            reservation.tryResize(0, /* mayEvict= */ false);
        }
    }

    private void startSorting() {
        EntrySorter newSorter = new EntrySorter(context.task(), encoding.layout);
        Consumer<V> addEntry = value -> newSorter.addEntry(encoding.encodeEntry.apply(value));
        longKeyRows.drainRows((value, _) -> addEntry.accept(value));
        table.drainValues(addEntry);
        longKeyRows = new DenseTable.Builder<>();
        table = new HeapTable<>();
        sorter = newSorter;
    }

    private MappedTable<V> mapTable(EntrySorter entries) {
        TaskContext task = context.task();
        try {
            return new MappedTable<>(
                    task.createScratchFile(),
                    task.createScratchFile(),
                    encoding.layout,
                    entries,
                    encoding.codec,
                    task.getEnvironment());
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
    }
}
