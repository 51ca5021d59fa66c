package io.spotline.scheduler.model;

import io.spotline.protocol.CommandUsages;
import io.spotline.protocol.message.StageReport;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** The figures of one stage that only {@code accounting} records replicate. */
public final class StageCounters {
    public int rebuiltCount;
    public int restoredCount;

    /** The fraction of its slot time in which the mean task waited for the store. */
    public double storeWaitFraction;

    /** See {@code StageReport.has_differing_results}. */
    public boolean hasDifferingResults;

    public final CommandUsages commands = new CommandUsages();

    /** The reservation after a command was killed for memory; 0 before that. */
    public long raisedMemoryBytes;

    private final Map<String, Double> copiedBytesByCause = new TreeMap<>();

    public void addCopiedBytes(String cause, double byteCount) {
        copiedBytesByCause.merge(cause, byteCount, Double::sum);
    }

    public Map<String, Double> getCopiedBytesByCause() {
        return Collections.unmodifiableMap(copiedBytesByCause);
    }

    public double sumCopiedBytes() {
        return copiedBytesByCause.values().stream().mapToDouble(Double::doubleValue).sum();
    }

    void raiseMemory(long memoryBytes) {
        raisedMemoryBytes = Math.max(raisedMemoryBytes, memoryBytes);
    }

    /** Adds what {@link #inheritReport} reads about commands. */
    public StageReport.Builder describeCommands(StageReport.Builder report) {
        return report.setHasDifferingResults(hasDifferingResults)
                .addAllCommands(commands.listUsages());
    }

    public void recordDifferingResult() {
        hasDifferingResults = true;
    }

    public void recordRebuild() {
        rebuiltCount++;
    }

    public void recordRestore() {
        restoredCount++;
    }

    /** Adds one task's {@code fraction} to the mean, which then covers {@code taskCount} tasks. */
    public void recordStoreWait(double fraction, int taskCount) {
        storeWaitFraction += (fraction - storeWaitFraction) / Math.max(1, taskCount);
    }

    /** Continues from the {@code report} of an earlier leader. */
    void inheritReport(StageReport report) {
        storeWaitFraction = report.getStoreWaitShare();
        rebuiltCount = report.getRebuiltTaskCount();
        hasDifferingResults = report.getHasDifferingResults();
        commands.replaceUsages(report.getCommandsList());
        restoredCount = report.getRestoredTaskCount();
        copiedBytesByCause.putAll(report.getCopiedBytesByCauseMap());
    }
}
