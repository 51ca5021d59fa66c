package io.spotline.format.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.api.InputFormat;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** One input object and the environment that serves it. */
public class InMemoryObject implements SourceEnvironment {
    static final String URI = "s3://bucket/input";

    private final String etag = UUID.randomUUID().toString();
    private final byte[] bytes;
    private final long memoryBudgetBytes;

    public InMemoryObject(byte[] bytes, long memoryBudgetBytes) {
        this.bytes = bytes;
        this.memoryBudgetBytes = memoryBudgetBytes;
    }

    public InMemoryObject(byte[] bytes) {
        this(bytes, 64 << 20);
    }

    InMemoryObject(String text) {
        this(text.getBytes(UTF_8));
    }

    public <T> List<T> readRecords(InputFormat<T> format) throws IOException {
        return readRecords(format, Integer.MAX_VALUE);
    }

    /** Reads all splits of {@code splitBytes} stored bytes, in order. */
    public <T> List<T> readRecords(InputFormat<T> format, int splitBytes) throws IOException {
        List<T> records = new ArrayList<>();
        for (long offset = 0; offset == 0 || offset < bytes.length; offset += splitBytes) {
            InputSplit split =
                    InputSplit.newBuilder()
                            .setUri(URI)
                            .setEtag(etag)
                            .setObjectLength(bytes.length)
                            .setStartOffset(offset)
                            .setEndOffset(Math.min(offset + splitBytes, bytes.length))
                            .setBgzf(Compression.identifyCompression(bytes) == Compression.BGZF)
                            .build();
            SourceReader.readSplit(split, null, format, this, null, records::add);
        }
        return records;
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) throws IOException {
        return new ByteArrayInputStream(bytes, (int) offset, bytes.length - (int) offset);
    }

    @Override
    public long getMemoryBudgetBytes() {
        return memoryBudgetBytes;
    }
}
