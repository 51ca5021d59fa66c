package io.spotline.scheduler.model;

import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageReport;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The counters and rejected records of one stage: of its results so far, and then of its record.
 */
public final class StageSideOutput {
    private final StageRun stage;
    private final Map<String, Long> counters = new TreeMap<>();
    private int rejectedRecordCount;
    private @Nullable SideOutput total;

    StageSideOutput(StageRun stage) {
        this.stage = stage;
    }

    /** Adds the side output of {@code file}, or subtracts it if {@code sign} is -1. */
    void addFile(Partition file, int sign) {
        if (total == null && file.sideOutput != null) {
            file.sideOutput.visitCounters(
                    (name, value) -> counters.merge(name, sign * value, Long::sum));
            addRejectedRecordCount(
                    sign * file.sideOutput.getOtherFields().getRejectedRecordsCount());
        }
    }

    private void addRejectedRecordCount(int count) {
        rejectedRecordCount += count;
        // The job counts those of a branch once that has completed.
        if (stage.branch == null) {
            stage.job.addRejectedRecordCount(count);
        } else {
            stage.branch.rejectedRecordCount += count;
        }
    }

    /** Replaces the values by those of {@code record}, which no later result changes. */
    public void adoptTotal(StageCompleted record) {
        total = record.getSideOutput();
        counters.clear();
        addRejectedRecordCount(total.getRejectedRecordsCount() - rejectedRecordCount);
    }

    /** Returns the sum over the tasks that have a result. */
    public SideOutput sumResults() {
        if (total != null) {
            return total;
        }
        SideOutput.Builder sum =
                SideOutputs.sumParts(
                        stage.results.listFiles().stream()
                                .map(file -> file.sideOutput)
                                .filter(Objects::nonNull)
                                .map(FileSideOutput::getOtherFields)
                                .toList())
                        .toBuilder();
        visitNonzeroCounters(sum::putCounters);
        return sum.build();
    }

    private void visitNonzeroCounters(ObjLongConsumer<String> visitor) {
        (total != null ? total.getCountersMap() : counters)
                .forEach(
                        (name, value) -> {
                            if (value != 0) {
                                visitor.accept(name, value);
                            }
                        });
    }

    public void addToReport(StageReport.Builder report) {
        report.setRejectedRecordCount(rejectedRecordCount);
        visitNonzeroCounters(report::putCounters);
    }
}
