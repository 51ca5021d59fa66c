package io.spotline.storage.s3;

import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.RangeInputStream;
import io.spotline.storage.object.StorageUris;
import java.io.EOFException;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Reads a pinned range with one GET, and with another from the current offset after an error. */
final class S3ObjectStream extends RangeInputStream {
    /**
     * The outcome of one attempt.
     *
     * @param response null if it has failed after {@code byteCount} bytes
     */
    private record Chunk(
            byte[] buffer,
            int byteCount,
            @Nullable ResponseInputStream<GetObjectResponse> response) {}

    // Large, because each refill is a handoff between threads.
    private static final int BUFFER_BYTES = 1 << 20;
    // A throttled response is passed on before it fills the buffer.
    private static final long MAX_FILL_NANOS = 20_000_000;

    private final S3Client client;
    private final S3Requests requests;

    // An attempt takes the previous chunk's buffer and response for itself, so an attempt that was
    // abandoned after a timeout shares nothing with its successors.
    private final AtomicReference<@Nullable Chunk> lastChunk = new AtomicReference<>();

    // Includes the responses of abandoned attempts, whose connections the pool would otherwise
    // keep.
    private final Set<ResponseInputStream<GetObjectResponse>> openResponses =
            ConcurrentHashMap.newKeySet();

    private volatile boolean isClosed;

    S3ObjectStream(
            S3Client client,
            S3Requests requests,
            ObjectInfo object,
            long startOffset,
            long endOffset) {
        super(object, startOffset, endOffset, BUFFER_BYTES);
        this.client = client;
        this.requests = requests;
    }

    @Override
    protected int readAt(long objectOffset, byte[] buffer, int offset, int length)
            throws IOException {
        if (isClosed) {
            throw new IOException("the stream of " + object.uri() + " is closed");
        }
        var previousChunk = new AtomicReference<@Nullable Chunk>(lastChunk.getAndSet(null));
        Chunk chunk =
                requests.sendWithRetries(
                        object.uri(),
                        progress ->
                                readChunk(
                                        previousChunk.getAndSet(null),
                                        objectOffset,
                                        length,
                                        progress));
        System.arraycopy(chunk.buffer(), 0, buffer, offset, chunk.byteCount());
        lastChunk.set(chunk);
        return chunk.byteCount();
    }

    private Chunk readChunk(
            @Nullable Chunk previous, long objectOffset, int length, S3Requests.Progress progress)
            throws IOException {
        var response = previous == null ? null : previous.response();
        if (response == null) {
            response = sendGet(objectOffset);
        }
        byte[] buffer = previous == null ? new byte[length] : previous.buffer();
        int byteCount = 0;
        try {
            long startNanos = System.nanoTime();
            while (byteCount < length
                    && (byteCount == 0 || System.nanoTime() - startNanos < MAX_FILL_NANOS)) {
                progress.recordActivity();
                int readCount = response.read(buffer, byteCount, length - byteCount);
                if (readCount < 0) {
                    throw new EOFException(
                            "the response ended at offset=" + (objectOffset + byteCount));
                }
                byteCount += readCount;
            }
            if (objectOffset + byteCount == endOffset) {
                // Returns the connection to the pool.
                response.close();
                openResponses.remove(response);
            }
            return new Chunk(buffer, byteCount, response);
        } catch (IOException | RuntimeException e) {
            abortResponse(response);
            if (byteCount == 0) {
                throw e;
            }
            return new Chunk(buffer, byteCount, null);
        }
    }

    private ResponseInputStream<GetObjectResponse> sendGet(long offset) throws IOException {
        String range = offset + "-" + (endOffset - 1);
        ResponseInputStream<GetObjectResponse> response;
        try {
            response =
                    client.getObject(
                            GetObjectRequest.builder()
                                    .bucket(StorageUris.getBucket(object.uri()))
                                    .key(StorageUris.getKey(object.uri()))
                                    .range("bytes=" + range)
                                    .ifMatch(object.etag())
                                    .build());
        } catch (S3Exception e) {
            if (e.statusCode() == 404 || e.statusCode() == 412 || e.statusCode() == 416) {
                throw new ObjectChangedException(object.uri(), e);
            }
            throw e;
        }
        openResponses.add(response);
        if (isClosed) {
            close();
        }
        // Some S3-compatible servers ignore If-Match or Range.
        GetObjectResponse headers = response.response();
        boolean isExpectedRange =
                headers.contentRange() == null
                        ? offset == 0
                                && Long.valueOf(object.length()).equals(headers.contentLength())
                        : headers.contentRange().equals("bytes " + range + "/" + object.length());
        if (!isExpectedRange
                || !S3ObjectStore.quoteEtag(String.valueOf(headers.eTag())).equals(object.etag())) {
            openResponses.remove(response);
            CutReplies.abortMismatch(response);
            throw new ObjectChangedException(object.uri(), null);
        }
        return response;
    }

    /** Closing a response instead would download the rest of it. */
    private void abortResponse(ResponseInputStream<GetObjectResponse> response) {
        openResponses.remove(response);
        response.abort();
    }

    @Override
    public void close() {
        isClosed = true;
        lastChunk.set(null);
        openResponses.forEach(this::abortResponse);
    }
}
