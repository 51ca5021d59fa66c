package io.spotline.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** S3 can send status 200 before it knows the outcome. */
class S3ReplyTest extends S3MockFixture {
    private static final String XML_DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";
    private static final String INTERNAL_ERROR = "<Error><Code>InternalError</Code></Error>";

    @TempDir private Path directory;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "   ",
                XML_DECLARATION + "   ",
                "<CompleteMultipartUploadResult>",
                XML_DECLARATION + "   " + INTERNAL_ERROR,
                "<Error><Code>SlowDown</Code></Error>",
                "<Error><Code>ServiceUnavailable</Code></Error>"
            })
    void repeatsCompletionUntilItsResultArrives(String firstBody) throws IOException {
        putMultipartFile(
                firstBody,
                "  <CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>");
        assertThat(replies).isEmpty();
    }

    @Test
    void repeatsTheStartOfAnUploadUntilItsIdArrives() throws IOException {
        addReply("POST", 200, "");
        putMultipartFile(
                "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>");
        assertThat(replies).isEmpty();
    }

    /** Some servers omit {@code IsTruncated} from the last page. */
    @ParameterizedTest
    @ValueSource(strings = {"<IsTruncated>false</IsTruncated>", "<Bucket>data</Bucket>"})
    void repeatsAListingOfUploadsWithoutABody(String field) throws IOException {
        addReply("GET", 200, "");
        addReply(
                "GET",
                200,
                "<ListMultipartUploadsResult>" + field + "</ListMultipartUploadsResult>");
        store.abortUploads("s3://data/");
        assertThat(replies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"<IsTruncated>false</IsTruncated>", "<Name>data</Name>"})
    void repeatsAListingOfVersionsWithoutABody(String field) throws IOException {
        addReply(
                "POST",
                200,
                "<DeleteResult><Deleted><DeleteMarker>true</DeleteMarker></Deleted></DeleteResult>");
        addReply("GET", 200, "");
        addReply("GET", 200, "<ListVersionsResult>" + field + "</ListVersionsResult>");
        store.deleteObjects(List.of(OBJECT_URI, "s3://data/other"));
        assertThat(replies).isEmpty();
    }

    @Test
    void acceptsOwnObjectWhenRepeatedCompletionFindsNoUpload() throws IOException {
        putMultipartFile(INTERNAL_ERROR, "<Error><Code>NoSuchUpload</Code></Error>");
        assertThat(replies).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"409, ConditionalRequestConflict", "400, InvalidPart"})
    void abandonsUploadAfterConflictOfItsCompletion(int status, String code) throws IOException {
        addReply(
                "POST",
                200,
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
        addReply("POST", status, "<Error><Code>" + code + "</Code></Error>");
        addReply("HEAD", 404, "");
        addReply("DELETE", 200, "");
        addReply("POST", 400, "<Error><Code>InvalidRequest</Code></Error>");
        Path file = Files.write(directory.resolve("file"), new byte[PART_BYTES + 1]);

        assertThatThrownBy(() -> store.putFile(OBJECT_URI, file))
                .as("the caller repeats the whole upload")
                .isInstanceOf(StoreUnavailableException.class);
        assertThat(replies).as("the completion is not repeated").hasSize(1);
    }

    @Test
    void reportsPermanentErrorOfCompletion() {
        assertThatThrownBy(
                        () ->
                                putMultipartFile(
                                        "<Error><Code>EntityTooSmall</Code><Message>part 2</Message></Error>"))
                .isExactlyInstanceOf(StorageException.class)
                .hasMessageContaining("part 2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", XML_DECLARATION, "<ListBucketResult><Contents>", INTERNAL_ERROR})
    void repeatsListingWithInvalidBody(String firstBody) throws IOException {
        addReply("GET", 200, firstBody);
        addReply(
                "GET",
                200,
                """
                <ListBucketResult><IsTruncated>false</IsTruncated>
                <Contents><Key>object</Key><Size>1</Size><ETag>e</ETag></Contents></ListBucketResult>
                """);
        assertThat(store.listPage("s3://data/", true, null).objects())
                .containsExactly(new ObjectInfo(OBJECT_URI, 1, "\"e\""));
    }

    @ParameterizedTest
    @ValueSource(strings = {INTERNAL_ERROR, "<DeleteResult>" + INTERNAL_ERROR + "</DeleteResult>"})
    void repeatsBatchDeletionAfterError(String firstBody) throws IOException {
        addReply("POST", 200, firstBody);
        addReply("POST", 200, "<DeleteResult/>");
        store.deleteObjects(List.of(OBJECT_URI, "s3://data/other"));
        assertThat(replies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                XML_DECLARATION + "   ",
                "<CopyPartResult>",
                XML_DECLARATION + "   " + INTERNAL_ERROR
            })
    void repeatsCopyUntilItsResultArrives(String firstBody) throws IOException {
        addReply(
                "POST",
                200,
                "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>");
        addReply("PUT", 200, firstBody);
        addReply(
                "PUT",
                200,
                "<CopyPartResult><ETag>e</ETag><ChecksumCRC32C>AAAAAQ==</ChecksumCRC32C></CopyPartResult>");
        addReply(
                "POST",
                200,
                "<CompleteMultipartUploadResult><ETag>e</ETag></CompleteMultipartUploadResult>");

        store.copyObject(new ObjectInfo(OBJECT_URI, 1, "e"), "s3://data/copy");

        assertThat(replies).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                XML_DECLARATION + "   ",
                "<CopyObjectResult>",
                XML_DECLARATION + "   " + INTERNAL_ERROR
            })
    void repeatsSingleRequestCopyUntilItsResultArrives(String firstBody) throws IOException {
        addReply("PUT", 200, firstBody);
        addReply("PUT", 200, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>");

        store.copyIfSourceExists(OBJECT_URI, "s3://data/copy");

        assertThat(replies).isEmpty();
    }

    private void putMultipartFile(String... completionBodies) throws IOException {
        addReply(
                "POST",
                200,
                "<InitiateMultipartUploadResult><UploadId>1</UploadId></InitiateMultipartUploadResult>");
        List.of(completionBodies).forEach(body -> addReply("POST", 200, body));
        store.putFile(OBJECT_URI, Files.write(directory.resolve("file"), new byte[PART_BYTES + 1]));
    }
}
