package io.spotline.protocol;

import com.google.protobuf.InvalidProtocolBufferException;
import io.spotline.protocol.message.StageCompleted;

/**
 * Converts the completion record of a branch's stage to and from the form in which coordinators
 * keep it, which takes under half of the heap.
 */
public final class PackedCompletions {
    private PackedCompletions() {}

    /** Returns {@code record} itself if it is packed. */
    public static StageCompleted packRecord(StageCompleted record) {
        return record.hasPackedRecord()
                ? record
                : StageCompleted.newBuilder()
                        .setStageIndex(record.getStageIndex())
                        .setPackedRecord(record.toByteString())
                        .build();
    }

    /** Returns {@code record} itself unless it is packed. */
    public static StageCompleted unpackRecord(StageCompleted record) {
        try {
            return record.hasPackedRecord()
                    ? StageCompleted.parseFrom(record.getPackedRecord())
                    : record;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException(
                    "packed_record of stage_index=%d is invalid".formatted(record.getStageIndex()),
                    e);
        }
    }
}
