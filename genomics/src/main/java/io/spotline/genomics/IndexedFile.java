package io.spotline.genomics;

import io.spotline.api.FileSplit;
import io.spotline.api.MalformedRecordException;
import io.spotline.api.PinnedObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;

/** A file and its index, as the submission found them. */
record IndexedFile(PinnedObject data, PinnedObject index) {
    private static final int MAX_INDEX_BYTES = 1 << 30;
    // S3 reports whole seconds, and samtools --write-index saves the index before it closes the
    // file.
    private static final long MIN_STALE_INDEX_AGE_MILLIS = 1000;
    private static final SoftCache<PinnedObject, byte[]> INDEXES = new SoftCache<>();

    /**
     * Returns whether the file was written after its index, which can then describe an earlier
     * version.
     */
    boolean isIndexOlder() {
        return data.modificationMillis() - index.modificationMillis() >= MIN_STALE_INDEX_AGE_MILLIS;
    }

    /** Returns the decompressed index, which the caller must not change. */
    byte[] readIndex(FileSplit split) throws IOException {
        return INDEXES.getValue(
                index,
                () -> {
                    byte[] bytes;
                    try (InputStream input = split.openPinnedRange(index, 0, index.length())) {
                        bytes = input.readNBytes(MAX_INDEX_BYTES);
                    }
                    if (bytes.length < 2 || bytes[0] != 0x1F || bytes[1] != (byte) 0x8B) {
                        return bytes;
                    }
                    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
                        return input.readNBytes(MAX_INDEX_BYTES);
                    } catch (IOException exception) {
                        throw createMismatchException("it is corrupt: " + exception.getMessage());
                    }
                });
    }

    SeekableInput openData(FileSplit split) {
        return new SeekableInput(data, split::openPinnedRange);
    }

    MalformedRecordException createMismatchException(String cause) {
        return new MalformedRecordException(
                "the index %s does not match the file: %s. If the file is intact, index it again"
                        .formatted(index.uri(), cause));
    }
}
