package io.spotline.worker.job;

import io.spotline.execution.TaskFailedException;
import io.spotline.protocol.message.FailureKind;
import java.io.IOException;

/** The result of a step that runs off the worker loop. */
public sealed interface Outcome<T> {
    record Succeeded<T>(T value) implements Outcome<T> {}

    record Failed<T>(TaskFailedException failure) implements Outcome<T> {}

    @FunctionalInterface
    interface Step<T> {
        T runStep() throws TaskFailedException, IOException;
    }

    /** Runs {@code step}, and classifies whatever it throws. */
    static <T> Outcome<T> captureOutcome(Step<T> step) {
        try {
            return new Succeeded<>(step.runStep());
        } catch (TaskFailedException e) {
            return new Failed<>(e);
        } catch (IOException e) {
            return new Failed<>(TaskFailures.classifyException(e));
        } catch (RuntimeException | Error e) {
            // The step's memory is garbage by now, so the worker survives an OutOfMemoryError.
            return new Failed<>(
                    TaskFailures.createFailure(FailureKind.FAILURE_KIND_TASK, e.toString(), e));
        }
    }
}
