package io.spotline.execution.shuffle;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.format.codec.Bytes;
import java.util.Arrays;

/**
 * The format and the order of the entries of one shuffle.
 *
 * <pre>
 * header  1 byte: the key slot in the high 2 bits, and the length of the rest in the low 6 bits.
 *         The length 63 is followed by the actual length as an int32.
 * key     a long key in slot 0: 8 bytes
 *         a long key in slot n: absent, because it equals word n - 1 of the value
 *         any other key: 1 length byte (255 is followed by an int32), then its encoding
 * order   if hasOrder: an int32 length, then the order encoding
 * value   the rest
 * </pre>
 *
 * <p>The <i>prefix</i> of an entry is a signed long that orders before its key bytes: the key's
 * hash, or the first 8 bytes of a sort key. The prefixes of different long keys differ.
 *
 * @param isHashed false for the shuffle of a global sort
 */
public record EntryLayout(boolean hasLongKey, boolean isHashed, boolean hasOrder) {
    static final int LENGTH_BITS = 6;
    static final int EXTENDED_LENGTH = (1 << LENGTH_BITS) - 1;
    static final int EXTENDED_KEY_LENGTH = 255;
    private static final Hasher64 HASHER = Hashing.xxh3_64();

    public long computePrefix(long key) {
        return isHashed ? mixBits(key) : key;
    }

    /** Returns the prefix of an encoded key, whose array is padded. */
    public long computePrefix(byte[] key, int offset, int length) {
        if (isHashed) {
            return HASHER.hashBytesToLong(key, offset, length);
        }
        long word = Bytes.getLong(key, offset);
        if (length < Long.BYTES) {
            word &= (1L << (8 * length)) - 1;
        }
        return Long.reverseBytes(word) ^ Long.MIN_VALUE;
    }

    /** A bijection in which every bit of {@code key} affects the high bits. */
    static long mixBits(long key) {
        long mixed = (key ^ key >>> 32) * 0x9e3779b97f4a7c15L;
        return (mixed ^ mixed >>> 32) * 0xd6e8feb86659fd93L;
    }

    public long readPrefix(byte[] data, int entryOffset) {
        if (hasLongKey) {
            return computePrefix(readLongKey(data, entryOffset));
        }
        int bodyOffset = findBody(data, entryOffset);
        return computePrefix(data, findKey(data, bodyOffset), readKeyLength(data, bodyOffset));
    }

    public static int findEnd(byte[] data, int entryOffset) {
        int length = data[entryOffset] & EXTENDED_LENGTH;
        return length != EXTENDED_LENGTH
                ? entryOffset + 1 + length
                : entryOffset + 1 + Integer.BYTES + Bytes.getInt(data, entryOffset + 1);
    }

    /** Returns the bits of an entry's first word that hold its key slot and its length. */
    static long computeHeaderMask(byte[] data, int entryOffset) {
        return (1L << (Byte.SIZE * (findBody(data, entryOffset) - entryOffset))) - 1;
    }

    public int findValue(byte[] data, int entryOffset) {
        int offset = findKeyEnd(data, entryOffset);
        return hasOrder ? offset + Integer.BYTES + Bytes.getInt(data, offset) : offset;
    }

    /** Returns the offset of the key's encoding. A long key has that of the {@code Long} codec. */
    public int findKeyEncoding(byte[] data, int entryOffset) {
        return hasLongKey
                ? findLongKey(data, entryOffset)
                : findKey(data, findBody(data, entryOffset));
    }

    boolean hasEqualKeys(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        if (hasLongKey) {
            return readLongKey(left, leftOffset) == readLongKey(right, rightOffset);
        }
        int leftBody = findBody(left, leftOffset);
        int length = findKey(left, leftBody) + readKeyLength(left, leftBody) - leftBody;
        return hasEqualBytes(left, leftBody, right, findBody(right, rightOffset), length);
    }

    /** Compares the keys of two entries with equal prefixes. */
    int compareKeyBytes(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        if (hasLongKey || hasEqualKeys(left, leftOffset, right, rightOffset)) {
            return 0;
        }
        return Arrays.compareUnsigned(
                left,
                findKeyEncoding(left, leftOffset),
                findKeyEnd(left, leftOffset),
                right,
                findKeyEncoding(right, rightOffset),
                findKeyEnd(right, rightOffset));
    }

    /** Compares two entries with equal prefixes by key and then by order. */
    int compareAfterPrefix(byte[] left, int leftOffset, byte[] right, int rightOffset) {
        int comparison = compareKeyBytes(left, leftOffset, right, rightOffset);
        if (comparison != 0 || !hasOrder) {
            return comparison;
        }
        return Arrays.compareUnsigned(
                left,
                findKeyEnd(left, leftOffset) + Integer.BYTES,
                findValue(left, leftOffset),
                right,
                findKeyEnd(right, rightOffset) + Integer.BYTES,
                findValue(right, rightOffset));
    }

    /**
     * Compares padded arrays by word, which is faster than {@link Arrays#equals} for short keys.
     */
    static boolean hasEqualBytes(
            byte[] left, int leftOffset, byte[] right, int rightOffset, int length) {
        for (int index = 0; ; index += Long.BYTES) {
            long difference =
                    Bytes.getLong(left, leftOffset + index)
                            ^ Bytes.getLong(right, rightOffset + index);
            if (length - index <= Long.BYTES) {
                return Long.numberOfTrailingZeros(difference) >= 8 * (length - index);
            }
            if (difference != 0) {
                return false;
            }
        }
    }

    static long readLongKey(byte[] data, int entryOffset) {
        return Bytes.getLong(data, findLongKey(data, entryOffset));
    }

    int findKeyEnd(byte[] data, int entryOffset) {
        int bodyOffset = findBody(data, entryOffset);
        if (hasLongKey) {
            return readKeySlot(data, entryOffset) == 0 ? bodyOffset + Long.BYTES : bodyOffset;
        }
        return findKey(data, bodyOffset) + readKeyLength(data, bodyOffset);
    }

    private static int findLongKey(byte[] data, int entryOffset) {
        int wordIndex = Math.max(readKeySlot(data, entryOffset) - 1, 0);
        return findBody(data, entryOffset) + wordIndex * Long.BYTES;
    }

    private static int readKeySlot(byte[] data, int entryOffset) {
        return data[entryOffset] >> LENGTH_BITS & 3;
    }

    private static int findBody(byte[] data, int entryOffset) {
        boolean isExtended = (data[entryOffset] & EXTENDED_LENGTH) == EXTENDED_LENGTH;
        return entryOffset + (isExtended ? 1 + Integer.BYTES : 1);
    }

    private static int findKey(byte[] data, int bodyOffset) {
        boolean isExtended = Byte.toUnsignedInt(data[bodyOffset]) == EXTENDED_KEY_LENGTH;
        return bodyOffset + (isExtended ? 1 + Integer.BYTES : 1);
    }

    private static int readKeyLength(byte[] data, int bodyOffset) {
        int length = Byte.toUnsignedInt(data[bodyOffset]);
        return length != EXTENDED_KEY_LENGTH ? length : Bytes.getInt(data, bodyOffset + 1);
    }
}
