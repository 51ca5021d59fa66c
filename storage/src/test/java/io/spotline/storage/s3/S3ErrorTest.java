package io.spotline.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.input.ArchivedInputs;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which errors are retried, and what a conditional PUT concludes from them. */
class S3ErrorTest extends S3MockFixture {
    @ParameterizedTest
    @CsvSource({"500, true", "503, false", "429, false", "504, false", "0, false"})
    void distinguishesInternalErrorsFromThrottlingAndOutages(int status, boolean isInternalError)
            throws Exception {
        for (int index = 0; index < 20; index++) {
            addReply("GET", status, "<Error/>");
        }
        try (ObjectStore client =
                ObjectStores.createStore(
                        config.withTimeouts(config.stallTimeout(), Duration.ZERO))) {
            assertThatThrownBy(
                            () ->
                                    client.openObject(new ObjectInfo(OBJECT_URI, 1, "\"e\""), 0)
                                            .read())
                    .isInstanceOfSatisfying(
                            StoreUnavailableException.class,
                            e -> assertThat(e.isInternalError()).isEqualTo(isInternalError));
        }
    }

    private static final byte[] CONTENT = "own".getBytes(UTF_8);
    private static final String LOCKED_VERSIONS =
            "<DeleteResult>" + formatError("InvalidRequest") + "</DeleteResult>";

    @ParameterizedTest
    @ValueSource(ints = {DROPPED_CONNECTION, 409})
    void repeatsConditionalPutUntilStoreRefusesOrAppliesIt(int firstStatus) throws IOException {
        addReply("PUT", firstStatus, formatError("ConditionalRequestConflict"));
        addReply("GET", 200, "other");
        addReply("PUT", 200, "");

        assertThat(store.putIfAbsent(OBJECT_URI, CONTENT))
                .as("the store ignores If-None-Match")
                .isTrue();
    }

    @Test
    void sendsLargeConditionalBodyOnlyAfterStoreAcceptsItsHeaders() throws IOException {
        addReply("PUT", 412, formatError("PreconditionFailed"));
        addReply("GET", 200, "other");

        assertThat(store.putIfAbsent(OBJECT_URI, new byte[100_000])).isFalse();
        assertThat(requestHeaders.getFirst().getFirst("Expect")).isEqualTo("100-continue");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ThrottlingException",
                "Throttling",
                "RequestLimitExceeded",
                "KMS.ThrottlingException",
                "BadDigest",
                "XAmzContentChecksumMismatch",
                "XAmzContentSHA256Mismatch",
                "RequestTimeoutException"
            })
    void retriesTransientErrorWithStatus400(String code) throws IOException {
        addReply("PUT", 400, formatError(code));
        addReply("PUT", 200, "");

        store.putBytes(OBJECT_URI, CONTENT);
        assertThat(requestHeaders).hasSize(2);
    }

    @Test
    void distinguishesArchivedObjectFromDeniedAccess() {
        addReply("GET", 403, formatError("InvalidObjectState"));

        assertThatThrownBy(() -> store.openObject(new ObjectInfo(OBJECT_URI, 1, "\"e\""), 0).read())
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageStartingWith(OBJECT_URI + " is archived");
        assertThat(requestHeaders).hasSize(1);
    }

    @Test
    void readsOneByteOfEachInputThatMayBeArchived() throws IOException {
        addReply(
                "GET",
                200,
                """
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>new</Key><Size>1</Size><ETag>e</ETag><StorageClass>GLACIER_IR</StorageClass></Contents>
                <Contents><Key>old</Key><Size>1</Size><ETag>e</ETag><StorageClass>GLACIER</StorageClass></Contents>
                </ListBucketResult>
                """);
        List<ObjectInfo> objects = store.listPage("s3://data/", true, null).objects();
        addReply("GET", 200, "r");
        addReply("GET", 403, formatError("InvalidObjectState"));

        ArchivedInputs.checkObjects(store, objects);
        assertThatThrownBy(() -> ArchivedInputs.checkObjects(store, objects))
                .hasMessageStartingWith("s3://data/old is archived");
        assertThat(requestHeaders).hasSize(3);
    }

    @Test
    void probesAccessWithAPutThatCannotSucceed() throws IOException {
        addReply("PUT", 400, formatError("BadDigest"));
        addReply("PUT", 400, formatError("KMS.DisabledException"));

        store.checkPutAccess(OBJECT_URI);
        assertThatThrownBy(() -> store.checkPutAccess(OBJECT_URI))
                .isExactlyInstanceOf(StorageException.class);
        assertThat(requestHeaders).hasSize(2);
    }

    @Test
    void reportsPermanentErrorOfBatchDeletionWithoutRetry() {
        addReply("POST", 200, LOCKED_VERSIONS);

        assertThatThrownBy(() -> store.deleteObjects(List.of(OBJECT_URI, "s3://data/other")))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("InvalidRequest");
        assertThat(requestHeaders).hasSize(1);
    }

    @Test
    void leavesLockedVersionsAndTheirMarkers() throws IOException {
        addReply(
                "POST",
                200,
                "<DeleteResult><Deleted><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>");
        addReply(
                "GET",
                200,
                """
                <ListVersionsResult><IsTruncated>false</IsTruncated>
                <Version><Key>object</Key><VersionId>1</VersionId></Version>
                <Version><Key>other</Key><VersionId>2</VersionId></Version>
                <DeleteMarker><Key>object</Key><VersionId>3</VersionId></DeleteMarker>
                </ListVersionsResult>
                """);
        addReply("POST", 200, LOCKED_VERSIONS);

        store.deleteObjects(List.of(OBJECT_URI, "s3://data/other"));
        assertThat(requestHeaders).hasSize(3);
    }

    private static String formatError(String code) {
        return "<Error><Key>object</Key><Code>" + code + "</Code></Error>";
    }
}
