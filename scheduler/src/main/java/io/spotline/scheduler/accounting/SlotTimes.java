package io.spotline.scheduler.accounting;

import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.SlotPeriods;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.StageRun;
import java.util.function.LongBinaryOperator;

/** The time for which the latest attempts of {@code job} held the slots of a registering worker. */
record SlotTimes(JobRun job, Registration registration) {
    /** Returns the slot time in the last {@code durationMicros}. */
    long sumRecentMicros(long durationMicros) {
        return sumMicros(
                (slotMicros, ageMicros) ->
                        Math.max(0, Math.min(durationMicros - ageMicros, slotMicros)));
    }

    /** Returns the whole slot time of the attempts that ran in the last {@code durationMicros}. */
    long sumMicrosOfRecentAttempts(long durationMicros) {
        return sumMicros((slotMicros, ageMicros) -> ageMicros <= durationMicros ? slotMicros : 0);
    }

    /** {@code selector} takes an attempt's slot time and the time since it left its slot. */
    private long sumMicros(LongBinaryOperator selector) {
        long micros = 0;
        for (RunningTask task : registration.getTasksList()) {
            if (task.getKey().getJobId() == job.id
                    && !task.hasUploadBytes()
                    && !task.getAwaitsPieces()) {
                micros +=
                        getCoreCount(task.getKey().getStageIndex())
                                * selector.applyAsLong(task.getSlotMicros(), 0);
            }
        }
        for (SlotPeriods periods : registration.getSlotPeriodsList()) {
            if (periods.getJobId() != job.id) {
                continue;
            }
            for (int index = 0; index < periods.getSlotMicrosCount(); index++) {
                micros +=
                        getCoreCount(periods.getStageIndexes(index))
                                * selector.applyAsLong(
                                        periods.getSlotMicros(index), periods.getAgeMicros(index));
            }
        }
        return micros;
    }

    private int getCoreCount(int stageIndex) {
        StageRun stage = job.findStage(stageIndex);
        return stage == null ? 0 : stage.demand.coreCount();
    }
}
