package io.spotline.execution.sidefile;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.execution.environment.PackedEnvironment;
import io.spotline.format.source.SideFileSet;
import io.spotline.format.source.SideFileSet.Extent;
import io.spotline.protocol.message.InputSplit;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The files of a {@link SideFileSet} on the local disk, with the digest of each chunk in memory.
 * Chunks are stored in any order, then the copy is sealed, and then commands use it.
 *
 * <p>Permissions do not stop root or the files' owner. So a file is read again after a command if
 * it was opened for writing, and only then.
 */
public final class SideFileCopy {
    private static final Set<PosixFilePermission> PERMISSIONS =
            PosixFilePermissions.fromString("r-x------");

    /** Equal on all workers, and never older for an index than for its data file. */
    private static final FileTime MODIFICATION_TIME =
            FileTime.from(Instant.parse("2000-01-01T00:00:00Z"));

    static final String WRITE_PROBLEM = "it has been written; delete it before writing that name";

    /** Opens the pinned object of {@code split} at {@code offset}. */
    @FunctionalInterface
    public interface SourceOpener {
        InputStream openSource(InputSplit split, long offset) throws IOException;
    }

    private final SideFileSet set;
    private final Path directory;
    private final long[] chunkDigests;

    // Guarded by this.
    private final BitSet startedChunks = new BitSet();
    private final BitSet storedChunks = new BitSet();

    /** One per file once the copy is sealed. Its lock also guards {@link #verifiedEventCounts}. */
    private final List<WriteWatch> watches = new ArrayList<>();

    private final long[] verifiedEventCounts;
    private final Set<Object> fileKeys = ConcurrentHashMap.newKeySet();
    private volatile long contentDigest;
    private volatile @Nullable PackedEnvironment environment;
    private volatile boolean isDamaged;

    /** Creates {@code directory} with empty files. */
    public SideFileCopy(SideFileSet set, Path directory) throws IOException {
        this.set = set;
        this.directory = directory;
        chunkDigests = new long[set.getChunkCount()];
        verifiedEventCounts = new long[set.getFileCount()];
        for (int fileIndex = 0; fileIndex < set.getFileCount(); fileIndex++) {
            Files.createFile(createParent(getFile(fileIndex)));
        }
    }

    private static Path createParent(Path file) throws IOException {
        Path parent = file.resolveSibling("");
        if (!Files.isDirectory(parent)) {
            Files.createDirectories(parent);
        }
        return file;
    }

    public SideFileSet getSet() {
        return set;
    }

    public Path getFile(int fileIndex) {
        return directory.resolve(set.isEnvironment() ? "archive" : set.getPath(fileIndex));
    }

    public synchronized BitSet listStoredChunks() {
        return (BitSet) storedChunks.clone();
    }

    /** Requires a stored chunk. */
    public synchronized long getChunkDigest(int chunkIndex) {
        return chunkDigests[chunkIndex];
    }

    public long computeChunkDigest(int chunkIndex, byte[] buffer) {
        return Hashing.xxh3_64().hashBytesToLong(buffer, 0, set.getChunkLength(chunkIndex));
    }

    /** Stores the chunk at the start of {@code buffer}, unless another call has begun to. */
    public void storeChunk(int chunkIndex, byte[] buffer, long digest) throws IOException {
        synchronized (this) {
            if (startedChunks.get(chunkIndex)) {
                return;
            }
            startedChunks.set(chunkIndex);
        }
        int offset = 0;
        for (Extent extent : set.listExtents(chunkIndex, chunkIndex + 1)) {
            try (RandomAccessFile file = openExtent(extent, "rw")) {
                file.write(buffer, offset, (int) extent.length());
            }
            offset += (int) extent.length();
        }
        synchronized (this) {
            chunkDigests[chunkIndex] = digest;
            storedChunks.set(chunkIndex);
        }
    }

    /** Stores a half-open range of chunks from the pinned objects, with one read per file. */
    public void readFromStore(int firstChunkIndex, int endChunkIndex, SourceOpener opener)
            throws IOException {
        byte[] buffer = new byte[SideFileSet.CHUNK_BYTES];
        int chunkIndex = firstChunkIndex;
        int bufferedBytes = 0;
        for (Extent extent : set.listExtents(firstChunkIndex, endChunkIndex)) {
            InputSplit split =
                    set.getFile(extent.fileIndex()).toBuilder()
                            .setStartOffset(extent.fileOffset())
                            .setEndOffset(extent.fileOffset() + extent.length())
                            .build();
            try (InputStream input = opener.openSource(split, extent.fileOffset())) {
                for (long remainingBytes = extent.length(); remainingBytes > 0; ) {
                    int byteCount = (int) Math.min(remainingBytes, buffer.length - bufferedBytes);
                    if (input.readNBytes(buffer, bufferedBytes, byteCount) < byteCount) {
                        throw new EOFException(split.getUri() + " ends before its pinned length");
                    }
                    remainingBytes -= byteCount;
                    bufferedBytes += byteCount;
                    if (bufferedBytes == set.getChunkLength(chunkIndex)) {
                        storeChunk(chunkIndex, buffer, computeChunkDigest(chunkIndex, buffer));
                        chunkIndex++;
                        bufferedBytes = 0;
                    }
                }
            }
        }
    }

    /** Reads and verifies a stored chunk. After a failure, the copy {@link #isDamaged}. */
    public void readChunk(int chunkIndex, byte[] buffer) throws IOException {
        try {
            int offset = 0;
            for (Extent extent : set.listExtents(chunkIndex, chunkIndex + 1)) {
                try (RandomAccessFile file = openExtent(extent, "r")) {
                    file.readFully(buffer, offset, (int) extent.length());
                }
                offset += (int) extent.length();
            }
            if (computeChunkDigest(chunkIndex, buffer) != getChunkDigest(chunkIndex)) {
                throw new IOException("chunkIndex=" + chunkIndex + " has an incorrect checksum");
            }
        } catch (IOException exception) {
            isDamaged = true;
            throw exception;
        }
    }

