package io.spotline.scheduler.model;

import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageReport;
import java.util.List;

/** The record count of one stage, and its slowest and its largest task. */
public final class TaskStatistics {
    private long recordCount;
    private long maxMicros;
    private long maxBytes;
    private int slowestIndex;
    private int largestIndex;

    // The sums over the files of the latest task.
    private int taskIndex;
    private long taskMicros;
    private long taskBytes;

    TaskStatistics(List<Partition> partitions) {
        partitions.forEach(
                file ->
                        addFile(
                                file.task.index,
                                file.recordCount,
                                file.computeMicros,
                                file.rawBytes));
    }

    TaskStatistics(StageCompleted record) {
        for (int row = 0; row < record.getDigestsCount(); row++) {
            addFile(
                    RetainedResults.getTaskIndex(record, row),
                    record.getRecordCounts(row),
                    record.getComputeMicros(row),
                    record.getRawBytes(row));
        }
    }

    private void addFile(int index, long fileRecordCount, long computeMicros, long rawBytes) {
        recordCount += fileRecordCount;
        taskMicros = computeMicros + (index == taskIndex ? taskMicros : 0);
        taskBytes = rawBytes + (index == taskIndex ? taskBytes : 0);
        taskIndex = index;
        if (taskMicros > maxMicros) {
            maxMicros = taskMicros;
            slowestIndex = index;
        }
        if (taskBytes > maxBytes) {
            maxBytes = taskBytes;
            largestIndex = index;
        }
    }

    public void addToReport(StageReport.Builder report) {
        report.setRecordCount((double) recordCount)
                .setMaxTaskSeconds(maxMicros / 1e6)
                .setSlowestPartitionIndex(slowestIndex)
                .setMaxPartitionBytes((double) maxBytes)
                .setLargestPartitionIndex(largestIndex);
    }
}
