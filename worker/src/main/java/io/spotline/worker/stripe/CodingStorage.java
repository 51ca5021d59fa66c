package io.spotline.worker.stripe;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.worker.disk.FileSlice;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Holds the blocks of a file or their parity: on the heap, or in a file that the caller owns. */
sealed interface CodingStorage {
    void readBytes(long offset, ByteBuffer target) throws IOException;

    void writeBytes(long offset, ByteBuffer source) throws IOException;

    /** Returns a heap buffer, which can share its array with this storage. */
    ByteBuffer viewBytes(long offset, int length) throws IOException;

    long computeHash() throws IOException;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record InHeap(byte[] bytes) implements CodingStorage {
        @Override
        public void readBytes(long offset, ByteBuffer target) {
            target.put(bytes, (int) offset, target.remaining());
        }

        @Override
        public void writeBytes(long offset, ByteBuffer source) {
            source.get(bytes, (int) offset, source.remaining());
        }

        @Override
        public ByteBuffer viewBytes(long offset, int length) {
            return ByteBuffer.wrap(bytes, (int) offset, length);
        }

        @Override
        public long computeHash() {
            return Hashing.xxh3_64().hashBytesToLong(bytes);
        }
    }

    record InFile(FileSlice slice) implements CodingStorage {
        @Override
        public void readBytes(long offset, ByteBuffer target) throws IOException {
            slice.readFully(offset, target);
        }

        @Override
        public void writeBytes(long offset, ByteBuffer source) throws IOException {
            slice.writeFully(offset, source);
        }

        @Override
        public ByteBuffer viewBytes(long offset, int length) throws IOException {
            ByteBuffer bytes = ByteBuffer.allocate(length);
            readBytes(offset, bytes);
            return bytes.flip();
        }

        @Override
        @SuppressWarnings("ByteBufferBackingArray") // readChunks wraps a whole array.
        public long computeHash() throws IOException {
            HashStream64 hash = Hashing.xxh3_64().hashStream();
            slice.readChunks((_, chunk) -> hash.putBytes(chunk.array(), 0, chunk.limit()));
            return hash.getAsLong();
        }

        InHeap copyToHeap() throws IOException {
            InHeap copy = new InHeap(new byte[Math.toIntExact(slice.length())]);
            // The JDK reads through a direct buffer of the same size, which each thread retains.
            for (int offset = 0; offset < slice.length(); offset += FileSlice.CHUNK_BYTES) {
                int length = (int) Math.min(FileSlice.CHUNK_BYTES, slice.length() - offset);
                readBytes(offset, copy.viewBytes(offset, length));
            }
            return copy;
        }
    }
}
