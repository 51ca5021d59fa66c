package io.spotline.format.arrow;

import com.google.flatbuffers.FlatBufferBuilder;
import io.spotline.format.parquet.Field;
import java.util.ArrayList;
import java.util.List;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;

/** Collects records as the columns of one batch. */
public final class BatchWriter<T> {
    private final RecordAccess.Appender appender;
    private final ColumnWriter root;

    /** The root's descendants, in preorder. */
    private final List<ColumnWriter> columns = new ArrayList<>();

    private long variableBytes;

    BatchWriter(Field rootField, RecordAccess.Appender appender) {
        this.appender = appender;
        root = new ColumnWriter(this, rootField);
        addDescendants(root);
    }

    private void addDescendants(ColumnWriter parent) {
        for (ColumnWriter child : parent.children) {
            columns.add(child);
            addDescendants(child);
        }
    }

    /** After an exception, the batch is invalid. */
    public void appendRecord(T record) {
        appender.appendValue(root, record);
    }

    void addVariableBytes(long byteCount) {
        variableBytes += byteCount;
    }

    public int getRowCount() {
        return root.getRowCount();
    }

    /** Returns the size of the values and their offsets, which depends only on the records. */
    public long getValueBytes() {
        return (long) root.getRowCount() * root.fixedBytes + variableBytes;
    }

    /**
     * Ends the batch, and returns the parts of its message. They are valid until the next record.
     */
    public List<MessagePart> takeMessage() {
        List<MessagePart> buffers = new ArrayList<>();
        columns.forEach(column -> column.addBuffers(buffers));
        List<MessagePart> parts = new ArrayList<>();
        parts.add(new MessagePart(encodeMetadata(buffers)));
        for (MessagePart buffer : buffers) {
            parts.add(buffer);
            parts.add(new MessagePart(new byte[getAlignedLength(buffer) - buffer.length()]));
        }
        root.clearRows();
        columns.forEach(ColumnWriter::clearRows);
        variableBytes = 0;
        return parts;
    }

    /** A flatbuffer is written backwards. */
    private byte[] encodeMetadata(List<MessagePart> buffers) {
        FlatBufferBuilder builder = new FlatBufferBuilder();
        RecordBatch.startNodesVector(builder, columns.size());
        for (ColumnWriter column : columns.reversed()) {
            FieldNode.createFieldNode(builder, column.getRowCount(), column.getNullCount());
        }
        int nodes = builder.endVector();
        long bodyLength = buffers.stream().mapToLong(BatchWriter::getAlignedLength).sum();
        long offset = bodyLength;
        RecordBatch.startBuffersVector(builder, buffers.size());
        for (MessagePart buffer : buffers.reversed()) {
            offset -= getAlignedLength(buffer);
            Buffer.createBuffer(builder, offset, buffer.length());
        }
        int header =
                RecordBatch.createRecordBatch(
                        builder, getRowCount(), nodes, builder.endVector(), 0, 0);
        return Messages.finishMetadata(builder, MessageHeader.RecordBatch, header, bodyLength);
    }

    private static int getAlignedLength(MessagePart buffer) {
        return Messages.alignLength(buffer.length());
    }
}
