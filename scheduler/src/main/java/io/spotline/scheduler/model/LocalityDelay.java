package io.spotline.scheduler.model;

/**
 * Keeps the tasks of a stage with a narrow input on the holders of that input, if moving the input
 * takes longer than a task. Idle workers would otherwise all read from the few holders with a
 * backlog, and finish later than those. The delay ends when the holders stop taking tasks, so a
 * holder that is stuck or unavailable cannot block the stage. See journal/scale.md.
 */
public final class LocalityDelay {
    /** Below this, the scheduler's own latency exceeds the gain. */
    private static final long MIN_TRANSFER_MICROS = 50_000;

    private static final long MAX_DELAY_MICROS = 3_000_000;

    private final StageRun stage;
    private double transferMicros;
    private long endMicros;

    LocalityDelay(StageRun stage) {
        this.stage = stage;
    }

    /** Sets the mean time that both ends together need to move one task's input. */
    public void setTransferMicros(double transferMicros) {
        this.transferMicros = transferMicros;
    }

    public void recordLocalLease(long nowMicros) {
        endMicros = nowMicros + Math.min(MAX_DELAY_MICROS, (long) (2 * transferMicros));
    }

    public boolean isActive(long nowMicros) {
        return nowMicros < endMicros
                && !stage.isCompleted()
                && stage.results.count > 0
                && transferMicros
                        > Math.max(MIN_TRANSFER_MICROS, stage.results.getMeanTaskMicros());
    }
}
