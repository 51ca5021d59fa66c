package io.spotline.execution.local;

import io.spotline.execution.TaskFailedException;
import io.spotline.protocol.SideOutputs;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.RejectedRecord;
import io.spotline.protocol.message.RejectsOutput;

/** Fails a local run at the first bad record beyond the limit of {@code allowBadRecords}. */
final class RejectedRecordLimit {
    private final RejectsOutput output;
    private int recordCount;

    RejectedRecordLimit(RejectsOutput output) {
        this.output = output;
    }

    void addStage(SideOutputs.StageSum stageSum) throws TaskFailedException {
        for (RejectedRecord record : stageSum.sum().getRejectedRecordsList()) {
            if (++recordCount > output.getMaxRecordCount()) {
                throw new TaskFailedException(
                        FailureKind.FAILURE_KIND_FATAL,
                        SideOutputs.describeExcess(record, output)
                                .setStageName(stageSum.stage().getName())
                                .build(),
                        null);
            }
        }
    }
}
