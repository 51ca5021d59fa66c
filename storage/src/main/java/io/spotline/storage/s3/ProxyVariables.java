package io.spotline.storage.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;

/**
 * Reads {@code http_proxy}, {@code https_proxy} and {@code no_proxy} as the AWS CLI does. The SDK
 * uses {@code http_proxy} for every endpoint, and matches no subdomain in {@code no_proxy}.
 */
final class ProxyVariables {
    private ProxyVariables() {}

    /** {@code endpoint} is null for AWS. Throws if the proxy's URL is malformed. */
    static ProxyConfiguration createConfiguration(
            @Nullable URI endpoint, Map<String, String> environment) {
        ProxyConfiguration.Builder builder =
                ProxyConfiguration.builder().useEnvironmentVariableValues(false);
        String name = endpoint == null ? "https_proxy" : endpoint.getScheme() + "_proxy";
        String url = getVariable(environment, name);
        if (url.isEmpty() || isLoopback(endpoint)) {
            return builder.build();
        }
        URI proxy = parseProxyUrl(name, url);
        if (proxy.getRawUserInfo() != null) {
            String[] fields = proxy.getRawUserInfo().replace("+", "%2B").split(":", 2);
            builder.username(URLDecoder.decode(fields[0], UTF_8))
                    .password(fields.length == 2 ? URLDecoder.decode(fields[1], UTF_8) : "");
        }
        int port = proxy.getPort() > 0 ? proxy.getPort() : getDefaultPort(proxy);
        return builder.endpoint(
                        URI.create(proxy.getScheme() + "://" + proxy.getHost() + ":" + port))
                .nonProxyHosts(
                        createHostPatterns(
                                getVariable(environment, "no_proxy"),
                                endpoint == null ? -1 : endpoint.getPort()))
                .build();
    }

    /** A proxy would resolve a loopback address to its own machine. */
    private static boolean isLoopback(@Nullable URI endpoint) {
        return endpoint != null
                && endpoint.getHost() != null
                && endpoint.getHost().matches("localhost|127(\\.\\d+){3}|\\[::1]");
    }

    private static int getDefaultPort(URI proxy) {
        return "https".equals(proxy.getScheme()) ? 443 : 80;
    }

    private static String getVariable(Map<String, String> environment, String name) {
        return environment
                .getOrDefault(name, environment.getOrDefault(name.toUpperCase(Locale.ROOT), ""))
                .strip();
    }

    /** The error omits {@code url}, which can contain a password. */
    private static URI parseProxyUrl(String name, String url) {
        try {
            return new URI(url.contains("://") ? url : "http://" + url).parseServerAuthority();
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException(name + " is not a valid URL: " + e.getReason());
        }
    }

    /** An entry matches a host and its subdomains; with a port, only if that is {@code port}. */
    private static Set<String> createHostPatterns(String noProxy, int port) {
        return Arrays.stream(noProxy.toLowerCase(Locale.ROOT).split(","))
                .map(entry -> entry.strip().replaceAll("^(\\*?\\.)+|:" + port + "$", ""))
                .filter(domain -> !domain.isEmpty())
                .map(domain -> domain.equals("*") ? ".*" : "(.*\\.)?" + Pattern.quote(domain))
                .collect(Collectors.toSet());
    }
}
