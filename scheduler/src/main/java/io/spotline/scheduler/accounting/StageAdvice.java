package io.spotline.scheduler.accounting;

import io.spotline.scheduler.model.Attempt;
import io.spotline.scheduler.model.StageRun;

/** Says what a job can change where the engine may not, because the output could depend on it. */
public final class StageAdvice {
    private static final int MIN_PIPE_TASK_SECONDS = 10;

    private StageAdvice() {}

    public static String describeDifferingResult(StageRun stage) {
        return "two executions of a task of %s gave different records, so the loss of a worker can fail the job%s"
                .formatted(stage, suggestDeclaration(stage));
    }

    /** Returns the end of a message about differing results, or "" if the stage has no command. */
    public static String suggestDeclaration(StageRun stage) {
        return stage.hasCommand()
                ? "; if its command writes a date or depends on timing, declare it with Command.withNondeterministicOutput()"
                : "";
    }

    /** Returns "" for no advice; {@code maxTaskSeconds} covers the stage's finished tasks. */
    static String formatAdvice(StageRun stage, double maxTaskSeconds, long nowMicros) {
        if (stage.counters.hasDifferingResults) {
            return describeDifferingResult(stage);
        }
        if (!stage.plan.getHasDefaultPipeBatches()) {
            return "";
        }
        double maxSeconds = maxTaskSeconds;
        for (Attempt attempt : stage.attempts) {
            maxSeconds = Math.max(maxSeconds, attempt.getSlotMicros(nowMicros) / 1e6);
        }
        return maxSeconds < MIN_PIPE_TASK_SECONDS
                ? ""
                : ("a task of stage %d takes over %d s, and its pipe has the default batch size, so other slots"
                                + " cannot share it and a loss repeats it; if the command accepts any part of its input,"
                                + " choose Command.withBatchBytes so that a batch takes a few seconds (for a Python function, batch_rows)")
                        .formatted(stage.planIndex, MIN_PIPE_TASK_SECONDS);
    }
}
