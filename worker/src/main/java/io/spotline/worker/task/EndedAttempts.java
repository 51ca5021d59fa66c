package io.spotline.worker.task;

import io.spotline.protocol.message.EndedAttempt;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * The latest attempts of a job whose slot time no file shows to a leader: failed ones and rebuilds.
 * Their reports can be lost with a connection or a leader, so each registration lists them.
 * Confined to the worker loop.
 */
final class EndedAttempts {
    /** Without a leader, only the attempts that are already leased can end. */
    private static final int MAX_ATTEMPT_COUNT = 256;

    private record Entry(EndedAttempt attempt, long endNanos) {}

    private final Deque<Entry> entries = new ArrayDeque<>();

    /** {@code result} is the attempt's last event. The leader has counted one that it cancelled. */
    void addAttempt(TaskSpec spec, WorkerEvent result) {
        EndedAttempt.Builder attempt = EndedAttempt.newBuilder();
        if (result.hasTaskSucceeded() && spec.getIsRebuild()) {
            attempt.setKey(result.getTaskSucceeded().getPartition().getKey())
                    .setComputeMicros(result.getTaskSucceeded().getPartition().getComputeMicros())
                    .setHasSucceeded(true);
        } else if (result.hasTaskFailed()
                && result.getTaskFailed().getKind() != FailureKind.FAILURE_KIND_CANCELLED) {
            attempt.setKey(spec.getKey())
                    .setComputeMicros(result.getTaskFailed().getComputeMicros());
        } else {
            return;
        }
        entries.add(
                new Entry(attempt.setAttemptId(spec.getAttemptId()).build(), System.nanoTime()));
        if (entries.size() > MAX_ATTEMPT_COUNT) {
            entries.removeFirst();
        }
    }

    void describeAttempts(Registration.Builder registration) {
        for (Entry entry : entries) {
            long ageMicros = TimeUnit.NANOSECONDS.toMicros(System.nanoTime() - entry.endNanos());
            registration.addEndedAttempts(entry.attempt().toBuilder().setAgeMicros(ageMicros));
        }
    }
}
