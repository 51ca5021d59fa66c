package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The fault rules, the held requests, and the endpoint {@code /_faults} that controls them. */
final class FaultInjector {
    /** Not a valid bucket name, so it hides no bucket. */
    static final String ENDPOINT_NAME = "_faults";

    private static final Gson GSON = new Gson();

    private static final class ActiveRule {
        final FaultRule rule;
        final Pattern keyPattern;
        long matchCount;

        ActiveRule(FaultRule rule) {
            this.rule = rule;
            this.keyPattern = Pattern.compile(rule.keyPattern());
        }
    }

    private final List<ActiveRule> activeRules = new ArrayList<>();
    private final Map<Long, HeldRequest> heldRequestsById = new LinkedHashMap<>();
    private long lastHeldRequestId;

    /** Counts a request against the rules, and returns the rule that affects it. */
    synchronized @Nullable FaultRule selectRule(String method, String bucket, List<String> keys) {
        for (ActiveRule active : activeRules) {
            FaultRule rule = active.rule;
            if ((rule.method().equals("*") || rule.method().equals(method))
                    && keys.stream()
                            .anyMatch(
                                    key -> active.keyPattern.matcher(bucket + "/" + key).find())) {
                long index = active.matchCount++ - rule.skip();
                if (index >= 0 && index < rule.count()) {
                    return rule;
                }
            }
        }
        return null;
    }

    /** Blocks until the request is released. */
    synchronized void holdRequest(String method, String bucket, String key, boolean applied)
            throws InterruptedException {
        long id = ++lastHeldRequestId;
        heldRequestsById.put(id, new HeldRequest(id, method, bucket, key, applied));
        while (heldRequestsById.containsKey(id)) {
            wait();
        }
    }

    /** Handles a request to the endpoint, and replies with the held requests. */
    synchronized S3Response handleControlRequest(S3Request request, byte[] body) throws S3Error {
        String call = request.getMethod() + " " + request.key();
        switch (call) {
            case "POST rules" -> activeRules.add(parseRule(body));
            case "DELETE rules" -> activeRules.clear();
            case "GET held" -> {}
            case "DELETE held" -> {
                String id = request.getParameter("id", "");
                heldRequestsById
                        .keySet()
                        .removeIf(heldId -> id.isEmpty() || heldId == Long.parseLong(id));
                notifyAll();
            }
            default -> throw S3Error.createNotImplemented(call);
        }
        return S3Response.createDocument(
                200,
                "application/json",
                GSON.toJson(heldRequestsById.values().toArray()).getBytes(UTF_8));
    }

    private static ActiveRule parseRule(byte[] body) throws S3Error {
        try {
            return new ActiveRule(GSON.fromJson(new String(body, UTF_8), FaultRule.class));
        } catch (RuntimeException e) {
            throw S3Error.createInvalidArgument("the fault rule is invalid: " + e.getMessage());
        }
    }
}
