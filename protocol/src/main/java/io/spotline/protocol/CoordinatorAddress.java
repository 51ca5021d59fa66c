package io.spotline.protocol;

import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The one address by which users name a coordinator. The REST API is on {@code port}, the worker
 * endpoint on {@code port + 1} and Raft on {@code port + 2}.
 *
 * @param host a host name, an IPv4 address, or an IPv6 address in brackets
 */
public record CoordinatorAddress(String host, int port) {
    /** The number of consecutive ports that a coordinator uses. */
    public static final int PORT_COUNT = 3;

    private static final int MAX_PORT = 65_536 - PORT_COUNT;
    private static final Pattern FORMAT =
            Pattern.compile("([\\w.-]+|\\[[\\p{XDigit}:.]+]):(\\d{1,5})");

    public CoordinatorAddress {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException(
                    "coordinator port=" + port + " must be between 1 and " + MAX_PORT);
        }
    }

    /** Throws {@link IllegalArgumentException} unless {@code text} is {@code host:port}. */
    public static CoordinatorAddress parseAddress(String text) {
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches()) {
            throw new IllegalArgumentException(
                    "invalid coordinator address '" + text + "'; expected host:port");
        }
        return new CoordinatorAddress(matcher.group(1), Integer.parseInt(matcher.group(2)));
    }

    /** Parses a comma-separated list. */
    public static List<CoordinatorAddress> parseAddresses(String text) {
        return Arrays.stream(text.split(",", -1)).map(CoordinatorAddress::parseAddress).toList();
    }

    public int getWorkerPort() {
        return port + 1;
    }

    public int getRaftPort() {
        return port + 2;
    }

    /** Returns the worker endpoint as {@code host:port}. */
    public String getWorkerEndpoint() {
        return host + ":" + getWorkerPort();
    }

    /** Returns the Raft endpoint as {@code host:port}. */
    public String getRaftEndpoint() {
        return host + ":" + getRaftPort();
    }

    /** Resolves {@code host}. */
    public boolean isLoopback() {
        InetSocketAddress resolved = new InetSocketAddress(host, port);
        return !resolved.isUnresolved() && resolved.getAddress().isLoopbackAddress();
    }

    /** Returns the REST API's base URL: HTTP on a loopback address and HTTPS on any other. */
    public String getApiUrl() {
        return (isLoopback() ? "http://" : "https://") + this;
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
