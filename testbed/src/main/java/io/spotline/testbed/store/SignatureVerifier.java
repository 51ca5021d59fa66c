package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.storage.s3.S3Config.AccessKey;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Checks the AWS Signature Version 4 in a request's Authorization header. */
final class SignatureVerifier {
    private static final String ALGORITHM = "AWS4-HMAC-SHA256";
    private static final Pattern AUTHORIZATION =
            Pattern.compile(
                    ALGORITHM
                            + " Credential=(?<id>[^/]+)/(?<scope>\\d{8}/[^/]*/s3/aws4_request), ?"
                            + "SignedHeaders=(?<headers>[^,]+), ?Signature=(?<signature>[0-9a-f]{64})");
    private static final DateTimeFormatter DATE_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT);
    private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(15);

    private final AccessKey accessKey;

    SignatureVerifier(AccessKey accessKey) {
        this.accessKey = accessKey;
    }

    void verifyRequest(S3Request request) throws S3Error {
        Matcher authorization =
                AUTHORIZATION.matcher(
                        Objects.requireNonNullElse(request.getHeader("Authorization"), ""));
        String date = request.getHeader("x-amz-date");
        if (!authorization.matches() || date == null) {
            throw new S3Error(
                    403, "AccessDenied", "the request has no " + ALGORITHM + " signature");
        }
        if (!authorization.group("id").equals(accessKey.id())) {
            throw new S3Error(403, "InvalidAccessKeyId", "the access key id is unknown");
        }
        checkDate(date);
        String canonicalRequest = formatCanonicalRequest(request, authorization.group("headers"));
        byte[] signature = computeSignature(date, authorization.group("scope"), canonicalRequest);
        if (!MessageDigest.isEqual(
                signature, HexFormat.of().parseHex(authorization.group("signature")))) {
            throw new S3Error(
                    403,
                    "SignatureDoesNotMatch",
                    "the signature does not match the secret access key");
        }
    }

    private static void checkDate(String date) throws S3Error {
        try {
            Instant time = DATE_FORMAT.parse(date, Instant::from);
            if (Duration.between(time, Instant.now()).abs().compareTo(MAX_CLOCK_SKEW) > 0) {
                throw new S3Error(
                        403,
                        "RequestTimeTooSkewed",
                        "x-amz-date=" + date + " is not the current time");
            }
        } catch (DateTimeParseException _) {
            throw new S3Error(403, "AccessDenied", "x-amz-date=" + date + " is malformed");
        }
    }

    private static String formatCanonicalRequest(S3Request request, String signedHeaders) {
        String query =
                request.parameters().entrySet().stream()
                        .flatMap(
                                parameter ->
                                        parameter.getValue().stream()
                                                .map(
                                                        value ->
                                                                Map.entry(
                                                                        SdkHttpUtils.urlEncode(
                                                                                parameter.getKey()),
                                                                        SdkHttpUtils.urlEncode(
                                                                                value))))
                        .sorted(
                                Map.Entry.<String, String>comparingByKey()
                                        .thenComparing(Map.Entry.comparingByValue()))
                        .map(parameter -> parameter.getKey() + "=" + parameter.getValue())
                        .collect(Collectors.joining("&"));
        StringBuilder headers = new StringBuilder();
        for (String name : signedHeaders.split(";", -1)) {
            List<String> values = request.http().headers().getAll(name);
            headers.append(name)
                    .append(':')
                    .append(String.join(",", values).replaceAll(" +", " "))
                    .append('\n');
        }
        return String.join(
                "\n",
                request.getMethod(),
                SdkHttpUtils.urlEncodeIgnoreSlashes(request.path()),
                query,
                headers,
                signedHeaders,
                Objects.requireNonNullElse(request.getHeader("x-amz-content-sha256"), ""));
    }

    private byte[] computeSignature(String date, String scope, String canonicalRequest) {
        try {
            byte[] key = ("AWS4" + accessKey.secret()).getBytes(UTF_8);
            for (String scopeField : scope.split("/", -1)) {
                key = computeHmac(key, scopeField);
            }
            byte[] requestHash =
                    MessageDigest.getInstance("SHA-256").digest(canonicalRequest.getBytes(UTF_8));
            return computeHmac(
                    key,
                    String.join(
                            "\n", ALGORITHM, date, scope, HexFormat.of().formatHex(requestHash)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }

    private static byte[] computeHmac(byte[] key, String text) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        return mac.doFinal(text.getBytes(UTF_8));
    }
}
