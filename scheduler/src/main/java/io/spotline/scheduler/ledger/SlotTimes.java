package io.spotline.scheduler.ledger;

import io.spotline.protocol.message.TimeBreakdown;

/** Slot-seconds by cause, over the time that leaders have observed. */
@SuppressWarnings("EnumOrdinal")
final class SlotTimes {
    enum Cause {
        COMPUTING,
        REBUILDING,
        OTHER_WORK,
        FETCHING,
        OUTPUT,
        LOST_INPUT,
        TAIL,
        STALLED,
        BARRIER,
        /** A part of {@link #COMPUTING}. */
        DISCARDED,
        /** A part of {@link #COMPUTING}. */
        STALLED_COMPUTING,
        /** A part of {@link #TAIL}. */
        TAIL_FETCHING
    }

    private static final int CAUSE_COUNT = Cause.values().length;

    private final double[] slotSeconds = new double[CAUSE_COUNT];
    private double observedSeconds;

    double getSeconds(Cause cause) {
        return slotSeconds[cause.ordinal()];
    }

    void addSeconds(Cause cause, double seconds) {
        slotSeconds[cause.ordinal()] += seconds;
    }

    void addObservedSeconds(double seconds) {
        observedSeconds += seconds;
    }

    SlotTimes addMultiple(SlotTimes other, int factor) {
        for (int index = 0; index < CAUSE_COUNT; index++) {
            slotSeconds[index] += factor * other.slotSeconds[index];
        }
        observedSeconds += factor * other.observedSeconds;
        return this;
    }

    /** Adds what an earlier leader has replicated. */
    void addReport(TimeBreakdown report) {
        int slotCount = report.getSlotCount();
        addSeconds(Cause.COMPUTING, slotCount * report.getComputingSeconds());
        addSeconds(Cause.REBUILDING, slotCount * report.getRebuildingSeconds());
        addSeconds(Cause.OTHER_WORK, slotCount * report.getOtherWorkSeconds());
        addSeconds(Cause.FETCHING, slotCount * report.getFetchingSeconds());
        addSeconds(Cause.OUTPUT, slotCount * report.getOutputSeconds());
        addSeconds(Cause.LOST_INPUT, slotCount * report.getLostInputSeconds());
        addSeconds(Cause.TAIL, slotCount * report.getTailSeconds());
        addSeconds(Cause.STALLED, slotCount * report.getStalledSeconds());
        addSeconds(Cause.STALLED_COMPUTING, slotCount * report.getStalledComputingSeconds());
        addSeconds(Cause.BARRIER, slotCount * report.getBarrierSeconds());
        addSeconds(Cause.DISCARDED, slotCount * report.getDiscardedSeconds());
        addSeconds(Cause.TAIL_FETCHING, slotCount * report.getTailFetchingSeconds());
        observedSeconds +=
                report.getEndSeconds() - report.getStartSeconds() - report.getLeaderChangeSeconds();
    }

    /** Returns a report whose causes add up to the time from its start to its end. */
    TimeBreakdown createReport(double startSeconds, double endSeconds, int expectedSlotCount) {
        double presentSeconds = 0;
        for (int index = 0; index <= Cause.BARRIER.ordinal(); index++) {
            presentSeconds += slotSeconds[index];
        }
        // Draining workers can compute beside their replacements.
        double meanSlotCount = observedSeconds > 0 ? presentSeconds / observedSeconds : 0;
        int slotCount =
                Math.max(Math.max(1, expectedSlotCount), (int) Math.ceil(meanSlotCount - 1e-3));
        return TimeBreakdown.newBuilder()
                .setStartSeconds(startSeconds)
                .setEndSeconds(endSeconds)
                .setSlotCount(slotCount)
                .setComputingSeconds(divideSeconds(Cause.COMPUTING, slotCount))
                .setRebuildingSeconds(divideSeconds(Cause.REBUILDING, slotCount))
                .setOtherWorkSeconds(divideSeconds(Cause.OTHER_WORK, slotCount))
                .setFetchingSeconds(divideSeconds(Cause.FETCHING, slotCount))
                .setOutputSeconds(divideSeconds(Cause.OUTPUT, slotCount))
                .setLostInputSeconds(divideSeconds(Cause.LOST_INPUT, slotCount))
                .setTailSeconds(divideSeconds(Cause.TAIL, slotCount))
                .setStalledSeconds(divideSeconds(Cause.STALLED, slotCount))
                .setStalledComputingSeconds(divideSeconds(Cause.STALLED_COMPUTING, slotCount))
                .setBarrierSeconds(divideSeconds(Cause.BARRIER, slotCount))
                .setDiscardedSeconds(divideSeconds(Cause.DISCARDED, slotCount))
                .setTailFetchingSeconds(divideSeconds(Cause.TAIL_FETCHING, slotCount))
                .setAbsentSeconds(roundSeconds(observedSeconds - presentSeconds / slotCount))
                .setLeaderChangeSeconds(roundSeconds(endSeconds - startSeconds - observedSeconds))
                .build();
    }

    private double divideSeconds(Cause cause, int slotCount) {
        return roundSeconds(getSeconds(cause) / slotCount);
    }

    /** Removes the rounding errors of differences, which would otherwise be stored and printed. */
    private static double roundSeconds(double seconds) {
        return Math.max(0, Math.round(seconds * 1e6)) / 1e6;
    }
}
