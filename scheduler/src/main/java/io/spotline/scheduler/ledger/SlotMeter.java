package io.spotline.scheduler.ledger;

/**
 * Integrates the fleet's slot counts over time. An account takes the difference of two readings.
 */
final class SlotMeter {
    /** Numbers of slots or, in a reading, slot-microseconds. An absent slot is in no component. */
    record Usage(long computing, long fetching, long output, long lostInput, long idle) {
        static final Usage ZERO = new Usage(0, 0, 0, 0, 0);

        Usage addMultiple(Usage other, long factor) {
            return new Usage(
                    computing + factor * other.computing,
                    fetching + factor * other.fetching,
                    output + factor * other.output,
                    lostInput + factor * other.lostInput,
                    idle + factor * other.idle);
        }
    }

    private Usage slotCounts = Usage.ZERO;
    private Usage reading = Usage.ZERO;
    private long readingMicros;

    Usage getReading(long nowMicros) {
        if (nowMicros != readingMicros) {
            reading = reading.addMultiple(slotCounts, nowMicros - readingMicros);
            readingMicros = nowMicros;
        }
        return reading;
    }

    /** Replaces one worker's contribution to the slot counts. */
    void replaceUsage(Usage previous, Usage current, long nowMicros) {
        reading = getReading(nowMicros);
        slotCounts = slotCounts.addMultiple(previous, -1).addMultiple(current, 1);
    }
}
