package io.spotline.format.source;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.spotline.api.PinnedObject;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.SourceTask;
import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;

/** Stores the versions of the files that a job has pinned, and reads those files in tasks. */
public final class PinnedObjects {
    private PinnedObjects() {}

    public static PinnedObject.Reader createReader(SourceEnvironment environment) {
        TrackingOpener opener = new TrackingOpener(environment::openSource);
        return (file, offset, byteCount) -> openRange(opener, file, offset, byteCount);
    }

    static ByteString encodeObjects(List<ObjectInfo> objects) {
        SourceTask.Builder list = SourceTask.newBuilder();
        objects.forEach(object -> list.addSplits(InputSplits.convertToSplit(object)));
        return ByteString.copyFrom(Zstd.compress(list.build().toByteArray()));
    }

    static List<PinnedObject> decodeObjects(ByteString content) {
        try {
            return SourceTask.parseFrom(Zstd.decompress(content.toByteArray()))
                    .getSplitsList()
                    .stream()
                    .map(
                            object ->
                                    new PinnedObject(
                                            InputSplits.getLogicalUri(object),
                                            object.getObjectLength(),
                                            object.getUri(),
                                            object.getEtag()))
                    .toList();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("The list of pinned files is corrupt", exception);
        }
    }

    static InputStream openRange(
            TrackingOpener opener, PinnedObject file, long offset, long byteCount)
            throws IOException {
        Objects.checkFromIndexSize(offset, byteCount, file.length());
        InputSplit range =
                InputSplit.newBuilder()
                        .setUri(file.storedUri())
                        .setObjectLength(file.length())
                        .setEtag(file.version())
                        .setStartOffset(offset)
                        .setEndOffset(offset + byteCount)
                        .build();
        StoredInput stored = new StoredInput(range, opener, offset);
        return new InputStream() {
            @Override
            public int read() throws IOException {
                return stored.getOffset() < range.getEndOffset() ? stored.read() : -1;
            }

            @Override
            public int read(byte[] target, int targetOffset, int length) throws IOException {
                long remainingBytes = range.getEndOffset() - stored.getOffset();
                return remainingBytes == 0 && length > 0
                        ? -1
                        : stored.read(target, targetOffset, (int) Math.min(length, remainingBytes));
            }

            @Override
            public void close() throws IOException {
                stored.close();
            }
        };
    }
}
