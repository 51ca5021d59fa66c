package io.spotline.scheduler.splitting;

import io.spotline.protocol.message.DivisionKind;
import io.spotline.protocol.message.PositionRange;
import io.spotline.scheduler.model.Partition;
import io.spotline.scheduler.model.StageRun;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;

/** Estimates each worker's speed, relative to the fleet's, from the keys per second of its runs. */
final class WorkerSpeeds {
    /** A new worker has yet to compile the job's code and to open its connections. */
    private static final double NEW_WORKER_SPEED = 0.6;

    /** Uneven keys make a worker look slow or fast, so one stage has a bounded effect. */
    private static final double MAX_SAMPLE_RATIO = 1.5;

    private static final double SAMPLE_WEIGHT = 0.5;

    private static final class Totals {
        double positionCount;
        double micros;

        void addFile(long width, long computeMicros) {
            positionCount += (double) width;
            micros += (double) computeMicros;
        }

        double computeRate() {
            return positionCount / Math.max(1, micros);
        }
    }

    private final Map<WorkerState, Double> speedsByWorker = new HashMap<>();

    double getSpeed(WorkerState worker) {
        return speedsByWorker.getOrDefault(worker, NEW_WORKER_SPEED);
    }

    /**
     * {@code stage} has just completed, so the first holder of nearly every file has computed it.
     */
    void addSamples(StageRun stage) {
        speedsByWorker.keySet().removeIf(worker -> !worker.isRegistered);
        if (stage.plan.getDivision() != DivisionKind.DIVISION_KIND_BY_KEY) {
            return;
        }
        Totals fleetTotals = new Totals();
        Map<WorkerState, Totals> totalsByWorker = new HashMap<>();
        for (Partition file : stage.partitions) {
            PositionRange keys = file.task.clipKeyRange(file.task.range);
            long width = keys.getEnd() - keys.getFirst();
            fleetTotals.addFile(width, file.computeMicros);
            if (!file.holders.isEmpty()) {
                totalsByWorker
                        .computeIfAbsent(file.holders.getFirst(), _ -> new Totals())
                        .addFile(width, file.computeMicros);
            }
        }
        totalsByWorker.forEach(
                (worker, totals) ->
                        speedsByWorker.merge(
                                worker,
                                Math.clamp(
                                        totals.computeRate() / fleetTotals.computeRate(),
                                        1 / MAX_SAMPLE_RATIO,
                                        MAX_SAMPLE_RATIO),
                                (speed, sample) -> speed + SAMPLE_WEIGHT * (sample - speed)));
    }
}
