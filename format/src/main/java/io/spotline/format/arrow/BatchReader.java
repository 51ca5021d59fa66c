package io.spotline.format.arrow;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.spotline.format.parquet.Field;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.arrow.flatbuf.Buffer;
import org.apache.arrow.flatbuf.FieldNode;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;
import org.apache.arrow.flatbuf.RecordBatch;

/** Reads IPC streams whose writer has checked their schema, without compression or dictionaries. */
public final class BatchReader<T> {
    /** The bytes of a stream. */
    public interface Source {
        /** Fills the start of {@code target}. */
        void readFully(byte[] target, int length) throws IOException;
    }

    private final RecordAccess.Getter getter;
    private final ColumnReader root;
    private byte[] body = new byte[0];
    private int rowCount;

    BatchReader(Field rootField, RecordAccess.Getter getter) {
        this.getter = getter;
        root = new ColumnReader(rootField);
    }

    /** Reads up to the end of the next record batch, or returns false at the stream's end. */
    public boolean readBatch(Source source) throws IOException {
        while (true) {
            ByteBuffer prefix = readBytes(source, Messages.PREFIX_BYTES);
            if (prefix.getInt() != Messages.CONTINUATION_MARKER) {
                throw new IllegalStateException("the result is not an Arrow IPC stream");
            }
            int metadataLength = prefix.getInt();
            if (metadataLength == 0) {
                return false;
            }
            Message message = Message.getRootAsMessage(readBytes(source, metadataLength));
            int bodyLength = Math.toIntExact(message.bodyLength());
            if (body.length < bodyLength) {
                body = new byte[bodyLength];
            }
            source.readFully(body, bodyLength);
            if (message.headerType() == MessageHeader.RecordBatch) {
                bindBatch((RecordBatch) message.header(new RecordBatch()));
                return true;
            }
        }
    }

    private void bindBatch(RecordBatch batch) {
        rowCount = Math.toIntExact(batch.length());
        Iterator<FieldNode> nodes =
                IntStream.range(0, batch.nodesLength()).mapToObj(batch::nodes).iterator();
        Iterator<Buffer> buffers =
                IntStream.range(0, batch.buffersLength()).mapToObj(batch::buffers).iterator();
        for (ColumnReader column : root.children) {
            column.bindBuffers(body, nodes, buffers);
        }
    }

    private static ByteBuffer readBytes(Source source, int length) throws IOException {
        byte[] bytes = new byte[length];
        source.readFully(bytes, length);
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns a row of the last batch. */
    @SuppressWarnings("unchecked") // The getter constructs T.
    public T getRecord(int row) {
        return (T) Objects.requireNonNull(getter.getValue(root, row));
    }
}
