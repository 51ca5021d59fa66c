package io.spotline.storage.s3;

import java.io.EOFException;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadResponse;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListMultipartUploadsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Finds the replies whose connection has ended inside their headers, which the HTTP client takes
 * for complete ones. Their requests are repeated.
 */
final class CutReplies implements ExecutionInterceptor {
    @Override
    public void afterUnmarshalling(
            Context.AfterUnmarshalling context, ExecutionAttributes attributes) {
        boolean isWhole =
                switch (context.response()) {
                    case HeadObjectResponse head ->
                            head.contentLength() != null && isWholeEtag(head.eTag());
                    case CreateMultipartUploadResponse upload -> upload.uploadId() != null;
                    case UploadPartResponse part -> isWholeEtag(part.eTag());
                    case ListMultipartUploadsResponse page ->
                            page.isTruncated() != null || page.bucket() != null;
                    case ListObjectVersionsResponse page ->
                            page.isTruncated() != null || page.name() != null;
                    default -> true;
                };
        if (!isWhole) {
            throw SdkClientException.create("the reply lacks its Content-Length, ETag or body");
        }
    }

    private static boolean isWholeEtag(@Nullable String etag) {
        return etag != null && etag.matches("(W/)?\".*\"|[^\"]+");
    }

    /**
     * Aborts a response whose headers describe another version than the expected one. Throws unless
     * the start of its body proves that those headers are complete.
     */
    static void abortMismatch(ResponseInputStream<GetObjectResponse> response) throws IOException {
        try {
            if (!Objects.equals(response.response().contentLength(), 0L) && response.read() < 0) {
                throw new EOFException("the reply to GET ended before its body");
            }
        } finally {
            response.abort();
        }
    }
}
