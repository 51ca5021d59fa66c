package io.spotline.execution.task;

import static java.nio.file.StandardOpenOption.APPEND;

import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * A local file of plain bytes, with the CRC32C of each block in memory. It is written by one thread
 * at a time, and then read by any number.
 */
public final class ChecksummedFile {
    private static final int BLOCK_BYTES = 64 << 10;

    private final Path path;
    private final CRC32C lastBlockChecksum = new CRC32C();
    private int[] blockChecksums = new int[1];
    private volatile long length;

    /** {@code path} must be an empty file. */
    public ChecksummedFile(Path path) {
        this.path = path;
    }

    /** Computes the checksums of a file that another process has written. */
    public static ChecksummedFile scanFile(Path path) throws IOException {
        ChecksummedFile file = new ChecksummedFile(path);
        byte[] buffer = new byte[BLOCK_BYTES];
        try (InputStream input = Files.newInputStream(path)) {
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
                file.updateChecksums(buffer, 0, byteCount);
                file.length = file.getLength() + byteCount;
            }
        }
        return file;
    }

    public Path getPath() {
        return path;
    }

    /** Returns the number of bytes appended so far. Any thread may call it. */
    public long getLength() {
        return length;
    }

    /** Appends the bytes of {@code source} until its end. */
    public void appendStream(InputStream source) throws IOException {
        byte[] buffer = new byte[BLOCK_BYTES];
        try (OutputStream output = openAppendingStream()) {
            for (int byteCount; (byteCount = source.read(buffer)) >= 0; ) {
                output.write(buffer, 0, byteCount);
            }
        }
    }

    /** Returns an unbuffered stream that appends to the file. */
    public OutputStream openAppendingStream() throws IOException {
        return new FilterOutputStream(Files.newOutputStream(path, APPEND)) {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value}, 0, 1);
            }

            @Override
            public void write(byte[] bytes, int offset, int byteCount) throws IOException {
                updateChecksums(bytes, offset, byteCount);
                out.write(bytes, offset, byteCount);
                length = getLength() + byteCount;
            }
        };
    }

    private void updateChecksums(byte[] bytes, int offset, int byteCount) {
        for (int index = 0; index < byteCount; ) {
            int blockIndex = Math.toIntExact((length + index) / BLOCK_BYTES);
            int blockOffset = (int) ((length + index) % BLOCK_BYTES);
            int partLength = Math.min(byteCount - index, BLOCK_BYTES - blockOffset);
            if (blockOffset == 0) {
                lastBlockChecksum.reset();
            }
            if (blockIndex == blockChecksums.length) {
                blockChecksums = Arrays.copyOf(blockChecksums, 2 * blockIndex);
            }
            lastBlockChecksum.update(bytes, offset + index, partLength);
            blockChecksums[blockIndex] = (int) lastBlockChecksum.getValue();
            index += partLength;
        }
    }

    /** Returns a stream that throws {@link IOException} before it would return a damaged byte. */
    public InputStream openStream() throws IOException {
        return new VerifyingStream(path);
    }

    /**
     * Throws unless the file of {@code channel}, which stays open, has exactly the appended bytes.
     */
    public void verifyChannel(FileChannel channel) throws IOException {
        VerifyingStream input =
                new VerifyingStream(
                        path, channel.size(), Channels.newInputStream(channel.position(0)));
        while (input.readBlock()) {}
    }

    private final class VerifyingStream extends InputStream {
        private final Path file;
        private final InputStream input;
        private final byte[] block = new byte[(int) Math.min(BLOCK_BYTES, length)];
        private int blockIndex;
        private int blockLength;
        private int blockOffset;

        VerifyingStream(Path file) throws IOException {
            this(file, Files.size(file), Files.newInputStream(file));
        }

        VerifyingStream(Path file, long actualLength, InputStream input) throws IOException {
            if (actualLength != length) {
                input.close();
                throw new IOException(
                        "%s is damaged: length=%d, expected %d"
                                .formatted(file, actualLength, length));
            }
            this.file = file;
            this.input = input;
        }

        /** Returns false at the end of the file. */
        boolean readBlock() throws IOException {
            long offset = (long) blockIndex * BLOCK_BYTES;
            if (offset >= length) {
                return false;
            }
            int expectedLength = (int) Math.min(BLOCK_BYTES, length - offset);
            int actualLength = input.readNBytes(block, 0, expectedLength);
            CRC32C checksum = new CRC32C();
            checksum.update(block, 0, actualLength);
            if (actualLength != expectedLength
                    || (int) checksum.getValue() != blockChecksums[blockIndex]) {
                throw new IOException(
                        "%s is damaged: the block at offset=%d has an incorrect checksum"
                                .formatted(file, offset));
            }
            blockIndex++;
            blockLength = expectedLength;
            blockOffset = 0;
            return true;
        }

        @Override
        public int read() throws IOException {
            return blockOffset < blockLength || readBlock()
                    ? Byte.toUnsignedInt(block[blockOffset++])
                    : -1;
        }

        @Override
        public int read(byte[] target, int targetOffset, int maxByteCount) throws IOException {
            Objects.checkFromIndexSize(targetOffset, maxByteCount, target.length);
            if (maxByteCount == 0) {
                return 0;
            }
            if (blockOffset == blockLength && !readBlock()) {
                return -1;
            }
            int byteCount = Math.min(maxByteCount, blockLength - blockOffset);
            System.arraycopy(block, blockOffset, target, targetOffset, byteCount);
            blockOffset += byteCount;
            return byteCount;
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
