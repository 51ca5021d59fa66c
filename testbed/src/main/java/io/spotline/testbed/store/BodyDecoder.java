package io.spotline.testbed.store;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.checksums.SdkChecksum;
import software.amazon.awssdk.checksums.spi.ChecksumAlgorithm;

/**
 * Copies the payload of a plain or aws-chunked request body, and verifies its checksums. The
 * signatures of single chunks are not verified.
 */
final class BodyDecoder {
    private static final int BUFFER_BYTES = 256 << 10;
    private static final int MAX_LINE_BYTES = 1_024;
    private static final int MAX_TRAILER_COUNT = 8;
    private static final String PAYLOAD_HASH_HEADER = "x-amz-content-sha256";
    private static final Map<String, ChecksumAlgorithm> ALGORITHMS_BY_HEADER =
            Map.of(
                    "x-amz-checksum-crc32", DefaultChecksumAlgorithm.CRC32,
                    "x-amz-checksum-crc32c", DefaultChecksumAlgorithm.CRC32C,
                    "x-amz-checksum-sha1", DefaultChecksumAlgorithm.SHA1,
                    "x-amz-checksum-sha256", DefaultChecksumAlgorithm.SHA256,
                    "content-md5", DefaultChecksumAlgorithm.MD5);

    private final S3Request request;
    private final InputStream input;
    private final OutputStream output;
    private final long maxBytes;
    private final BandwidthLimiter.Transfer transfer;
    private final Map<String, SdkChecksum> checksumsByHeader = new HashMap<>();
    private final Map<String, String> trailers = new HashMap<>();
    private final boolean isChunked;
    private final long declaredBytes;
    private final byte[] buffer;
    private long payloadBytes;

    BodyDecoder(
            S3Request request,
            InputStream input,
            OutputStream output,
            long maxBytes,
            BandwidthLimiter.Transfer transfer) {
        this.request = request;
        this.input = input;
        this.output = output;
        this.maxBytes = maxBytes;
        this.transfer = transfer;
        String payloadHash = Objects.requireNonNullElse(request.getHeader(PAYLOAD_HASH_HEADER), "");
        isChunked = payloadHash.startsWith("STREAMING-");
        String length =
                request.getHeader(isChunked ? "x-amz-decoded-content-length" : "Content-Length");
        declaredBytes = length == null ? -1 : Long.parseLong(length);
        buffer = new byte[Math.clamp(declaredBytes, 1_024, BUFFER_BYTES)];
        if (payloadHash.length() == 64) {
            checksumsByHeader.put(
                    PAYLOAD_HASH_HEADER, SdkChecksum.forAlgorithm(DefaultChecksumAlgorithm.SHA256));
        }
        ALGORITHMS_BY_HEADER.forEach(
                (header, algorithm) -> {
                    if (request.getHeader(header) != null
                            || header.equalsIgnoreCase(request.getHeader("x-amz-trailer"))) {
                        checksumsByHeader.put(header, SdkChecksum.forAlgorithm(algorithm));
                    }
                });
    }

    /** Returns the verified {@code x-amz-checksum-} headers, which S3 repeats in its reply. */
    Map<String, String> copyPayload() throws IOException {
        checkLength(declaredBytes);
        if (isChunked) {
            copyChunks();
        } else {
            copyBytes(Long.MAX_VALUE);
        }
        transfer.awaitRecordedBytes();
        if (declaredBytes >= 0 && payloadBytes != declaredBytes) {
            throw new S3Error(
                    400,
                    "IncompleteBody",
                    "received " + payloadBytes + " bytes, expected " + declaredBytes);
        }
        Map<String, String> replyHeaders = new HashMap<>();
        for (Map.Entry<String, SdkChecksum> entry : checksumsByHeader.entrySet()) {
            String header = entry.getKey();
            byte[] digest = entry.getValue().getChecksumBytes();
            String actual =
                    header.equals(PAYLOAD_HASH_HEADER)
                            ? HexFormat.of().formatHex(digest)
                            : Base64.getEncoder().encodeToString(digest);
            if (!actual.equals(trailers.getOrDefault(header, request.getHeader(header)))) {
                throw new S3Error(400, "BadDigest", "the body does not match " + header);
            }
            if (header.startsWith("x-amz-checksum-")) {
                replyHeaders.put(header, actual);
            }
        }
        return replyHeaders;
    }

    private void copyChunks() throws IOException {
        while (true) {
            long chunkBytes = HexFormat.fromHexDigitsToLong(readLine().split(";", 2)[0]);
            if (chunkBytes == 0) {
                break;
            }
            if (copyBytes(chunkBytes) != chunkBytes || !readLine().isEmpty()) {
                throw new S3Error(400, "IncompleteBody", "a chunk does not have its stated size");
            }
        }
        for (int index = 0; index < MAX_TRAILER_COUNT; index++) {
            String[] field = readLine().split(":", 2);
            if (field.length == 2) {
                trailers.put(field[0].toLowerCase(Locale.ROOT), field[1].strip());
            }
        }
    }

    /** Copies {@code length} bytes, or fewer at the end of the body, and returns their count. */
    private long copyBytes(long length) throws IOException {
        long copiedBytes = 0;
        while (copiedBytes < length) {
            long limit = Math.min(length - copiedBytes, transfer.getQuantumBytes());
            int byteCount = input.read(buffer, 0, (int) Math.min(buffer.length, limit));
            if (byteCount < 0) {
                break;
            }
            copiedBytes += byteCount;
            payloadBytes += byteCount;
            checkLength(payloadBytes);
            for (SdkChecksum checksum : checksumsByHeader.values()) {
                checksum.update(buffer, 0, byteCount);
            }
            output.write(buffer, 0, byteCount);
            transfer.recordBytes(byteCount);
        }
        return copiedBytes;
    }

    /** Returns an empty string at the end of the body. */
    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int value; (value = input.read()) >= 0 && value != '\n'; ) {
            if (line.append((char) value).length() > MAX_LINE_BYTES) {
                throw S3Error.createInvalidArgument(
                        "a chunk header exceeds " + MAX_LINE_BYTES + " bytes");
            }
        }
        return line.toString().strip();
    }

    private void checkLength(long length) throws S3Error {
        if (length > maxBytes) {
            throw new S3Error(400, "EntityTooLarge", "the body exceeds " + maxBytes + " bytes");
        }
    }
}
