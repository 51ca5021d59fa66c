package io.spotline.storage.s3;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * What some buckets need in each request.
 *
 * @param kmsKeysByBucket the key with which S3 encrypts each new object
 * @param requesterPaysBuckets those whose requests and transfers this account agrees to pay for
 * @param allowsOtherRegions whether a bucket may be in another region than the configured one
 */
public record BucketOptions(
        Map<String, String> kmsKeysByBucket,
        Set<String> requesterPaysBuckets,
        boolean allowsOtherRegions) {
    static final String KMS_KEYS_VARIABLE = "SPOTLINE_S3_KMS_KEYS";
    static final String REQUESTER_PAYS_VARIABLE = "SPOTLINE_S3_REQUESTER_PAYS";
    static final String OTHER_REGIONS_VARIABLE = "SPOTLINE_S3_OTHER_REGIONS";

    /** Throws {@link IllegalArgumentException} for a malformed variable. */
    public static BucketOptions parseVariables(Map<String, String> environment) {
        Map<String, String> kmsKeysByBucket = new HashMap<>();
        for (String entry :
                listEntries(environment, KMS_KEYS_VARIABLE, "[\\w.-]+=\\S+", "BUCKET=KEY,...")) {
            String[] bucketAndKey = entry.split("=", 2);
            kmsKeysByBucket.put(bucketAndKey[0], bucketAndKey[1]);
        }
        return new BucketOptions(
                Map.copyOf(kmsKeysByBucket),
                Set.copyOf(
                        listEntries(
                                environment, REQUESTER_PAYS_VARIABLE, "[\\w.-]+", "BUCKET,...")),
                !listEntries(environment, OTHER_REGIONS_VARIABLE, "on|off", "on or off")
                        .contains("off"));
    }

    private static List<String> listEntries(
            Map<String, String> environment, String name, String regex, String form) {
        String value = environment.getOrDefault(name, "");
        List<String> entries =
                Stream.of(value.split(",", -1))
                        .map(String::strip)
                        .filter(entry -> !entry.isEmpty())
                        .toList();
        if (!entries.stream().allMatch(entry -> entry.matches(regex))) {
            throw new IllegalArgumentException(
                    "%s=%s does not have the form %s".formatted(name, value, form));
        }
        return entries;
    }

    /** Returns what adds the headers, before a request is signed. */
    ExecutionInterceptor createInterceptor() {
        return new ExecutionInterceptor() {
            @Override
            public SdkHttpRequest modifyHttpRequest(
                    Context.ModifyHttpRequest context, ExecutionAttributes attributes) {
                return addHeaders(context.request(), context.httpRequest().toBuilder()).build();
            }
        };
    }

    private SdkHttpRequest.Builder addHeaders(SdkRequest request, SdkHttpRequest.Builder http) {
        if (Stream.of("Bucket", "SourceBucket", "DestinationBucket")
                .flatMap(field -> request.getValueForField(field, String.class).stream())
                .anyMatch(requesterPaysBuckets::contains)) {
            http.putHeader("x-amz-request-payer", "requester");
        }
        // S3 refuses these headers in a read or in the upload of a part.
        Optional<String> writtenBucket =
                switch (request) {
                    case PutObjectRequest put -> Optional.of(put.bucket());
                    case CreateMultipartUploadRequest upload -> Optional.of(upload.bucket());
                    case CopyObjectRequest copy -> Optional.of(copy.destinationBucket());
                    default -> Optional.empty();
                };
        writtenBucket
                .map(kmsKeysByBucket::get)
                .ifPresent(
                        key ->
                                http.putHeader("x-amz-server-side-encryption", "aws:kms")
                                        .putHeader(
                                                "x-amz-server-side-encryption-aws-kms-key-id",
                                                key));
        return http;
    }
}
