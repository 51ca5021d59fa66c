package io.spotline.coordinator.rest;

import com.google.protobuf.Descriptors.Descriptor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One operation of the API.
 *
 * @param path a segment in braces is a parameter
 * @param query the names of the optional query parameters, separated by ampersands
 */
record Route(
        String method,
        String path,
        String query,
        String summary,
        @Nullable BodyType requestType,
        BodyType responseType,
        Handler handler) {
    static final String JSON_MEDIA_TYPE = "application/json";

    /** {@code schema} is null unless the body is a protobuf message. */
    record BodyType(String mediaType, @Nullable Descriptor schema) {
        static BodyType describeJson(Descriptor schema) {
            return new BodyType(JSON_MEDIA_TYPE, schema);
        }
    }

    @FunctionalInterface
    interface Handler {
        byte[] handleRequest(ApiRequest request) throws IOException, InterruptedException;
    }

    List<String> listQueryParameters() {
        return query.isEmpty() ? List.of() : List.of(query.split("&", -1));
    }

    boolean hasJsonBody() {
        return requestType != null && requestType.schema() != null;
    }

    boolean requiresToken() {
        return !path.equals("/health") && !path.equals("/");
    }

    /** Returns the still percent-encoded parameters if {@code rawPath} matches. */
    Optional<Map<String, String>> matchPath(String rawPath) {
        String[] expectedSegments = path.split("/", -1);
        String[] actualSegments = rawPath.split("/", -1);
        if (expectedSegments.length != actualSegments.length) {
            return Optional.empty();
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < expectedSegments.length; index++) {
            String expected = expectedSegments[index];
            if (expected.startsWith("{") && !actualSegments[index].isEmpty()) {
                parameters.put(expected.substring(1, expected.length() - 1), actualSegments[index]);
            } else if (!expected.equals(actualSegments[index])) {
                return Optional.empty();
            }
        }
        return Optional.of(parameters);
    }
}
