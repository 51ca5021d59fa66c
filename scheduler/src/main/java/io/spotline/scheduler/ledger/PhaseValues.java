package io.spotline.scheduler.ledger;

/** One sum for each {@link Phase}: a number of attempts, or a time. */
@SuppressWarnings("EnumOrdinal")
final class PhaseValues {
    private final long[] values = new long[Phase.COUNT];

    long getValue(Phase phase) {
        return values[phase.ordinal()];
    }

    void addValue(Phase phase, long change) {
        values[phase.ordinal()] += change;
    }

    void addValues(PhaseValues other) {
        for (int index = 0; index < values.length; index++) {
            values[index] += other.values[index];
        }
    }
}
