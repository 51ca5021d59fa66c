package io.spotline.genomics;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;

/** The uppercase bases of one reference sequence, by zero-based position. */
abstract class ContigBases {
    private static final int DIGEST_CHUNK_BASES = 64 << 10;

    /** The bases that a CRAM slice embeds, from position {@code start} on. */
    static ContigBases wrapBases(byte[] bases, int start) {
        return new ContigBases() {
            @Override
            long getLength() {
                return (long) start + bases.length;
            }

            @Override
            void copyStoredBases(long position, int count, byte[] target, int offset) {
                System.arraycopy(bases, (int) (position - start), target, offset, count);
            }
        };
    }

    abstract long getLength();

    /** The bases end within {@link #getLength}. */
    abstract void copyStoredBases(long position, int count, byte[] target, int offset)
            throws IOException;

    /** Returns how many of the bases exist; those after the sequence's end become {@code N}. */
    final int copyBases(long position, int count, byte[] target, int offset) throws IOException {
        int storedCount = Math.clamp(getLength() - position, 0, count);
        if (storedCount > 0) {
            copyStoredBases(position, storedCount, target, offset);
        }
        Arrays.fill(target, offset + storedCount, offset + count, (byte) 'N');
        return storedCount;
    }

    /** Returns the MD5 of those bases in {@code [start, end)} that exist. */
    final byte[] computeMd5(long start, long end) throws IOException {
        MessageDigest digest;
        try {
            digest = MessageDigest.getInstance("MD5");
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException("CRAM requires MD5", exception);
        }
        byte[] chunk = new byte[Math.clamp(end - start, 0, DIGEST_CHUNK_BASES)];
        for (long position = start;
                position < Math.min(end, getLength());
                position += chunk.length) {
            int count = (int) Math.min(chunk.length, end - position);
            digest.update(chunk, 0, copyBases(position, count, chunk, 0));
        }
        return digest.digest();
    }
}
