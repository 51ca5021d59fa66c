package io.spotline.storage.s3;

import io.spotline.storage.object.BackgroundTransfers;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.ChecksumMode;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.CopyPartResult;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.UploadPartCopyRequest;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Writes an object as a multipart upload, several parts at a time. The server copies each appended
 * object that can be a part by itself; all other bytes are gathered until they are large enough.
 */
final class S3ObjectWriter implements ObjectWriter {
    // Of BackgroundTransfers.MAX_WEIGHT: an upload holds its part in memory, and a copy nothing.
    private static final int UPLOAD_WEIGHT = 4;
    private static final int COPY_WEIGHT = 1;

    private static final int MAX_SOURCE_CHANGE_COUNT = 3;

    private final ObjectStore store;
    private final S3Client client;
    private final S3Requests requests;
    private final S3Uploader uploader;
    private final String uri;
    private final long minPartBytes;
    private final String uploadToken = UUID.randomUUID().toString();
    private final BackgroundTransfers transfers = new BackgroundTransfers();
    private final Map<Integer, CompletedPart> partsByNumber = new ConcurrentSkipListMap<>();
    private final List<byte[]> pendingArrays = new ArrayList<>();
    private long pendingBytes;
    private long objectLength;
    private int objectCrc;
    private int partCount;
    private @Nullable String openUploadId;

    /** Null for an assembled file, because MinIO computes no checksum of a copied part. */
    private @Nullable ChecksumAlgorithm checksumAlgorithm;

    @FunctionalInterface
    private interface PartSender {
        CompletedPart.Builder sendPart(String uploadId, int partNumber) throws IOException;
    }

    S3ObjectWriter(
            ObjectStore store,
            S3Client client,
            S3Requests requests,
            S3Uploader uploader,
            String uri,
            long length) {
        this.store = store;
        this.client = client;
        this.requests = requests;
        this.uploader = uploader;
        this.uri = uri;
        minPartBytes = S3Uploader.computePartBytes(length, MIN_COPIED_BYTES);
    }

    @Override
    public void appendBytes(byte[] bytes) throws IOException {
        countBytes(bytes.length, Crc32c.computeCrc(bytes));
        pendingArrays.add(bytes);
        pendingBytes += bytes.length;
        if (pendingBytes >= minPartBytes) {
            uploadPendingBytes();
        }
    }

    @Override
    public void appendObject(String sourceUri, long length, int crc32c) throws IOException {
        if (pendingBytes > 0 || length < minPartBytes) {
            appendBytes(ObjectWriter.readSource(store, sourceUri, length, crc32c));
        } else {
            countBytes(length, crc32c);
            startPart(
                    UPLOAD_WEIGHT,
                    (uploadId, partNumber) ->
                            copyVerifiedSource(sourceUri, length, crc32c, uploadId, partNumber));
        }
    }

    private void countBytes(long length, int crc32c) {
        objectLength += length;
        objectCrc = Crc32c.combineCrcs(objectCrc, crc32c, length);
    }

    private CompletedPart.Builder copyVerifiedSource(
            String sourceUri, long length, int crc32c, String uploadId, int partNumber)
            throws IOException {
        for (int changeCount = 0; ; changeCount++) {
            HeadObjectRequest request =
                    HeadObjectRequest.builder()
                            .bucket(StorageUris.getBucket(sourceUri))
                            .key(StorageUris.getKey(sourceUri))
                            .checksumMode(ChecksumMode.ENABLED)
                            .build();
            HeadObjectResponse head =
                    requests.sendWithRetries(sourceUri, _ -> client.headObject(request));
            var source =
                    new ObjectInfo(
                            sourceUri, head.contentLength(), S3ObjectStore.quoteEtag(head.eTag()));
            try {
                if (source.length() != length
                        || !S3Uploader.encodeCrc(crc32c).equals(head.checksumCRC32C())) {
                    try (InputStream input = store.openObject(source, 0)) {
                        var _ =
                                ObjectWriter.verifySource(
                                        sourceUri, input.readAllBytes(), length, crc32c);
                    }
                }
                var selection = UploadPartCopyRequest.builder().copySourceIfMatch(source.etag());
                return copyPart(sourceUri, selection, length, uploadId, partNumber);
            } catch (StorageException e) {
                // Another attempt can have replaced the source by equal bytes.
                if (e instanceof StoreUnavailableException
                        || changeCount == MAX_SOURCE_CHANGE_COUNT
                        || store.headObject(sourceUri).equals(source)) {
                    throw e;
                }
            }
        }
    }

