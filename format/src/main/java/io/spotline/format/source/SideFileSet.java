package io.spotline.format.source;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.Source;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.object.StorageUris;
import java.util.ArrayList;
import java.util.List;

/** The pinned files of one glob or directory. Their concatenation is divided into chunks. */
public final class SideFileSet {
    public static final int CHUNK_BYTES = 1 << 20;

    /** {@code length} bytes from {@code fileOffset} of one file. */
    public record Extent(int fileIndex, long fileOffset, long length) {}

    private final List<InputSplit> files;

    /** The offset of each file in the concatenation, and then the total size. */
    private final long[] startOffsets;

    private final long key;
    private final boolean isEnvironment;
    private final boolean isJar;

    /** {@code source} has its tasks. */
    public SideFileSet(Source source) {
        this(
                source.getTasksList().stream()
                        .flatMap(task -> task.getSplitsList().stream())
                        .toList(),
                source.getSideFiles().getIsEnvironment(),
                /* isJar= */ false);
    }

    /** Returns the set whose only file is a job's jar. Its key does not depend on the jar's URI. */
    public static SideFileSet describeJar(String sha256, long length) {
        InputSplit file =
                InputSplit.newBuilder()
                        .setSideFilePath(sha256 + ".jar")
                        .setObjectLength(length)
                        .build();
        return new SideFileSet(List.of(file), /* isEnvironment= */ false, /* isJar= */ true);
    }

    private SideFileSet(List<InputSplit> files, boolean isEnvironment, boolean isJar) {
        this.files = files;
        this.isEnvironment = isEnvironment;
        this.isJar = isJar;
        startOffsets = new long[files.size() + 1];
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        for (int index = 0; index < files.size(); index++) {
            InputSplit file = files.get(index);
            startOffsets[index + 1] = startOffsets[index] + file.getObjectLength();
            hash.putString(getPath(index))
                    .putString(file.getUri())
                    .putLong(file.getObjectLength())
                    .putString(LocalInputs.removeDigest(InputSplits.convertToObject(file)));
        }
        key = hash.putBoolean(isEnvironment).getAsLong();
    }

    /** Returns whether the only file is an archive to unpack, which no working directory gets. */
    public boolean isEnvironment() {
        return isEnvironment;
    }

    /** Returns whether the only file is a job's jar, which no command gets. */
    public boolean isJar() {
        return isJar;
    }

    /** Returns a value that is equal for sets with the same paths and pinned versions. */
    public long getKey() {
        return key;
    }

    public long getTotalBytes() {
        return startOffsets[files.size()];
    }

    public int getChunkCount() {
        return Math.toIntExact(Math.ceilDiv(getTotalBytes(), CHUNK_BYTES));
    }

    public int getChunkLength(int chunkIndex) {
        return (int) Math.min(CHUNK_BYTES, getTotalBytes() - (long) chunkIndex * CHUNK_BYTES);
    }

    public int getFileCount() {
        return files.size();
    }

    public InputSplit getFile(int fileIndex) {
        return files.get(fileIndex);
    }

    /** Returns the file's path relative to a command's working directory. */
    public String getPath(int fileIndex) {
        InputSplit file = files.get(fileIndex);
        return file.getSideFilePath().isEmpty()
                ? StorageUris.getFileName(InputSplits.getLogicalUri(file))
                : file.getSideFilePath();
    }

    public int findFirstChunk(int fileIndex) {
        return (int) (startOffsets[fileIndex] / CHUNK_BYTES);
    }

    public int findEndChunk(int fileIndex) {
        return (int) Math.ceilDiv(startOffsets[fileIndex + 1], CHUNK_BYTES);
    }

    /** Returns the parts of non-empty files that make up a half-open range of chunks, in order. */
    public List<Extent> listExtents(int firstChunkIndex, int endChunkIndex) {
        long offset = (long) firstChunkIndex * CHUNK_BYTES;
        long endOffset = Math.min(getTotalBytes(), (long) endChunkIndex * CHUNK_BYTES);
        int fileIndex = 0;
        for (int endIndex = files.size(); fileIndex < endIndex; ) {
            int middleIndex = (fileIndex + endIndex) >>> 1;
            if (startOffsets[middleIndex + 1] <= offset) {
                fileIndex = middleIndex + 1;
            } else {
                endIndex = middleIndex;
            }
        }
        List<Extent> extents = new ArrayList<>();
        for (; offset < endOffset; fileIndex++) {
            long length = Math.min(endOffset, startOffsets[fileIndex + 1]) - offset;
            if (length > 0) {
                extents.add(new Extent(fileIndex, offset - startOffsets[fileIndex], length));
            }
            offset += length;
        }
        return extents;
    }
}
