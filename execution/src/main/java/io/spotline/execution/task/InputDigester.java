package io.spotline.execution.task;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Encoder;
import io.spotline.protocol.message.InputDigests;
import java.security.SecureRandom;

/**
 * Digests the items that reach the gate of one attempt, from position 0 to the end of its range.
 * Job code produces those items, so an ordinal denotes the same item in two attempts only if their
 * digests agree.
 */
public final class InputDigester {
    private static final int FLUSH_BYTES = 8 << 10;

    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private ByteWriter buffer = new ByteWriter();
    private boolean hasUnencodableRecord;
    private boolean isRangeStarted;
    private long digestBeforeFirst;

    /** Call before the item at the first position of the attempt's range is added. */
    public void startRange() {
        digestBeforeFirst = computeDigest();
        isRangeStarted = true;
    }

    /** After a record without an encoding, the digests agree with those of no other attempt. */
    public <T> void addRecord(Encoder<T> encoder, T record) {
        if (hasUnencodableRecord) {
            return;
        }
        try {
            encoder.encode(buffer, record);
        } catch (RuntimeException | OutOfMemoryError _) {
            // The record is not stored, so this must not fail an undivided task.
            hasUnencodableRecord = true;
            buffer = new ByteWriter();
            hash.putLong(new SecureRandom().nextLong());
        }
        if (buffer.getPosition() >= FLUSH_BYTES) {
            flushBuffer();
        }
    }

    public void addLine(byte[] line) {
        hash.putInt(line.length).putBytes(line);
    }

    /** Ends the current range after the items so far, and starts the next one there. */
    public InputDigests finishRange() {
        long digestBeforeEnd = computeDigest();
        InputDigests digests =
                InputDigests.newBuilder()
                        // The input can end before the range starts.
                        .setBeforeFirst(isRangeStarted ? digestBeforeFirst : digestBeforeEnd)
                        .setBeforeEnd(digestBeforeEnd)
                        .build();
        startRange();
        return digests;
    }

    private long computeDigest() {
        flushBuffer();
        return hash.getAsLong();
    }

    private void flushBuffer() {
        hash.putBytes(buffer.getBuffer(), 0, buffer.getPosition());
        buffer.setPosition(0);
    }
}
