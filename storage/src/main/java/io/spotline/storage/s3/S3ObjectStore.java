package io.spotline.storage.s3;

import io.spotline.storage.object.ContentDigests;
import io.spotline.storage.object.CopyResult;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreAccessDeniedException;
import io.spotline.storage.object.StoreUnavailableException;
import io.spotline.storage.object.ValidatedUpload;
import io.spotline.storage.object.WriteGuard;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResult;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsRequest;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Serves S3 URIs. */
public final class S3ObjectStore implements ObjectStore {
    private static final int MIN_UNCHECKED_COPY_COUNT = 16;
    private static final int MAX_UNCHECKED_COPY_COUNT = 1 << 14;
    private static final Logger LOGGER = LoggerFactory.getLogger(S3ObjectStore.class);

    @FunctionalInterface
    private interface Upload {
        Optional<ValidatedUpload> sendUpload() throws IOException;
    }

    private final S3Client client;
    private final S3Requests requests;
    private final S3Uploader uploader;
    private final S3Deleter deleter;
    private final S3ConditionalWriter conditionalWriter;
    private final long partBytes;

    /**
     * How many copies request no checksum, after a refusal of one. Each further refusal doubles it.
     */
    private final AtomicInteger uncheckedCopyCount = new AtomicInteger();

    private volatile int nextUncheckedCopyCount = MIN_UNCHECKED_COPY_COUNT;

    /** {@code uri} is only for the message about an invalid configuration. */
    public S3ObjectStore(S3Config config, String uri) throws StorageException {
        AwsCredentialsProvider credentials = S3Clients.createCredentialsProvider(config);
        client = S3Clients.createClient(config, credentials, uri);
        requests = new S3Requests(client, credentials, config);
        deleter = new S3Deleter(client, requests);
        uploader = new S3Uploader(client, requests, config.partBytes());
        conditionalWriter = new S3ConditionalWriter(client, requests, uploader, deleter);
        partBytes = config.partBytes();
    }

    @Override
    public Instant readModificationTime(String uri) throws IOException {
        String bucket = StorageUris.getBucket(uri);
        String key = StorageUris.getKey(uri);
        return requests.sendWithRetries(
                uri,
                _ -> {
                    Instant time =
                            client.headObject(head -> head.bucket(bucket).key(key)).lastModified();
                    if (time == null) {
                        throw new IOException("the reply to HEAD lacks Last-Modified");
                    }
                    return time;
                });
    }

    @Override
    public Optional<ObjectInfo> findObject(String uri) throws IOException {
        String bucket = StorageUris.getBucket(uri);
        String key = StorageUris.getKey(uri);
        if (key.isEmpty()) {
            return Optional.empty();
        }
        try {
            var response =
                    requests.sendWithRetries(
                            uri, _ -> client.headObject(head -> head.bucket(bucket).key(key)));
            return Optional.of(
                    createInfo(
                            uri,
                            response.contentLength(),
                            response.eTag(),
                            response.storageClassAsString(),
                            response.lastModified()));
        } catch (ObjectNotFoundException _) {
            return Optional.empty();
        }
    }

    @Override
    public ListPage listPage(String prefix, boolean recursive, @Nullable String token)
            throws IOException {
        String bucketUri = "s3://" + StorageUris.getBucket(prefix) + "/";
        ListObjectsV2Request request =
                ListObjectsV2Request.builder()
                        .bucket(StorageUris.getBucket(prefix))
                        .prefix(StorageUris.getKey(prefix))
                        .delimiter(recursive ? null : "/")
                        .encodingType(EncodingType.URL)
                        .continuationToken(token)
                        .build();
        ListObjectsV2Response response = requests.sendWithRetries(prefix, _ -> sendList(request));
        return new ListPage(
                response.contents().stream()
                        .map(
                                entry ->
                                        createInfo(
                                                bucketUri + entry.key(),
                                                entry.size(),
                                                entry.eTag(),
                                                entry.storageClassAsString(),
                                                entry.lastModified()))
                        .toList(),
                response.commonPrefixes().stream()
                        .map(entry -> bucketUri + entry.prefix())
                        .toList(),
                response.isTruncated()
                        ? Objects.requireNonNull(response.nextContinuationToken())
                        : null);
    }

    private static ObjectInfo createInfo(
            String uri,
            long length,
            String etag,
            @Nullable String storageClass,
            @Nullable Instant uploadTime) {
        return new ObjectInfo(
                uri,
                length,
                quoteEtag(etag),
                uri,
                Objects.requireNonNullElse(storageClass, ""),
                uploadTime == null ? 0 : uploadTime.toEpochMilli());
    }

    private ListObjectsV2Response sendList(ListObjectsV2Request request) throws IOException {
        ListObjectsV2Response response = client.listObjectsV2(request);
        // The SDK would present an empty body with status 200 as the end of the listing.
        if (response.isTruncated() == null) {
            throw new IOException("the reply to ListObjectsV2 has no IsTruncated element");
        }
        return response;
    }

