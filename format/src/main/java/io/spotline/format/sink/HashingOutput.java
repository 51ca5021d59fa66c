package io.spotline.format.sink;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.api.FileEncoder;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** A part file, with the length and the digest of its bytes. */
public final class HashingOutput extends FileEncoder.SectionOutput {
    private final OutputStream output;
    private final HashStream64 hash = Hashing.xxh3_64().hashStream();
    private long length;

    /** Creates or truncates {@code file}. */
    public HashingOutput(Path file) throws IOException {
        this.output = Files.newOutputStream(file);
    }

    @Override
    public long getPosition() {
        return length;
    }

    public PartWriter.Summary createSummary(long recordCount) {
        return new PartWriter.Summary(length, recordCount, hash.getAsLong());
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int byteCount) throws IOException {
        output.write(bytes, offset, byteCount);
        hash.putBytes(bytes, offset, byteCount);
        length += byteCount;
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
