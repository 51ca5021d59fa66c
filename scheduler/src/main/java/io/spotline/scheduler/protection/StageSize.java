package io.spotline.scheduler.protection;

import io.spotline.scheduler.model.StageRun;
import java.util.Comparator;

/** The expected totals of a stage when it is complete. */
record StageSize(double storedBytes, double rawBytes, double slotSeconds) {
    /** Before its first result, a stage is assumed to resemble its largest input. */
    static StageSize estimateSize(StageRun stage) {
        if (stage.results.count > 0) {
            double scale = 1 / stage.results.getFinishedFraction();
            return new StageSize(
                    scale * stage.results.storedBytes,
                    scale * stage.results.rawBytes,
                    scale * stage.results.computeMicros / 1e6);
        }
        return stage.inputs.stream()
                .max(Comparator.comparingLong(input -> input.results.rawBytes))
                .filter(input -> input.results.count > 0 && !stage.plan.hasSource())
                .map(StageSize::estimateSize)
                .orElse(new StageSize(0, 0, 0));
    }
}
