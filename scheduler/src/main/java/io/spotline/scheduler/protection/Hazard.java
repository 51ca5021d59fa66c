package io.spotline.scheduler.protection;

import io.spotline.scheduler.model.HazardRisk;
import io.spotline.scheduler.model.StageRun;
import java.util.List;

/** The kinds of worker loss. The model prices each with the same formula. */
enum Hazard {
    /** One worker, without notice. */
    SINGLE_LOSS,
    /** A large fraction of the fleet, faster than any repair. */
    BURST,
    /** All workers. */
    TOTAL_LOSS;

    static final List<Hazard> ALL = List.of(values());

    HazardRisk getRisk(StageRun stage) {
        return switch (this) {
            case SINGLE_LOSS -> stage.risk.singleLoss;
            case BURST -> stage.risk.burst;
            case TOTAL_LOSS -> stage.risk.totalLoss;
        };
    }
}
