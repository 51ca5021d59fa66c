package io.spotline.format.sink;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import io.spotline.api.FileEncoder;
import io.spotline.api.OutputOptions.Compression;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** Compresses one section of a file. The concatenation of such sections is a valid file. */
public final class CompressedOutput extends FileEncoder.SectionOutput {
    private final OutputStream content;
    private final @Nullable GzipMemberOutput bgzf;
    private long length;

    /** Closing this stream closes {@code output}. */
    public CompressedOutput(Compression compression, OutputStream output) throws IOException {
        OutputStream stream = openStream(compression, output, false);
        // The zstd stream makes a native call for each write.
        content = compression == Compression.ZSTD ? new BufferedOutputStream(stream) : stream;
        bgzf = compression == Compression.BGZF ? (GzipMemberOutput) stream : null;
    }

    /** With {@code endsFile}, the result also has what the format requires at a file's end. */
    public static byte[] compressBytes(Compression compression, byte[] bytes, boolean endsFile)
            throws IOException {
        ByteArrayOutputStream result = new ByteArrayOutputStream();
        if (bytes.length > 0 || endsFile) {
            try (OutputStream content = openStream(compression, result, endsFile)) {
                content.write(bytes);
            }
        }
        return result.toByteArray();
    }

    static OutputStream openStream(Compression compression, OutputStream output, boolean endsFile)
            throws IOException {
        return switch (compression) {
            case NONE -> output;
            case GZIP -> GzipMemberOutput.createGzipOutput(output);
            case BGZF -> GzipMemberOutput.createBgzfOutput(output, endsFile);
            case ZSTD -> new ZstdOutputStreamNoFinalizer(output).setChecksum(true);
        };
    }

    @Override
    public long getPosition() {
        return bgzf == null ? length : bgzf.getVirtualOffset();
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int byteCount) throws IOException {
        content.write(bytes, offset, byteCount);
        length += byteCount;
    }

    @Override
    public void close() throws IOException {
        content.close();
    }
}
