package io.spotline.scheduler.model;

import io.spotline.protocol.message.SideOutput;
import java.util.Map;
import java.util.function.ObjLongConsumer;

/**
 * The side output of one file of a running stage, in which a counter takes 12 bytes instead of 110.
 */
public final class FileSideOutput {
    private static final String[] NO_NAMES = {};
    private static final long[] NO_VALUES = {};

    private final SideOutput otherFields;
    private final String[] counterNames;
    private final long[] counterValues;

    FileSideOutput(SideOutput message) {
        int counterCount = message.getCountersCount();
        otherFields = counterCount == 0 ? message : message.toBuilder().clearCounters().build();
        counterNames = counterCount == 0 ? NO_NAMES : new String[counterCount];
        counterValues = counterCount == 0 ? NO_VALUES : new long[counterCount];
        int index = 0;
        for (Map.Entry<String, Long> counter : message.getCountersMap().entrySet()) {
            counterNames[index] = counter.getKey().intern();
            counterValues[index++] = counter.getValue();
        }
    }

    /** Returns the message without its counters. */
    SideOutput getOtherFields() {
        return otherFields;
    }

    void visitCounters(ObjLongConsumer<String> visitor) {
        for (int index = 0; index < counterNames.length; index++) {
            visitor.accept(counterNames[index], counterValues[index]);
        }
    }

    public SideOutput createMessage() {
        SideOutput.Builder message = otherFields.toBuilder();
        visitCounters(message::putCounters);
        return message.build();
    }
}