    /**
     * Writes and completes the object as a copy of {@code source}. Ranges are copied in parallel. A
     * small object is a multipart upload too, because MinIO ignores If-None-Match in CopyObject.
     *
     * @param requiresChecksum whether to fail, without creating the object, unless the store
     *     computes the CRC-32C of each copied range
     */
    CopyResult copyObject(ObjectInfo source, long preferredPartBytes, boolean requiresChecksum)
            throws IOException {
        checksumAlgorithm = requiresChecksum ? ChecksumAlgorithm.CRC32_C : null;
        long partBytes = S3Uploader.computePartBytes(source.length(), preferredPartBytes);
        try {
            if (source.length() == 0) {
                if (!store.headObject(source.uri()).equals(source)) {
                    throw new ObjectChangedException(source.uri(), null);
                }
                return new CopyResult(store.putIfAbsent(uri, new byte[0]));
            }
            for (long offset = 0; offset < source.length(); offset += partBytes) {
                var range = UploadPartCopyRequest.builder().copySourceIfMatch(source.etag());
                long length = Math.min(partBytes, source.length() - offset);
                // S3 accepts a range only for a source above 5 MB.
                if (source.length() > partBytes) {
                    range.copySourceRange("bytes=" + offset + "-" + (offset + length - 1));
                }
                startPart(
                        COPY_WEIGHT,
                        (uploadId, partNumber) ->
                                copyPart(source.uri(), range, length, uploadId, partNumber));
            }
            String etag = completeUpload(Objects.requireNonNull(openUploadId), "*");
            return new CopyResult(
                    true,
                    requiresChecksum
                            ? new ValidatedUpload(
                                    new ObjectInfo(uri, source.length(), etag),
                                    combinePartCrcs(source.length(), partBytes))
                            : null);
        } catch (StorageException e) {
            // The replies do not say whether they refer to the source or to the destination.
            if (e instanceof StoreUnavailableException) {
                throw e;
            }
            if (!store.findObject(source.uri()).equals(Optional.of(source))) {
                throw new ObjectChangedException(source.uri(), e);
            }
            if (store.findObject(uri).isPresent()) {
                return new CopyResult(false);
            }
            throw e;
        }
    }

    private String combinePartCrcs(long length, long partBytes) {
        for (CompletedPart part : partsByNumber.values()) {
            countBytes(
                    Math.min(partBytes, length - objectLength),
                    ByteBuffer.wrap(Base64.getDecoder().decode(part.checksumCRC32C())).getInt());
        }
        return HexFormat.of().toHexDigits(objectCrc);
    }

    /** S3 sends status 200 before it knows the outcome of a copy. */
    static void requireEtag(@Nullable String etag) throws IOException {
        if (etag == null) {
            throw new IOException("the reply to a copy request has no ETag");
        }
    }

    @Override
    public Optional<ValidatedUpload> completeObject() throws IOException {
        if (openUploadId == null) {
            return uploader.putBytes(uri, takePendingBytes(), S3Uploader.Precondition.NONE);
        }
        String uploadId = openUploadId;
        if (pendingBytes > 0) {
            uploadPendingBytes();
        }
        // The store has verified the MD5 of each uploaded part, and copied only verified versions.
        ObjectInfo version = new ObjectInfo(uri, objectLength, completeUpload(uploadId, null));
        return Optional.of(new ValidatedUpload(version, HexFormat.of().toHexDigits(objectCrc)));
    }

    /** Returns the ETag. */
    private String completeUpload(String uploadId, @Nullable String ifNoneMatch)
            throws IOException {
        transfers.awaitTransfers();
        List<CompletedPart> parts = List.copyOf(partsByNumber.values());
        String etag =
                sendToUpload(
                        progress ->
                                uploader.sendComplete(
                                        uri,
                                        uploadId,
                                        uploadToken,
                                        parts,
                                        new S3Uploader.Precondition(
                                                /* ifMatch= */ null, ifNoneMatch),
                                        progress));
        openUploadId = null;
        return S3ObjectStore.quoteEtag(etag);
    }