    @Override
    public InputStream openRange(ObjectInfo object, long startOffset, long endOffset)
            throws IOException {
        Objects.checkFromToIndex(startOffset, endOffset, object.length());
        // An empty range sends no GET that could detect a change.
        if (startOffset == endOffset) {
            verifyVersion(object);
        }
        return new S3ObjectStream(client, requests, object, startOffset, endOffset);
    }

    @Override
    public byte[] readBytes(String uri, long length) throws IOException {
        GetObjectRequest request =
                GetObjectRequest.builder()
                        .bucket(StorageUris.getBucket(uri))
                        .key(StorageUris.getKey(uri))
                        .build();
        return requests.sendWithRetries(
                uri,
                progress -> {
                    try (var response = client.getObject(request)) {
                        if (!Objects.equals(response.response().contentLength(), length)) {
                            CutReplies.abortMismatch(response);
                            throw new ObjectChangedException(uri, null);
                        }
                        var content = new ByteArrayOutputStream(Math.toIntExact(length));
                        ContentDigests.readBuffers(
                                response,
                                (buffer, byteCount) -> content.write(buffer, 0, byteCount),
                                (_, _) -> progress.recordActivity());
                        if (content.size() != length) {
                            throw new EOFException(
                                    "the response ended at offset=" + content.size());
                        }
                        return content.toByteArray();
                    }
                });
    }

    /** The store decides which ETags denote the same version. All empty versions are equal. */
    private void verifyVersion(ObjectInfo object) throws IOException {
        if (object.length() > 0) {
            try (InputStream input = openRange(object, 0, 1)) {
                var _ = input.readAllBytes();
            }
        } else if (findObject(object.uri()).filter(current -> current.length() == 0).isEmpty()) {
            throw new ObjectChangedException(object.uri(), null);
        }
    }

    @Override
    public void putBytes(String uri, byte[] content) throws IOException {
        var body = S3Uploader.Body.wrapBytes(content);
        requests.sendWithRetries(
                uri,
                progress -> uploader.sendPut(uri, body, S3Uploader.Precondition.NONE, progress));
    }

    @Override
    public void checkPutAccess(String uri) throws IOException {
        conditionalWriter.checkPutAccess(uri);
    }

    @Override
    public Optional<ValidatedUpload> putFile(String uri, Path file) throws IOException {
        return uploader.putFile(uri, file, S3Uploader.Precondition.NONE);
    }

    @Override
    public boolean putFileIfMatch(ObjectInfo object, Path file) throws IOException {
        // Some S3-compatible servers ignore If-Match on PUT.
        if (!isCurrentVersion(object)) {
            return false;
        }
        try {
            uploader.putFile(object.uri(), file, S3Uploader.Precondition.requireVersion(object));
            return true;
        } catch (StorageException e) {
            if (!isCurrentVersion(object)) {
                return false;
            }
            throw e;
        }
    }

    private boolean isCurrentVersion(ObjectInfo object) throws IOException {
        return findObject(object.uri()).equals(Optional.of(object));
    }

    @Override
    public CopyResult putFileIfAbsent(String uri, Path file) throws IOException {
        return createIfAbsent(uri, () -> uploader.createFromFile(uri, file));
    }

    @Override
    public CopyResult createObject(String uri, byte[] content) throws IOException {
        return createIfAbsent(
                uri, () -> uploader.putBytes(uri, content, S3Uploader.Precondition.ABSENT));
    }

    private CopyResult createIfAbsent(String uri, Upload upload) throws IOException {
        try {
            return new CopyResult(true, upload.sendUpload().orElse(null));
        } catch (StorageException e) {
            // A server can refuse with status 409 or 412, or close the connection during the body.
            if (findObject(uri).isPresent()) {
                return new CopyResult(false);
            }
            throw e;
        }
    }

    @Override
    public boolean copiesOnServer(String sourceUri, String uri) {
        return true;
    }

    @Override
    public CopyResult copyObject(ObjectInfo source, String uri) throws IOException {
        if (uncheckedCopyCount.getAndUpdate(count -> Math.max(0, count - 1)) > 0) {
            return copyObject(source, uri, /* requiresChecksum= */ false);
        }
        try {
            CopyResult result = copyObject(source, uri, /* requiresChecksum= */ true);
            nextUncheckedCopyCount = MIN_UNCHECKED_COPY_COUNT;
            return result;
        } catch (StoreUnavailableException
                | StoreAccessDeniedException
                | ObjectChangedException
                | ObjectNotFoundException e) {
            throw e;
        } catch (StorageException e) {
            // Some S3-compatible servers refuse such a copy, and others omit its checksum.
            CopyResult result = copyObject(source, uri, /* requiresChecksum= */ false);
            int copyCount = nextUncheckedCopyCount;
            uncheckedCopyCount.set(copyCount);
            nextUncheckedCopyCount = Math.min(2 * copyCount, MAX_UNCHECKED_COPY_COUNT);
            LOGGER.debug("Copies are read to verify them: {}", e.getMessage());
            return result;
        }
    }

