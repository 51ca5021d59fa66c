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
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Stores the versions of the files that a job has pinned, and reads those files in tasks. */
public final class PinnedObjects {
    /** In the version of a file of a committed output, the digest follows the ETag and this. */
    private static final String DIGEST_SEPARATOR = "\n";

    /** Compared by identity, so that each job verifies its files anew. */
    private static final Queue<WeakReference<PinnedObject>> VERIFIED_FILES =
            new ConcurrentLinkedQueue<>();

    private PinnedObjects() {}

    public static PinnedObject.Reader createReader(SourceEnvironment environment) {
        TrackingOpener opener = new TrackingOpener(environment::openSource);
        return (file, offset, byteCount) -> openRange(opener, file, offset, byteCount);
    }

    static ByteString encodeObjects(List<InputSplit> objects) {
        SourceTask.Builder list = SourceTask.newBuilder().addAllSplits(objects);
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
                                            object.getDigest().isEmpty()
                                                    ? object.getEtag()
                                                    : object.getEtag()
                                                            + DIGEST_SEPARATOR
                                                            + object.getDigest(),
                                            object.getModificationMillis()))
                    .toList();
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException("The list of pinned files is corrupt", exception);
        }
    }

    private static InputSplit convertToSplit(PinnedObject file) {
        String[] version = file.version().split(DIGEST_SEPARATOR, 2);
        return InputSplits.convertToSplit(
                        new ObjectInfo(file.storedUri(), file.length(), version[0], file.uri()))
                .toBuilder()
                .setDigest(version.length > 1 ? version[1] : "")
                .setEndOffset(file.length())
                .build();
    }

    /** First compares a file of a committed output with its digest, once per job and process. */
    static InputStream openRange(
            TrackingOpener opener, PinnedObject file, long offset, long byteCount)
            throws IOException {
        InputSplit object = convertToSplit(file);
        if (!object.getDigest().isEmpty()) {
            synchronized (file) {
                if (VERIFIED_FILES.stream().noneMatch(reference -> reference.refersTo(file))) {
                    try (InputStream content = new StoredInput(object, opener, 0)) {
                        InputVerifier.verifyContent(object, content, () -> {});
                    }
                    VERIFIED_FILES.removeIf(reference -> reference.refersTo(null));
                    VERIFIED_FILES.add(new WeakReference<>(file));
                }
            }
        }
        return openUnverifiedRange(opener, file, offset, byteCount);
    }

    static InputStream openUnverifiedRange(
            TrackingOpener opener, PinnedObject file, long offset, long byteCount)
            throws IOException {
        Objects.checkFromIndexSize(offset, byteCount, file.length());
        InputSplit range =
                convertToSplit(file).toBuilder()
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