    /** Unlike a channel, the file stays open after an interrupt, which would look like damage. */
    private RandomAccessFile openExtent(Extent extent, String mode) throws IOException {
        RandomAccessFile file = new RandomAccessFile(getFile(extent.fileIndex()).toFile(), mode);
        file.seek(extent.fileOffset());
        return file;
    }

    /**
     * Makes the files read-only, verifies them once, and unpacks an environment. Call when all
     * chunks are stored.
     */
    public void sealFiles() throws IOException {
        HashStream64 hash = Hashing.xxh3_64().hashStream();
        synchronized (watches) {
            for (int fileIndex = 0; fileIndex < set.getFileCount(); fileIndex++) {
                resetAttributes(getFile(fileIndex));
                fileKeys.add(Files.getAttribute(getFile(fileIndex), "fileKey"));
                watches.add(WriteWatch.watchFile(getFile(fileIndex)));
                hash.putString(set.getPath(fileIndex))
                        .putLong(set.getFile(fileIndex).getObjectLength());
            }
        }
        verifyChunks(0, chunkDigests.length);
        contentDigest = hash.putLongs(chunkDigests).getAsLong();
        if (set.isEnvironment()) {
            environment =
                    PackedEnvironment.unpackArchive(
                            getFile(0), set.getFile(0).getUri(), directory.resolve("unpacked"));
        }
    }

    public Optional<PackedEnvironment> findEnvironment() {
        return Optional.ofNullable(environment);
    }

    private static void resetAttributes(Path file) throws IOException {
        Files.setPosixFilePermissions(file, PERMISSIONS);
        Files.setLastModifiedTime(file, MODIFICATION_TIME);
    }

    private void verifyChunks(int firstChunkIndex, int endChunkIndex) throws IOException {
        byte[] buffer = new byte[(int) Math.min(SideFileSet.CHUNK_BYTES, set.getTotalBytes())];
        for (int chunkIndex = firstChunkIndex; chunkIndex < endChunkIndex; chunkIndex++) {
            readChunk(chunkIndex, buffer);
        }
    }

    /** Returns a digest of the paths and the bytes of the sealed copy. */
    public long getContentDigest() {
        return contentDigest;
    }

    /** Adds a hard link to each file. The subdirectories belong to {@code workingDirectory}. */
    public void linkFiles(Path workingDirectory) throws IOException {
        for (int fileIndex = 0; fileIndex < set.getFileCount(); fileIndex++) {
            Path link = createParent(workingDirectory.resolve(set.getPath(fileIndex)));
            try {
                Files.createLink(link, getFile(fileIndex));
            } catch (IOException exception) {
                if (Files.notExists(getFile(fileIndex))) {
                    isDamaged = true;
                }
                throw exception;
            }
        }
    }

    /** Throws if a file has other bytes than at {@link #sealFiles}, or has had at any check. */
    public void verifyFiles() throws IOException {
        synchronized (watches) {
            if (isDamaged) {
                throw new IOException("the worker's copy of the side files is damaged");
            }
            WriteWatch.readEvents();
            for (int fileIndex = 0; fileIndex < watches.size(); fileIndex++) {
                try {
                    verifyFile(fileIndex);
                } catch (IOException exception) {
                    isDamaged = true;
                    throw new IOException(
                            describeDamage(set.getPath(fileIndex), exception.getMessage()),
                            exception);
                }
            }
        }
    }

    static String describeDamage(String path, @Nullable String problem) {
        return "side file %s is damaged, by the disk or by a command that modifies it: %s"
                .formatted(path, problem);
    }

    /** Returns whether the sealed copy has the file with that {@code fileKey} attribute. */
    boolean hasFileKey(Object key) {
        return fileKeys.contains(key);
    }

    /** A write to a mapping has no event until it is unmapped, but sets the modification time. */
    private void verifyFile(int fileIndex) throws IOException {
        Path file = getFile(fileIndex);
        PosixFileAttributes attributes = Files.readAttributes(file, PosixFileAttributes.class);
        long expectedLength = set.getFile(fileIndex).getObjectLength();
        if (attributes.size() != expectedLength) {
            throw new IOException(
                    "length=%d, expected %d".formatted(attributes.size(), expectedLength));
        }
        // Even if the bytes are the same again, a concurrent command can have read others.
        if (watches.get(fileIndex).isModified()) {
            throw new IOException(WRITE_PROBLEM);
        }
        boolean hasNewTime = !attributes.lastModifiedTime().equals(MODIFICATION_TIME);
        if (hasNewTime || !attributes.permissions().equals(PERMISSIONS)) {
            resetAttributes(file);
        }
        long eventCount = watches.get(fileIndex).getEventCount();
        if (hasNewTime || eventCount != verifiedEventCounts[fileIndex]) {
            verifyChunks(set.findFirstChunk(fileIndex), set.findEndChunk(fileIndex));
            verifiedEventCounts[fileIndex] = eventCount;
        }
    }

    /** Returns whether the copy must be replaced. */
    public boolean isDamaged() {
        return isDamaged;
    }

    public void markDamaged() {
        isDamaged = true;
    }

    /** Call before the directory is deleted. */
    public void releaseWatches() {
        synchronized (watches) {
            watches.forEach(WriteWatch::releaseWatch);
        }
    }
}
