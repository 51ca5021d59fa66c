package io.spotline.execution.task;

import io.spotline.api.Counter;
import io.spotline.execution.external.Dependencies;
import io.spotline.format.sink.TsvValueTracker;
import io.spotline.plan.ConditionalStages;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.HeaderDefinition;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.RejectsOutput;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TsvColumns;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The counts and rejected records of one attempt; see journal/counters.md.
 *
 * <p>Every attempt of a task that is divided by ordinal repeats the operators before the gate. It
 * collects only between the gate's first position of its range and the first one beyond it, so the
 * results of consecutive ranges add up to that of an undivided task.
 */
public final class SideOutputCollector {
    @FunctionalInterface
    private interface CountSink {
        void addCount(int counterIndex, long amount);
    }

    private static final ThreadLocal<@Nullable CountSink> CURRENT = new ThreadLocal<>();

    private final CountSink countSink = this::addCount;
    private final TaskContext task;
    private final List<String> counterNames;
    private final @Nullable RejectsOutput rejectsOutput;
    private final Thread taskThread = Thread.currentThread();
    private final long[] taskThreadCounts;

    /** Of the operators that a function's own threads run when they emit. */
    private final AtomicLongArray otherThreadCounts;

    /** A lookup's extra stages repeat operators of other stages. */
    private final boolean isRepetition;

    private boolean isInRange = true;

    private final TsvValueTracker tsvValues = new TsvValueTracker();

    // Guarded by this.
    private final List<SideOutput> parts = new ArrayList<>();
    private final Dependencies dependencies = new Dependencies();
    private final List<DependencySummary> partSummaries = new ArrayList<>();
    private final DefinitionFilter definitionFilter = new DefinitionFilter();
    private int badRecordCount;

    /** Call on the task's thread. */
    SideOutputCollector(TaskContext task, StageGraph graph) {
        this.task = task;
        counterNames = graph.getCounterNamesList();
        rejectsOutput = graph.hasRejectsOutput() ? graph.getRejectsOutput() : null;
        taskThreadCounts = new long[counterNames.size()];
        otherThreadCounts = new AtomicLongArray(counterNames.size());
        isRepetition = ConditionalStages.isConditional(task.getStage());
    }

    /** Returns the counter at {@code counterIndex} of {@code StageGraph.counter_names}. */
    public static Counter createCounter(String name, int counterIndex) {
        return new IndexedCounter(name, counterIndex);
    }

    private record IndexedCounter(String name, int counterIndex) implements Counter {
        @Override
        public void add(long amount) {
            CountSink sink = CURRENT.get();
            if (sink == null) {
                throw new IllegalStateException(
                        ("The counter \"%s\" cannot count each record once here. Use it in a function that"
                                        + " processes records, on the thread that calls the function; not in Job.define,"
                                        + " the key function of a sort or a lookup table, emitKeys, a comparator, or a FileSink's"
                                        + " functions up to withHeaders")
                                .formatted(name));
            }
            sink.addCount(counterIndex, amount);
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private void addCount(int counterIndex, long amount) {
        if (!isInRange) {
            return;
        }
        if (taskThread == Thread.currentThread()) {
            taskThreadCounts[counterIndex] += amount;
        } else {
            otherThreadCounts.addAndGet(counterIndex, amount);
        }
    }

    /**
     * Runs {@code action} with counters that add to {@code collector}, or that throw if it is null.
     */
    public static <T> T callWithCollector(
            @Nullable SideOutputCollector collector, Supplier<T> action) {
        return callWithSink(collector == null ? null : collector.countSink, action);
    }

    /** Runs {@code action}, which repeats a counted call, with counters that add nothing. */
    public static <T> T callIgnoringCounts(Supplier<T> action) {
        return callWithSink((_, _) -> {}, action);
    }

    private static <T> T callWithSink(@Nullable CountSink sink, Supplier<T> action) {
        CountSink previous = CURRENT.get();
        CURRENT.set(sink);
        try {
            return action.get();
        } finally {
            CURRENT.set(previous);
        }
    }

    /** Like {@link #callWithCollector}, without a result. */
    public static void runWithCollector(@Nullable SideOutputCollector collector, Runnable action) {
        callWithCollector(
                collector,
                () -> {
                    action.run();
                    return true;
                });
    }

    public void setInRange(boolean isInRange) {
        this.isInRange = isInRange;
    }

    boolean allowsBadRecords() {
        return rejectsOutput != null;
    }

    /** Fails the task if this attempt alone has seen more bad records than the job allows. */
    synchronized void addRejectedRecord(RejectedRecord record) {
        RejectsOutput output = Objects.requireNonNull(rejectsOutput);
        if (++badRecordCount > output.getMaxRecordCount()) {
            throw task.recordFailure(
                    FailureKind.FAILURE_KIND_FATAL,
                    SideOutputs.describeExcess(record, output).setIsTaskDefect(true),
                    null);
        }
        if (isInRange) {
            addPart(SideOutput.newBuilder().addRejectedRecords(record).build());
        }
    }

    public synchronized void addHeaderDefinition(HeaderDefinition definition) {
        definitionFilter
                .filterDefinition(definition)
                .filter(_ -> isInRange)
                .ifPresent(
                        result ->
                                addPart(
                                        SideOutput.newBuilder()
                                                .addHeaderDefinitions(result)
                                                .build()));
    }

    synchronized void addPart(SideOutput part) {
        parts.add(part);
        if (part.hasDependencies()) {
            partSummaries.add(part.getDependencies());
        }
    }

    /** Returns the tracker for a named file's records. Each range reports its own values. */
    public TsvValueTracker getTsvValues() {
        return tsvValues;
    }

    public void addTsvColumns(TsvColumns columns) {
        addPart(SideOutput.newBuilder().setTsvColumns(columns).build());
    }

    /** Unlike counts, these are in every later result, because a command can span ranges. */
    public synchronized void addDependencies(Dependencies added) {
        dependencies.addDependencies(added);
    }

    /** Returns what has been collected since the previous call. */
    synchronized SideOutput takeSideOutput() {
        SideOutput.Builder counts = SideOutput.newBuilder();
        for (int index = 0; index < taskThreadCounts.length; index++) {
            long count = taskThreadCounts[index] + otherThreadCounts.getAndSet(index, 0);
            taskThreadCounts[index] = 0;
            if (count != 0) {
                counts.putCounters(counterNames.get(index), count);
            }
        }
        TsvColumns columns = tsvValues.takeColumns();
        if (!columns.equals(TsvColumns.getDefaultInstance())) {
            counts.setTsvColumns(columns);
        }
        parts.add(counts.build());
        SideOutput sum = SideOutputs.sumParts(isRepetition ? List.of() : parts);
        parts.clear();
        DependencySummary summary = summarizeDependencies();
        return summary.equals(DependencySummary.getDefaultInstance())
                ? sum
                : sum.toBuilder().setDependencies(summary).build();
    }

    private DependencySummary summarizeDependencies() {
        DependencySummary.Builder summary =
                DependencySummary.newBuilder().setUnprovenReason(dependencies.getUnprovenReason());
        DependencyRecord record = dependencies.createRecord();
        if (record.getDependenciesCount() > 0) {
            summary.addRecordIds(task.getEnvironment().storeDependencyRecord(record));
        }
        return DependencyRecords.combineSummaries(
                Stream.concat(partSummaries.stream(), Stream.of(summary.build())).toList());
    }
}
