package io.spotline.worker.disk;

import io.spotline.format.partition.BucketReport;
import io.spotline.format.partition.CorruptPartitionException;
import io.spotline.format.partition.PartitionFile;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.nio.file.Path;

/** A partition file in the inventory. */
public final class StoredPartition {
    @FunctionalInterface
    private interface MappedFileReader<T> {
        T readFile(Path file) throws IOException;
    }

    private final long fileId;
    private final SharedFile file;
    private volatile PartitionInfo info;
    private volatile long blockHash;

    /** {@code fileId} is the id of the attempt or transfer that wrote {@code file}. */
    StoredPartition(PartitionInfo info, long fileId, SharedFile file) {
        this.info = info;
        this.fileId = fileId;
        this.file = file;
    }

    public PartitionInfo getInfo() {
        return info;
    }

    /** Returns the path, which is valid while the caller holds a reference. */
    public Path getPath() {
        return file.getPath();
    }

    /** Drops the reference from {@link PartitionStore#acquirePartition}. Can block. */
    public void releasePartition() {
        file.releaseFile();
    }

    /** Returns the hash that identifies the file's codeword, or 0 until it has been set. */
    public long getBlockHash() {
        return blockHash;
    }

    public void setBlockHash(long hash) {
        blockHash = hash;
    }

    PartitionId getId() {
        return PartitionId.fromKey(info.getKey());
    }

    long getFileId() {
        return fileId;
    }

    SharedFile getFile() {
        return file;
    }

    void setObjectId(long objectId) {
        info = info.toBuilder().setObjectId(objectId).build();
    }

    /** Verifies every checksum of {@code file} and its digest. */
    public static PartitionInfo verifyFile(Path file, long expectedDigest, BucketReport report)
            throws IOException {
        PartitionInfo verified = readFile(file, path -> PartitionFile.verifyFile(path, report));
        checkDigest(file, verified.getDigest(), expectedDigest);
        return verified;
    }

    /** Verifies the index of {@code file}, its length and its digest, but not its blocks. */
    static PartitionFile readIndex(Path file, long expectedDigest) throws IOException {
        PartitionFile index = readFile(file, PartitionFile::readIndex);
        checkDigest(file, index.getDigest(), expectedDigest);
        return index;
    }

    private static <T> T readFile(Path file, MappedFileReader<T> reader) throws IOException {
        try {
            return reader.readFile(file);
        } catch (InternalError e) {
            // The JVM's translation of SIGBUS: a truncated or unreadable mapped file.
            throw new CorruptPartitionException(file + " cannot be read", e);
        }
    }

    private static void checkDigest(Path file, long digest, long expectedDigest)
            throws CorruptPartitionException {
        if (digest != expectedDigest) {
            throw new CorruptPartitionException(
                    "%s has digest=%s instead of %s"
                            .formatted(
                                    file,
                                    Identifiers.formatId(digest),
                                    Identifiers.formatId(expectedDigest)));
        }
    }
}
