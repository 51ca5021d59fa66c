package io.spotline.worker.attempt;

import io.spotline.plan.Positions;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.concurrent.Cancellation;
import io.spotline.worker.disk.PartitionId;
import io.spotline.worker.job.Outcome;
import io.spotline.worker.job.TaskServices;
import io.spotline.worker.job.WorkerJob;
import io.spotline.worker.log.AttemptLog;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * What the phases of one attempt share.
 *
 * @param spec names only the buckets that the attempt's range needs
 */
record AttemptContext(
        TaskServices services,
        WorkerJob job,
        TaskSpec spec,
        Stage stage,
        Path outputFile,
        AttemptLog log,
        Cancellation cancellation,
        MountCalls mountCalls) {
    static AttemptContext createContext(TaskServices services, WorkerJob job, TaskSpec spec) {
        Stage stage = job.getStage(spec);
        return new AttemptContext(
                services,
                job,
                Positions.restrictInputs(spec, stage),
                stage,
                services.fetchContext()
                        .partitions()
                        .allocateFile(PartitionId.fromKey(spec.getKey())),
                services.logs().createLog(spec),
                new Cancellation(),
                new MountCalls(services.getLoop()::runBlocking));
    }

    /**
     * Runs {@code step} on a thread that a cancellation can interrupt, and its handler on the loop.
     */
    <T> void runStep(Outcome.Step<T> step, Consumer<Outcome<T>> outcomeHandler) {
        services.getLoop()
                .runBlocking(
                        () -> cancellation.runInterruptibly(() -> Outcome.captureOutcome(step)),
                        outcomeHandler);
    }

    PartitionId getPartitionId() {
        return PartitionId.fromKey(spec.getKey());
    }
}
