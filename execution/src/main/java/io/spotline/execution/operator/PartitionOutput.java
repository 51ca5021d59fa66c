package io.spotline.execution.operator;

import io.spotline.execution.task.ClassSpecializer;
import io.spotline.format.codec.ByteWriter;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.format.column.Schema;
import io.spotline.format.partition.PartitionWriter;
import java.io.IOException;
import java.util.List;

/**
 * The output of a PARTITIONED stage: plain records, and the summaries that consumers need. A {@link
 * ClassSpecializer} template.
 */
public final class PartitionOutput<T> extends Operator<T> {
    private static final int FLUSH_BYTES = 60 << 10;
    private static final int SUMMARY_BUCKET_INDEX = 1;

    private final OperatorContext context;
    private final Codec<T> codec;
    private final List<Summaries.Collector<T>> collectors;
    private final PartitionWriter file;
    private final ByteWriter buffer = new ByteWriter();
    private long recordCount;

    PartitionOutput(
            OperatorContext context,
            Schema schema,
            Codec<T> codec,
            List<Summaries.Definition<T>> summaries) {
        this.context = context;
        this.codec = codec;
        this.collectors =
                summaries.stream()
                        .map(summary -> new Summaries.Collector<>(context.task(), summary))
                        .toList();
        try {
            this.file = context.task().openPartitionWriter();
            file.setSchema(schema);
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }

    public static <T> Operator<T> createOutput(
            OperatorContext context, Class<T> type, List<Summaries.Definition<T>> summaries) {
        return context.specializeTemplate(
                PartitionOutput.class,
                context,
                Schema.describeCodec(type),
                Codecs.getCodec(type),
                summaries);
    }

    @Override
    public void emit(T record) {
        context.task().recordActivity();
        try {
            int startPosition = buffer.getPosition();
            codec.encode(buffer, requireRecord(record));
            if (buffer.getPosition() >= FLUSH_BYTES) {
                ByteWriter.checkRecordSize(buffer.getPosition() - startPosition);
                flushBuffer(0);
            }
        } catch (Throwable cause) {
            throw context.recordFailure(record, cause);
        }
        for (int index = 0; index < collectors.size(); index++) {
            collectors.get(index).offerRecord(recordCount, record);
        }
        recordCount++;
    }

    @Override
    public boolean passesRecordsToJobCode() {
        return collectors.stream().anyMatch(Summaries.Collector::samplesKeys);
    }

    @Override
    public void finishInput() {
        flushBuffer(0);
        for (Summaries.Collector<T> collector : collectors) {
            collector.writeSummary(recordCount, buffer);
            flushBuffer(SUMMARY_BUCKET_INDEX);
        }
        try {
            context.task().setResult(file.finishFile(recordCount));
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }

    private void flushBuffer(int bucketIndex) {
        context.task().checkCancellation();
        try {
            file.appendRecords(bucketIndex, buffer.getBuffer(), 0, buffer.getPosition());
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
        buffer.setPosition(0);
    }
}
