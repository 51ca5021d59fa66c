package io.spotline.storage.s3;

import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/**
 * Deletes S3 objects. In a versioned bucket a deletion only adds a marker, so the versions are then
 * deleted by their ids. A bucket counts as versioned once a reply has shown a version or a marker,
 * which spares other buckets the requests and their permissions.
 */
final class S3Deleter {
    private static final Logger LOGGER = LoggerFactory.getLogger(S3Deleter.class);
    private static final int MAX_BATCH_KEY_COUNT = 1_000;

    private final S3Client client;
    private final S3Requests requests;
    private final Set<String> versionedBuckets = ConcurrentHashMap.newKeySet();

    S3Deleter(S3Client client, S3Requests requests) {
        this.client = client;
        this.requests = requests;
    }

    /** Records the {@code versionId} that a write of {@code uri} has returned. */
    void recordVersionId(String uri, @Nullable String versionId) {
        if (versionId != null && !versionId.equals("null")) {
            versionedBuckets.add(StorageUris.getBucket(uri));
        }
    }

    /** Deletes all versions of the objects. */
    void deleteObjects(Collection<String> uris) throws IOException {
        for (List<String> bucketUris :
                uris.stream()
                        .sorted()
                        .collect(Collectors.groupingBy(StorageUris::getBucket))
                        .values()) {
            deleteCurrentVersions(bucketUris);
            String prefix = bucketUris.getFirst();
            while (!bucketUris.getLast().startsWith(prefix)) {
                prefix = prefix.substring(0, prefix.lastIndexOf('/', prefix.length() - 2) + 1);
            }
            deleteOldVersions(
                    prefix,
                    bucketUris.stream().map(StorageUris::getKey).collect(Collectors.toSet())
                            ::contains);
        }
    }

    /** {@code uris} are in one bucket. */
    void deleteCurrentVersions(List<String> uris) throws IOException {
        if (!uris.isEmpty()) {
            deleteIdentifiers(
                    uris.getFirst(),
                    uris.stream().map(uri -> identifyVersion(StorageUris.getKey(uri), null)));
        }
    }

    /** Deletes the versions and markers whose URIs start with {@code prefix} and keys match. */
    void deleteOldVersions(String prefix, Predicate<String> keyFilter) throws IOException {
        String bucket = StorageUris.getBucket(prefix);
        if (!versionedBuckets.contains(bucket)) {
            return;
        }
        var requestBuilder =
                ListObjectVersionsRequest.builder()
                        .bucket(bucket)
                        .prefix(StorageUris.getKey(prefix))
                        .encodingType(EncodingType.URL);
        // The listing ends first, because a deleted version is no valid marker on some servers.
        Stream.Builder<ObjectIdentifier> versions = Stream.builder();
        Stream.Builder<ObjectIdentifier> markers = Stream.builder();
        try {
            ListObjectVersionsResponse page;
            do {
                ListObjectVersionsRequest request = requestBuilder.build();
                page = requests.sendWithRetries(prefix, _ -> client.listObjectVersions(request));
                page.versions()
                        .forEach(
                                entry ->
                                        versions.add(
                                                identifyVersion(entry.key(), entry.versionId())));
                page.deleteMarkers()
                        .forEach(
                                entry ->
                                        markers.add(
                                                identifyVersion(entry.key(), entry.versionId())));
                requestBuilder
                        .keyMarker(page.nextKeyMarker())
                        .versionIdMarker(page.nextVersionIdMarker());
            } while (Boolean.TRUE.equals(page.isTruncated()));
            // Deleting a marker before its version would make the object visible again.
            deleteIdentifiers(
                    prefix, versions.build().filter(version -> keyFilter.test(version.key())));
            deleteIdentifiers(
                    prefix, markers.build().filter(marker -> keyFilter.test(marker.key())));
        } catch (StoreUnavailableException e) {
            throw e;
        } catch (StorageException e) {
            LOGGER.warn(
                    "Deleted objects keep their versions; allow s3:ListBucketVersions and s3:DeleteObjectVersion, or under Object Lock let a lifecycle rule expire them: {}",
                    e.getMessage());
        }
    }

    /** Lists one page, in which the versions of {@code uri} precede those of longer keys. */
    void deleteNoncurrentVersions(String uri) throws IOException {
        String bucket = StorageUris.getBucket(uri);
        String key = StorageUris.getKey(uri);
        if (versionedBuckets.contains(bucket)) {
            ListObjectVersionsResponse page =
                    requests.sendWithRetries(
                            uri,
                            _ ->
                                    client.listObjectVersions(
                                            request ->
                                                    request.bucket(bucket)
                                                            .prefix(key)
                                                            .encodingType(EncodingType.URL)));
            deleteIdentifiers(
                    uri,
                    page.versions().stream()
                            .filter(
                                    version ->
                                            version.key().equals(key)
                                                    && Boolean.FALSE.equals(version.isLatest()))
                            .map(version -> identifyVersion(key, version.versionId())));
        }
    }

    private static ObjectIdentifier identifyVersion(String key, @Nullable String versionId) {
        return ObjectIdentifier.builder().key(key).versionId(versionId).build();
    }

    private void deleteIdentifiers(String uri, Stream<ObjectIdentifier> objects)
            throws IOException {
        String bucket = StorageUris.getBucket(uri);
        for (List<ObjectIdentifier> batch :
                objects.gather(Gatherers.windowFixed(MAX_BATCH_KEY_COUNT)).toList()) {
            if (requests.sendWithRetries(uri, _ -> sendDelete(bucket, batch))) {
                versionedBuckets.add(bucket);
            }
        }
    }

    /** Returns whether the reply shows a delete marker. */
    private boolean sendDelete(String bucket, List<ObjectIdentifier> objects) throws IOException {
        if (objects.size() == 1) {
            ObjectIdentifier object = objects.getFirst();
            return Boolean.TRUE.equals(
                    client.deleteObject(
                                    delete ->
                                            delete.bucket(bucket)
                                                    .key(object.key())
                                                    .versionId(object.versionId()))
                            .deleteMarker());
        }
        var response =
                client.deleteObjects(
                        request ->
                                request.bucket(bucket).delete(delete -> delete.objects(objects)));
        // S3 reports the failure of single keys in a response with status 200.
        if (!response.errors().isEmpty()) {
            throw convertError(response.errors().getFirst());
        }
        return response.deleted().stream()
                .map(DeletedObject::deleteMarker)
                .anyMatch(Boolean.TRUE::equals);
    }

    /** Lets {@link S3Requests} decide from the code of {@code error} whether to retry. */
    private static AwsServiceException convertError(S3Error error) {
        String message =
                "cannot delete key=%s: %s (%s)"
                        .formatted(error.key(), error.code(), error.message());
        return S3Exception.builder()
                .statusCode("AccessDenied".equals(error.code()) ? 403 : 400)
                .awsErrorDetails(
                        AwsErrorDetails.builder()
                                .errorCode(error.code())
                                .errorMessage(message)
                                .build())
                .build();
    }
}
