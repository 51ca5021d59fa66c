package io.spotline.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BucketOptionsTest extends S3MockFixture {
    private static final String KEY = "arn:aws:kms:us-east-1:111122223333:key/1234";
    private static final String KEY_HEADER = "x-amz-server-side-encryption-aws-kms-key-id";

    @TempDir Path directory;

    @Test
    void namesKmsKeyOnlyWhereItsBucketCreatesAnObject() throws IOException {
        try (ObjectStore client = createClient(BucketOptions.KMS_KEYS_VARIABLE, "data=" + KEY)) {
            client.putBytes(OBJECT_URI, new byte[1]);
            client.putBytes("s3://other/object", new byte[1]);
            addReply(
                    "POST",
                    200,
                    "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
            addReply(
                    "POST",
                    200,
                    "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>");
            client.putFile(
                    OBJECT_URI, Files.write(directory.resolve("file"), new byte[PART_BYTES + 1]));
            addReply("PUT", 200, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>");
            client.copyIfSourceExists("s3://other/object", OBJECT_URI);
            client.readModificationTime(OBJECT_URI);
        }

        assertThat(listHeaderValues(KEY_HEADER)).containsExactly(KEY, "", KEY, "", "", "", KEY, "");
        assertThat(listHeaderValues("x-amz-server-side-encryption").getFirst())
                .isEqualTo("aws:kms");
        assertThat(listHeaderValues("Authorization").getFirst()).contains(KEY_HEADER);
    }

    @Test
    void agreesToPayOnlyForTheListedBuckets() throws IOException {
        try (ObjectStore client =
                createClient(BucketOptions.REQUESTER_PAYS_VARIABLE, "archive, data")) {
            client.readModificationTime(OBJECT_URI);
            client.readModificationTime("s3://other/object");
            addReply(
                    "GET",
                    200,
                    "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>");
            client.listPage("s3://data/", true, null);
        }

        assertThat(listHeaderValues("x-amz-request-payer"))
                .containsExactly("requester", "", "requester");
    }

    @Test
    void refusesBucketInAnExcludedRegionWithoutRetry() throws IOException {
        addReply("GET", 301, "<Error><Code>PermanentRedirect</Code></Error>");
        try (ObjectStore client = createClient(BucketOptions.OTHER_REGIONS_VARIABLE, "off")) {
            assertThatThrownBy(() -> client.listPage("s3://data/", true, null))
                    .isExactlyInstanceOf(StorageException.class)
                    .hasMessageContaining("s3://data/ is in another region");
        }
        assertThat(requestHeaders).hasSize(1);
    }

    @Test
    void refusesKeyWithoutBucket() {
        assertThatThrownBy(
                        () ->
                                BucketOptions.parseVariables(
                                        Map.of(BucketOptions.KMS_KEYS_VARIABLE, KEY)))
                .hasMessageContaining("does not have the form BUCKET=KEY");
    }

    private ObjectStore createClient(String variable, String value) {
        return ObjectStores.createStore(
                config.withBucketOptions(BucketOptions.parseVariables(Map.of(variable, value))));
    }

    private List<String> listHeaderValues(String name) {
        return requestHeaders.stream()
                .map(headers -> Objects.requireNonNullElse(headers.getFirst(name), ""))
                .toList();
    }
}
