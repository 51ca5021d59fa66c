package io.spotline.coordinator.tenure;

import java.net.URI;
import java.net.http.HttpRequest;
import java.time.Duration;

/**
 * The receiver of a cluster's events. The {@code url} can contain a secret, so no message shows it.
 *
 * @param stallTime a job that is stalled this long is reported
 */
public record WebhookConfig(String url, Duration stallTime) {
    public static final Duration DEFAULT_STALL_TIME = Duration.ofMinutes(5);
    private static final int MAX_PORT = 65_535;

    public WebhookConfig {
        try {
            var _ = HttpRequest.newBuilder(URI.create(url));
        } catch (IllegalArgumentException _) {
            throw new IllegalArgumentException(
                    "the webhook's URL must have the form https://HOST/PATH or http://HOST/PATH");
        }
        int port = URI.create(url).getPort();
        if (port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "the webhook's port=%d exceeds %d".formatted(port, MAX_PORT));
        }
        if (stallTime.compareTo(Duration.ofSeconds(1)) < 0) {
            throw new IllegalArgumentException(
                    "stallTime=%d ms must be at least 1 s".formatted(stallTime.toMillis()));
        }
    }

    @Override
    public String toString() {
        return "WebhookConfig[stallTime=" + stallTime + "]";
    }
}
