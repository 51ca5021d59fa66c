package io.spotline.execution.file;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.task.OutputStore;
import io.spotline.execution.task.TaskContext;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectWriter;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;

/**
 * Cuts the stored bytes of one section into segments. A large segment goes to the store, where it
 * can become a part of its file without passing through another worker. A small one is shuffled.
 */
final class SegmentOutput extends OutputStream {
    // 10,000 parts of this size, S3's limit, hold a file of 335 GB.
    private static final int SEGMENT_BYTES = 32 << 20;
    // Bounds what the assembler of one file receives, and so the disk space that it needs.
    private static final long MAX_INLINE_BYTES_PER_FILE = 64L << 20;

    private final TaskContext task;
    private final String outputName;
    private final String key;
    private final Operator<FileItem> output;
    private byte[] buffer = new byte[1 << 12];
    private int bufferedBytes;
    private long length;
    private boolean isDiscarded;

    SegmentOutput(TaskContext task, String outputName, String key, Operator<FileItem> output) {
        this.task = task;
        this.outputName = outputName;
        this.key = key;
        this.output = output;
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int byteCount) throws IOException {
        for (int position = offset; position < offset + byteCount && !isDiscarded; ) {
            if (bufferedBytes == SEGMENT_BYTES) {
                emitSegment();
            } else if (bufferedBytes == buffer.length) {
                buffer = Arrays.copyOf(buffer, 2 * buffer.length);
            }
            int copiedBytes =
                    Math.min(offset + byteCount - position, buffer.length - bufferedBytes);
            System.arraycopy(bytes, position, buffer, bufferedBytes, copiedBytes);
            bufferedBytes += copiedBytes;
            position += copiedBytes;
        }
    }

    /** Emits the last segment, and returns the length of the section. */
    long finishSegments() throws IOException {
        if (bufferedBytes > 0) {
            emitSegment();
        }
        return length;
    }

    /** Ignores further writes, such as those of a compressor that is closed after a failure. */
    void discardSegments() {
        isDiscarded = true;
    }

    private void emitSegment() throws IOException {
        byte[] segment =
                bufferedBytes == buffer.length ? buffer : Arrays.copyOf(buffer, bufferedBytes);
        int crc32c = Crc32c.computeCrc(segment);
        length += segment.length;
        bufferedBytes = 0;

        long maxInlineBytes =
                Math.min(
                        ObjectWriter.MIN_COPIED_BYTES - 1,
                        MAX_INLINE_BYTES_PER_FILE / task.getTask().getLayout().getTaskCount());
        if (segment.length <= maxInlineBytes) {
            output.emit(
                    new FileItem(
                            key, FileItem.Kind.INLINE_SEGMENT, segment.length, crc32c, segment));
            return;
        }
        // Named by its content, so that every attempt emits the same record.
        byte[] hash = Hashing.xxh3_128().hashBytesTo128Bits(segment).toByteArray();
        OutputStore outputStore = task.getEnvironment().getOutputStore();
        String uri = FileLists.getSegmentUri(outputStore.getAttemptsUri(), outputName, hash);
        outputStore.callUntilAvailable(store -> store.putBytes(uri, segment));
        output.emit(new FileItem(key, FileItem.Kind.STORED_SEGMENT, segment.length, crc32c, hash));
    }
}