    private CopyResult copyObject(ObjectInfo source, String uri, boolean requiresChecksum)
            throws IOException {
        try (var writer =
                new S3ObjectWriter(this, client, requests, uploader, uri, source.length())) {
            return writer.copyObject(source, partBytes, requiresChecksum);
        }
    }

    @Override
    public boolean copyIfSourceExists(String sourceUri, String uri) throws IOException {
        CopyObjectRequest request =
                CopyObjectRequest.builder()
                        .sourceBucket(StorageUris.getBucket(sourceUri))
                        .sourceKey(StorageUris.getKey(sourceUri))
                        .destinationBucket(StorageUris.getBucket(uri))
                        .destinationKey(StorageUris.getKey(uri))
                        .ifNoneMatch("*")
                        .build();
        return requests.sendWithRetries(
                uri,
                _ -> {
                    try {
                        CopyObjectResult result = client.copyObject(request).copyObjectResult();
                        S3ObjectWriter.requireEtag(result == null ? null : result.eTag());
                        return true;
                    } catch (S3Exception e) {
                        if (e.statusCode() != 404 && e.statusCode() != 412) {
                            throw e;
                        }
                        return e.statusCode() == 412;
                    }
                });
    }

    @Override
    public ObjectWriter openWriter(String uri, long length) {
        return new S3ObjectWriter(this, client, requests, uploader, uri, length);
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content) throws IOException {
        return conditionalWriter.putIfAbsent(uri, content);
    }

    @Override
    public boolean putIfAbsent(String uri, byte[] content, WriteGuard guard) throws IOException {
        return conditionalWriter.putIfAbsent(uri, content, guard);
    }

    @Override
    public void deleteObjects(Collection<String> uris) throws IOException {
        deleter.deleteObjects(uris);
    }

    @Override
    public void deleteNoncurrentVersions(String uri) throws IOException {
        deleter.deleteNoncurrentVersions(uri);
    }

    @Override
    public void deleteVersion(ObjectInfo object) throws IOException {
        // Some S3-compatible servers ignore If-Match on DELETE.
        if (!isCurrentVersion(object)) {
            return;
        }
        String bucket = StorageUris.getBucket(object.uri());
        String key = StorageUris.getKey(object.uri());
        requests.sendWithRetries(
                object.uri(),
                _ -> {
                    try {
                        client.deleteObject(
                                delete -> delete.bucket(bucket).key(key).ifMatch(object.etag()));
                        return true;
                    } catch (S3Exception e) {
                        if (e.statusCode() != 404 && e.statusCode() != 412) {
                            throw e;
                        }
                        return false;
                    }
                });
    }

    @Override
    public void deletePrefix(String directoryUri, Predicate<String> uriFilter) throws IOException {
        // Uploads go first, so that none is completed after the listing.
        abortUploads(directoryUri, uriFilter);
        String prefix = StorageUris.joinUri(directoryUri, "");
        String token = null;
        do {
            ListPage page = listPage(prefix, true, token);
            deleter.deleteCurrentVersions(
                    page.objects().stream().map(ObjectInfo::uri).filter(uriFilter).toList());
            token = page.nextToken();
        } while (token != null);
        String bucketUri = "s3://" + StorageUris.getBucket(prefix) + "/";
        deleter.deleteOldVersions(prefix, key -> uriFilter.test(bucketUri + key));
    }

    @Override
    public void abortUploads(String directoryUri, Predicate<String> uriFilter) throws IOException {
        String bucket = StorageUris.getBucket(directoryUri);
        var requestBuilder =
                ListMultipartUploadsRequest.builder()
                        .bucket(bucket)
                        .prefix(StorageUris.getKey(StorageUris.joinUri(directoryUri, "")));
        try {
            ListMultipartUploadsResponse page;
            do {
                ListMultipartUploadsRequest request = requestBuilder.build();
                page =
                        requests.sendWithRetries(
                                directoryUri, _ -> client.listMultipartUploads(request));
                for (MultipartUpload upload : page.uploads()) {
                    if (!uriFilter.test("s3://" + bucket + "/" + upload.key())) {
                        continue;
                    }
                    requests.sendWithRetries(
                            directoryUri,
                            _ -> uploader.sendAbort(bucket, upload.key(), upload.uploadId()));
                }
                requestBuilder
                        .keyMarker(page.nextKeyMarker())
                        .uploadIdMarker(page.nextUploadIdMarker());
            } while (Boolean.TRUE.equals(page.isTruncated()));
        } catch (StoreAccessDeniedException e) {
            // These calls need their own permissions, and their absence must not keep objects.
            LOGGER.warn("Cannot abort unfinished uploads: {}", e.getMessage());
        }
    }

    @Override
    public void close() {
        client.close();
    }

    /** Some servers omit the quotes in listings but not in headers. */
    static String quoteEtag(String etag) {
        return etag.startsWith("\"") ? etag : '"' + etag + '"';
    }
}
