package io.spotline.execution.plan;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.operator.Operator;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codecs;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Stage;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Digests the records that each operator of one task emits, so that two attempts can be compared
 * operator by operator. It encodes every intermediate record, so only jobs with {@code
 * verify_determinism} use it; see journal/consistent-definitions.md.
 */
final class OperatorDigests {
    private final Stage stage;
    private final Deque<HashStream64> hashes = new ArrayDeque<>();

    OperatorDigests(Stage stage) {
        this.stage = stage;
    }

    /** Returns the output of the step before those that were intercepted so far. */
    Operator<Object> interceptOutput(Operator<Object> output) {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        hashes.push(hash);
        ByteWriter writer = new ByteWriter();
        return new Operator<>() {
            @Override
            public void emit(Object record) {
                hashRecord(record, writer, hash);
                output.emit(record);
            }
        };
    }

    /** Returns {@code result} with one digest per element of {@code Stage.operator_names}. */
    PartitionInfo addDigests(PartitionInfo result) {
        PartitionInfo.Builder builder = result.toBuilder();
        hashes.forEach(hash -> builder.addOperatorDigests(hash.getAsLong()));
        // The stage's output is listed only if it is an operator of its own, such as keyBy.
        if (hashes.size() < stage.getOperatorNamesCount()) {
            builder.addOperatorDigests(result.getDigest());
        }
        return builder.build();
    }

    @SuppressWarnings("unchecked")
    private static void hashRecord(Object record, ByteWriter writer, HashStream64 hash) {
        writer.setPosition(0);
        try {
            Class<?> type =
                    record instanceof Enum<?> constant
                            ? constant.getDeclaringClass()
                            : record.getClass();
            Codecs.getCodec((Class<Object>) type).encode(writer, record);
        } catch (RuntimeException _) {
            // A record that is never stored need not be encodable, and must not fail the task here.
            writer.setPosition(0);
        }
        hash.putBytes(writer.getBuffer(), 0, writer.getPosition()).putInt(writer.getPosition());
    }
}
