package io.spotline.worker.attempt;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.protocol.message.PartitionInfo;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Checks a sink's part file, which has no checksums of its own, before its upload is reported. */
final class PartFiles {
    private static final int BUFFER_BYTES = 64 << 10;

    private PartFiles() {}

    static void verifyPart(Path file, PartitionInfo info) throws IOException {
        HashStream64 digest = Hashing.xxh3_64().hashStream();
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = Files.newInputStream(file)) {
            for (int byteCount; (byteCount = input.read(buffer)) >= 0; ) {
                digest.putBytes(buffer, 0, byteCount);
            }
        }
        if (digest.getAsLong() != info.getDigest()) {
            throw new IOException(file + " differs from the bytes that the task wrote");
        }
    }
}
