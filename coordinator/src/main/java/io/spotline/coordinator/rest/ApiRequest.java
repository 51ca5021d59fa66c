package io.spotline.coordinator.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import io.spotline.coordinator.access.Caller;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.SubmitRequest;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;

/** Parses the parameters and the body of one request. */
final class ApiRequest {
    static final String SINCE_PARAMETER = "since_epoch_seconds";
    static final String WAIT_PARAMETER = "wait_seconds";
    private static final int MAX_WAIT_SECONDS = 600;
    private static final String INDEX_REGEX = "\\d{1,9}";

    private final Caller caller;
    private final URI uri;
    private final long bodyLength;
    private final InputStream bodyStream;
    private final Map<String, String> rawPathParameters;
    private final List<String> queryParameterNames;
    private int replyStatus = HttpURLConnection.HTTP_OK;

    /** {@code uri} matches {@code route}. {@code bodyLength} is -1 if it is unknown. */
    ApiRequest(Route route, Caller caller, URI uri, long bodyLength, InputStream body) {
        this.caller = caller;
        this.uri = uri;
        this.bodyLength = bodyLength;
        bodyStream = body;
        queryParameterNames = route.listQueryParameters();
        rawPathParameters = route.matchPath(uri.getRawPath()).orElseThrow();
    }

    Caller getCaller() {
        return caller;
    }

    /** Returns the HTTP status of the reply if the handler does not throw. */
    int getReplyStatus() {
        return replyStatus;
    }

    void setReplyStatus(int status) {
        replyStatus = status;
    }

    String getPathParameter(String name) {
        return URI.create("/" + rawPathParameters.get(name)).getPath().substring(1);
    }

    long getJobId() throws RequestRefusedException {
        String text = getPathParameter("job_id");
        try {
            return Identifiers.parseId(text);
        } catch (IllegalArgumentException e) {
            throw ErrorCode.NOT_FOUND.createException(
                    "there is no job " + text + "; a job id has 16 hexadecimal digits");
        }
    }

    int getPathIndex(String name) throws RequestRefusedException {
        String text = getPathParameter(name);
        if (!text.matches(INDEX_REGEX)) {
            throw ErrorCode.NOT_FOUND.createException(name + "=" + text + " is no index");
        }
        return Integer.parseInt(text);
    }

    /** Returns 0 if {@code parameter} is absent. */
    long getOffset(String parameter) throws RequestRefusedException {
        return findQueryValue(parameter, "\\d{1,18}", "BYTES").map(Long::parseLong).orElse(0L);
    }

    Duration getWaitTime() throws RequestRefusedException {
        return Duration.ofMillis(
                (long) (Math.min(getSeconds(WAIT_PARAMETER), MAX_WAIT_SECONDS) * 1000));
    }

    /** Returns 0 if {@code parameter} is absent. */
    double getSeconds(String parameter) throws RequestRefusedException {
        return findQueryValue(parameter, "\\d+(\\.\\d+)?", "SECONDS")
                .map(Double::parseDouble)
                .orElse(0.0);
    }

    OptionalInt findIndex(String parameter) throws RequestRefusedException {
        return findQueryValue(parameter, INDEX_REGEX, "INDEX").stream()
                .mapToInt(Integer::parseInt)
                .findAny();
    }

    /** Returns an empty string if {@code parameter} is absent. */
    String getText(String parameter) throws RequestRefusedException {
        return findQueryValue(parameter, ".*", "TEXT").orElse("");
    }

    private Optional<String> findQueryValue(String parameter, String valueRegex, String valueLabel)
            throws RequestRefusedException {
        String query = Objects.toString(uri.getQuery(), "");
        Map<String, String> valuesByName = new HashMap<>();
        for (String pair : query.isEmpty() ? new String[0] : query.split("&", -1)) {
            String[] parts = pair.split("=", 2);
            if (parts.length < 2
                    || !queryParameterNames.contains(parts[0])
                    || valuesByName.put(parts[0], parts[1]) != null) {
                throw ErrorCode.INVALID_REQUEST.createException(
                        "invalid query '%s'; expected NAME=VALUE, once each, with the names %s"
                                .formatted(query, queryParameterNames));
            }
        }
        Optional<String> value = Optional.ofNullable(valuesByName.get(parameter));
        if (value.isPresent() && !value.get().matches(valueRegex)) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "invalid query '%s'; expected %s=%s".formatted(query, parameter, valueLabel));
        }
        return value;
    }

    <B extends Message.Builder> B parseBody(B builder) throws IOException {
        return parseJson(readBody(), JsonFormat.parser(), builder);
    }

    /**
     * The submission of another release can have unknown fields, and is refused for its release.
     */
    SubmitRequest parseSubmission() throws IOException {
        String body = readBody();
        try {
            return parseJson(body, JsonFormat.parser(), SubmitRequest.newBuilder()).build();
        } catch (RequestRefusedException e) {
            SubmitRequest.Builder known =
                    parseJson(
                            body,
                            JsonFormat.parser().ignoringUnknownFields(),
                            SubmitRequest.newBuilder());
            if (!known.hasRelease() || Releases.isCompatible(known.getRelease())) {
                throw e;
            }
            return known.build();
        }
    }

    private String readBody() throws IOException {
        byte[] body = openBody(SizeLimits.MAX_REQUEST_BYTES).readAllBytes();
        try {
            return UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString();
        } catch (CharacterCodingException _) {
            throw ErrorCode.INVALID_REQUEST.createException("the body is not valid UTF-8");
        }
    }

    private static <B extends Message.Builder> B parseJson(
            String body, JsonFormat.Parser parser, B builder) throws RequestRefusedException {
        try {
            parser.merge(body, builder);
            Message message = builder.build();
            // The binary encoding replaces an unpaired surrogate, which JSON can escape.
            if (!message.equals(message.getParserForType().parseFrom(message.toByteString()))) {
                throw new InvalidProtocolBufferException("a string has an unpaired surrogate");
            }
            return builder;
        } catch (InvalidProtocolBufferException e) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "the body is not a valid %s: %s"
                            .formatted(builder.getDescriptorForType().getName(), e.getMessage()));
        }
    }

    /** Refuses a longer body before reading it or, if it is chunked, on reaching the limit. */
    InputStream openBody(int maxBytes) throws RequestRefusedException {
        SizeLimits.checkLimit("the body size in bytes", bodyLength, maxBytes);
        return new FilterInputStream(bodyStream) {
            private long totalBytes;

            @Override
            public int read(byte[] buffer, int offset, int maxCount) throws IOException {
                int count = super.read(buffer, offset, maxCount);
                totalBytes += Math.max(count, 0);
                SizeLimits.checkLimit("the body size in bytes", totalBytes, maxBytes);
                return count;
            }

            // The server still reads the rest of a refused body.
            @Override
            public void close() {}
        };
    }
}
