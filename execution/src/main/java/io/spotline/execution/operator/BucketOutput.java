package io.spotline.execution.operator;

import io.spotline.execution.shuffle.BucketBuffer;
import io.spotline.execution.task.SegmentReader;
import io.spotline.format.column.Schema;
import io.spotline.format.partition.PartitionWriter;
import io.spotline.plan.Positions;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of a SHUFFLED stage. Subclasses choose each record's encoding and bucket. */
public abstract class BucketOutput<T> extends Operator<T> {
    final OperatorContext context;
    final BucketBuffer buckets;

    private final @Nullable Schema schema;

    /** Without a {@code schema} of the records, their blocks are not stored as columns. */
    BucketOutput(OperatorContext context, @Nullable Schema schema) {
        this.schema = schema;
        this.context = context;
        this.buckets = new BucketBuffer(context.task());
    }

    @Override
    public void releaseMemory() {
        buckets.releaseMemory();
    }

    /** Passes the records that the operator retains to their buckets, and resets its state. */
    public void endStep() {}

    @Override
    public final void finishInput() {
        context.task().setResult(writeFile(Positions.WHOLE_TASK, List.of(), 0));
    }

    /**
     * Writes the records since the previous call, followed by {@code pieces}, to the output path.
     */
    public final PartitionInfo writeFile(
            PositionRange range, List<SegmentReader> pieces, long pieceRecordCount) {
        endStep();
        try (PartitionWriter writer = context.task().createPartitionWriter()) {
            writer.setSchema(schema);
            if (!range.equals(Positions.WHOLE_TASK)) {
                writer.digestRange(range);
            }
            return buckets.writeBuckets(writer, pieces, pieceRecordCount);
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }
}
