package io.spotline.storage.s3;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.RangeInputStream;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/** Writes S3 objects. Every body carries a CRC32C, which the store verifies. */
public final class S3Uploader {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3Uploader.class);
    private static final long MIN_PART_BYTES = 5L << 20;
    private static final long MAX_PART_BYTES = 5L << 30;
    private static final int MAX_PART_COUNT = 10_000;
    private static final String UPLOAD_TOKEN_KEY = "spotline-upload";

    /**
     * After these errors of a completion, only a new upload can succeed. A part is invalid once a
     * delayed request has replaced it, if equal bytes get another ETag.
     */
    private static final Set<String> ENDED_UPLOAD_CODES =
            Set.of("NoSuchUpload", "ConditionalRequestConflict", "InvalidPart");

    /** The conditional headers of a write. */
    record Precondition(@Nullable String ifMatch, @Nullable String ifNoneMatch) {
        static final Precondition NONE = new Precondition(null, null);
        static final Precondition ABSENT = new Precondition(null, "*");

        static Precondition requireVersion(ObjectInfo object) {
            return new Precondition(object.etag(), null);
        }
    }

    /** A request body that can be read again for each attempt. */
    record Body(Supplier<InputStream> streamFactory, long length, String checksum) {
        static Body wrapBytes(byte[] content) {
            CRC32C crc = new CRC32C();
            crc.update(content);
            return new Body(
                    () -> new ByteArrayInputStream(content),
                    content.length,
                    encodeCrc((int) crc.getValue()));
        }

        RequestBody createRequestBody(S3Requests.Progress progress) {
            return RequestBody.fromContentProvider(
                    () -> new ProgressStream(streamFactory.get(), length, progress),
                    length,
                    "application/octet-stream");
        }
    }

    private final S3Client client;
    private final S3Requests requests;
    private final long preferredPartBytes;

    S3Uploader(S3Client client, S3Requests requests, long preferredPartBytes) {
        this.client = client;
        this.requests = requests;
        this.preferredPartBytes = preferredPartBytes;
    }

    /** Returns a part size within S3's limits for an object of {@code length} bytes. */
    public static long computePartBytes(long length, long preferredPartBytes) {
        long partBytes = Math.max(preferredPartBytes, Math.ceilDiv(length, MAX_PART_COUNT));
        return Math.clamp(partBytes, MIN_PART_BYTES, MAX_PART_BYTES);
    }

    /** Makes one attempt at a PUT. */
    PutObjectResponse sendPut(
            String uri, Body body, Precondition precondition, S3Requests.Progress progress) {
        return client.putObject(
                PutObjectRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .checksumCRC32C(body.checksum())
                        .ifMatch(precondition.ifMatch())
                        .ifNoneMatch(precondition.ifNoneMatch())
                        .build(),
                body.createRequestBody(progress));
    }

    /** Returns the new version, unless the reply does not confirm the body's checksum. */
    private Optional<ObjectInfo> putBody(String uri, Body body, Precondition precondition)
            throws IOException {
        PutObjectResponse response =
                requests.sendWithRetries(
                        uri, progress -> sendPut(uri, body, precondition, progress));
        return Optional.ofNullable(response.eTag())
                .filter(_ -> body.checksum().equals(response.checksumCRC32C()))
                .map(etag -> new ObjectInfo(uri, body.length(), S3ObjectStore.quoteEtag(etag)));
    }

    /** The result has the XXH3-64 of {@code file}. */
    Optional<ValidatedUpload> putFile(String uri, Path file, Precondition precondition)
            throws IOException {
        return putFile(uri, file, precondition, FileSource::getDigest);
    }

    /** Replaces no object. The result has the CRC-32C of {@code file}, like that of a copy. */
    Optional<ValidatedUpload> createFromFile(String uri, Path file) throws IOException {
        return putFile(uri, file, Precondition.ABSENT, FileSource::getCrc);
    }

    /** The result has the CRC-32C of {@code content}. */
    Optional<ValidatedUpload> putBytes(String uri, byte[] content, Precondition precondition)
            throws IOException {
        String digest = HexFormat.of().toHexDigits(Crc32c.computeCrc(content));
        return putBody(uri, Body.wrapBytes(content), precondition)
                .map(version -> new ValidatedUpload(version, digest));
    }

    private Optional<ValidatedUpload> putFile(
            String uri,
            Path file,
            Precondition precondition,
            Function<FileSource, String> getDigest)
            throws IOException {
        try (FileSource source = new FileSource(file)) {
            long length = source.getLength();
            long partBytes = computePartBytes(length, preferredPartBytes);
            if (length > partBytes * MAX_PART_COUNT) {
                throw new StorageException(
                        uri, file + " has length=" + length + ", above S3's object limit", null);
            }
            Optional<ObjectInfo> version =
                    length <= partBytes
                            ? putBody(uri, source.createBody(0, length), precondition)
                            : putMultipart(uri, source, partBytes, precondition);
            return version.map(object -> new ValidatedUpload(object, getDigest.apply(source)));
        }
    }

    private Optional<ObjectInfo> putMultipart(
            String uri, FileSource source, long partBytes, Precondition precondition)
            throws IOException {
        String uploadToken = UUID.randomUUID().toString();
        String uploadId = createUpload(uri, uploadToken, ChecksumAlgorithm.CRC32_C);
        boolean isCompleted = false;
        try {
            List<CompletedPart> parts = new ArrayList<>();
            boolean isValidated = true;
            long length = source.getLength();
            for (long offset = 0; offset < length; offset += partBytes) {
                Body body = source.createBody(offset, Math.min(partBytes, length - offset));
                int partNumber = parts.size() + 1;
                UploadPartResponse response = uploadPart(uri, uploadId, partNumber, body);
                isValidated &= body.checksum().equals(response.checksumCRC32C());
                parts.add(
                        CompletedPart.builder()
                                .partNumber(partNumber)
                                .eTag(response.eTag())
                                .checksumCRC32C(body.checksum())
                                .build());
            }
            String etag =
                    requests.sendWithRetries(
                            uri,
                            progress ->
                                    sendComplete(
                                            uri,
                                            uploadId,
                                            uploadToken,
                                            parts,
                                            precondition,
                                            progress));
            isCompleted = true;
            return isValidated
                    ? Optional.of(new ObjectInfo(uri, length, S3ObjectStore.quoteEtag(etag)))
                    : Optional.empty();
        } catch (ObjectNotFoundException e) {
            // The store has discarded the upload; a new one can succeed.
            throw new StoreUnavailableException(uri, e.getCause());
        } finally {
            if (!isCompleted) {
                abortAfterFailure(uri, uploadId);
            }
        }
    }

    /**
     * Returns the id of a new upload, whose object {@link #sendComplete} recognizes by its token.
     */
    String createUpload(String uri, String uploadToken, @Nullable ChecksumAlgorithm algorithm)
            throws IOException {
        CreateMultipartUploadRequest request =
                CreateMultipartUploadRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .metadata(Map.of(UPLOAD_TOKEN_KEY, uploadToken))
                        .checksumAlgorithm(algorithm)
                        .build();
        return requests.sendWithRetries(uri, _ -> client.createMultipartUpload(request)).uploadId();
    }

    private UploadPartResponse uploadPart(String uri, String uploadId, int partNumber, Body body)
            throws IOException {
        UploadPartRequest request =
                UploadPartRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .uploadId(uploadId)
                        .partNumber(partNumber)
                        .checksumCRC32C(body.checksum())
                        .build();
        return requests.sendWithRetries(
                uri, progress -> client.uploadPart(request, body.createRequestBody(progress)));
    }

    /** Returns the ETag of the new object. */
    String sendComplete(
            String uri,
            String uploadId,
            String uploadToken,
            List<CompletedPart> parts,
            Precondition precondition,
            S3Requests.Progress progress)
            throws IOException {
        String bucket = StorageUris.getBucket(uri);
        String key = StorageUris.getKey(uri);
        progress.recordCompletionStart();
        try {
            var response =
                    client.completeMultipartUpload(
                            complete ->
                                    complete.bucket(bucket)
                                            .key(key)
                                            .uploadId(uploadId)
                                            .ifMatch(precondition.ifMatch())
                                            .ifNoneMatch(precondition.ifNoneMatch())
                                            .multipartUpload(upload -> upload.parts(parts)));
            // S3 sends status 200 before it knows the outcome, and the SDK accepts an empty body.
            if (response.eTag() == null) {
                throw new IOException("the reply to CompleteMultipartUpload has no ETag");
            }
            return response.eTag();
        } catch (S3Exception e) {
            if (e.statusCode() != 404 && !ENDED_UPLOAD_CODES.contains(S3Requests.getErrorCode(e))) {
                throw e;
            }
            // An attempt whose reply was lost may have completed it.
            var object = client.headObject(head -> head.bucket(bucket).key(key));
            if (!uploadToken.equals(object.metadata().get(UPLOAD_TOKEN_KEY))) {
                throw new ObjectNotFoundException(uri, e);
            }
            return object.eTag();
        }
    }

    /** Makes one attempt at discarding an upload, which need not exist. */
    boolean sendAbort(String bucket, String key, String uploadId) {
        try {
            client.abortMultipartUpload(abort -> abort.bucket(bucket).key(key).uploadId(uploadId));
            return true;
        } catch (S3Exception e) {
            if (e.statusCode() != 404) {
                throw e;
            }
            return false;
        }
    }

    /** Makes a single attempt, because {@link ObjectStore#abortUploads} removes what remains. */
    void abortAfterFailure(String uri, String uploadId) {
        Runnable abort =
                () -> {
                    try {
                        requests.sendOnce(
                                uri,
                                _ ->
                                        sendAbort(
                                                StorageUris.getBucket(uri),
                                                StorageUris.getKey(uri),
                                                uploadId));
                    } catch (IOException | UncheckedIOException | SdkException e) {
                        LOGGER.warn("Cannot abort the upload of {}: {}", uri, e.toString());
                    } catch (InterruptedException _) {
                        Thread.currentThread().interrupt();
                    }
                };
        if (Thread.currentThread().isInterrupted()) {
            Thread.startVirtualThread(abort);
        } else {
            abort.run();
        }
    }

    /** Returns {@code crc32c} as S3's headers have it. */
    public static String encodeCrc(int crc32c) {
        return Base64.getEncoder().encodeToString(ByteBuffer.allocate(4).putInt(crc32c).array());
    }

    /** An open file, so that an upload survives the file's deletion. */
    private static final class FileSource implements AutoCloseable {
        private final Path file;
        private final RandomAccessFile input;
        private final HashStream64 digest = Hashing.xxh3_64().hashStream();
        private int fileCrc;

        FileSource(Path file) throws IOException {
            this.file = file;
            this.input = new RandomAccessFile(file.toFile(), "r");
        }

        long getLength() throws IOException {
            return input.length();
        }

        /** Returns the XXH3-64 of the same read that gave the bodies their checksums. */
        String getDigest() {
            return HexFormat.of().toHexDigits(digest.getAsLong());
        }

        String getCrc() {
            return HexFormat.of().toHexDigits(fileCrc);
        }

        /** Call once for each range of the file, in their order. */
        Body createBody(long startOffset, long length) throws IOException {
            CRC32C crc = new CRC32C();
            ContentDigests.readBuffers(
                    openRange(startOffset, length),
                    (buffer, byteCount) -> crc.update(buffer, 0, byteCount),
                    (buffer, byteCount) -> digest.putBytes(buffer, 0, byteCount));
            fileCrc = Crc32c.combineCrcs(fileCrc, (int) crc.getValue(), length);
            return new Body(
                    () -> openRange(startOffset, length), length, encodeCrc((int) crc.getValue()));
        }

        // Not a FileChannel: interrupting a stalled attempt would close that for the next one.
        private InputStream openRange(long startOffset, long length) {
            var object = new ObjectInfo(file.toString(), startOffset + length, "");
            return new RangeInputStream(object, startOffset, startOffset + length) {
                @Override
                protected int readAt(long fileOffset, byte[] buffer, int offset, int byteCount)
                        throws IOException {
                    synchronized (input) {
                        input.seek(fileOffset);
                        input.readFully(buffer, offset, byteCount);
                    }
                    return byteCount;
                }
            };
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }

    private static final class ProgressStream extends FilterInputStream {
        private final long bodyLength;
        private final S3Requests.Progress progress;

        ProgressStream(InputStream input, long bodyLength, S3Requests.Progress progress) {
            super(input);
            this.bodyLength = bodyLength;
            this.progress = progress;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            progress.recordUploadActivity(bodyLength);
            int byteCount = in.read(buffer, offset, length);
            progress.recordSentBytes(Math.max(0, byteCount));
            return byteCount;
        }
    }
}
