package io.spotline.execution.operator;

import io.spotline.execution.partition.PartitionWriter;
import io.spotline.execution.shuffle.BucketBuffer;
import io.spotline.execution.shuffle.EntryBuilder;
import java.io.IOException;

/** The output of a SHUFFLED stage. Subclasses choose each record's encoding and bucket. */
abstract class BucketOutput<T> extends Operator<T> {
    final OperatorContext context;
    final BucketBuffer buckets;

    BucketOutput(OperatorContext context) {
        this.context = context;
        this.buckets = new BucketBuffer(context.task());
    }

    final void appendByHash(EntryBuilder entry) {
        buckets.appendEntry(buckets.findBucket(entry.getPrefix()), entry);
    }

    @Override
    public void releaseMemory() {
        buckets.releaseMemory();
    }

    @Override
    public void finishInput() {
        try {
            PartitionWriter writer = context.task().openPartitionWriter();
            context.task().setResult(buckets.writeBuckets(writer));
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }
}