    @Override
    public void close() {
        transfers.close();
        if (openUploadId != null) {
            uploader.abortAfterFailure(uri, openUploadId);
            openUploadId = null;
        }
    }

    private byte[] takePendingBytes() {
        ByteBuffer content = ByteBuffer.wrap(new byte[Math.toIntExact(pendingBytes)]);
        pendingArrays.forEach(content::put);
        pendingArrays.clear();
        pendingBytes = 0;
        return content.array();
    }

    private void uploadPendingBytes() throws IOException {
        byte[] content = takePendingBytes();
        startPart(
                UPLOAD_WEIGHT, (uploadId, partNumber) -> uploadPart(content, uploadId, partNumber));
    }

    private void startPart(int weight, PartSender sender) throws IOException {
        if (openUploadId == null) {
            openUploadId = uploader.createUpload(uri, uploadToken, checksumAlgorithm);
        }
        String uploadId = openUploadId;
        int partNumber = ++partCount;
        transfers.startTransfer(
                weight,
                () ->
                        partsByNumber.put(
                                partNumber,
                                sender.sendPart(uploadId, partNumber)
                                        .partNumber(partNumber)
                                        .build()));
    }

    private CompletedPart.Builder uploadPart(byte[] content, String uploadId, int partNumber)
            throws IOException {
        var body =
                new S3Uploader.Body(
                        () -> new ByteArrayInputStream(content),
                        content.length,
                        computeMd5(content));
        UploadPartRequest request =
                UploadPartRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .uploadId(uploadId)
                        .partNumber(partNumber)
                        .contentMD5(body.checksum())
                        .build();
        return CompletedPart.builder()
                .eTag(
                        sendToUpload(
                                progress ->
                                        client.uploadPart(request, body.createRequestBody(progress))
                                                .eTag()));
    }

    private CompletedPart.Builder copyPart(
            String sourceUri,
            UploadPartCopyRequest.Builder selection,
            long length,
            String uploadId,
            int partNumber)
            throws IOException {
        UploadPartCopyRequest request =
                selection
                        .sourceBucket(StorageUris.getBucket(sourceUri))
                        .sourceKey(StorageUris.getKey(sourceUri))
                        .destinationBucket(StorageUris.getBucket(uri))
                        .destinationKey(StorageUris.getKey(uri))
                        .uploadId(uploadId)
                        .partNumber(partNumber)
                        .build();
        try {
            CopyPartResult result = sendToUpload(progress -> sendCopy(request, length, progress));
            CompletedPart.Builder part = CompletedPart.builder().eTag(result.eTag());
            if (checksumAlgorithm == null) {
                return part;
            }
            if (result.checksumCRC32C() == null) {
                throw new StorageException(
                        uri, "the store computes no checksum of a copy to " + uri, null);
            }
            return part.checksumCRC32C(result.checksumCRC32C());
        } catch (StoreUnavailableException e) {
            // Status 404 can refer to the source as well as to the upload.
            var _ = store.headObject(sourceUri);
            throw e;
        }
    }

    private CopyPartResult sendCopy(
            UploadPartCopyRequest request, long length, S3Requests.Progress progress)
            throws IOException {
        progress.recordUploadActivity(length);
        CopyPartResult result = client.uploadPartCopy(request).copyPartResult();
        requireEtag(result == null ? null : result.eTag());
        return Objects.requireNonNull(result);
    }

    private <T> T sendToUpload(S3Requests.Request<T> request) throws IOException {
        try {
            return requests.sendWithRetries(uri, request);
        } catch (ObjectNotFoundException e) {
            // The store has discarded the upload; a new one can succeed.
            throw new StoreUnavailableException(uri, e.getCause());
        }
    }

    private static String computeMd5(byte[] content) {
        try {
            return Base64.getEncoder()
                    .encodeToString(MessageDigest.getInstance("MD5").digest(content));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("The JDK lacks MD5", e);
        }
    }
}
