package io.spotline.protocol.transport;

import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;

/** The text form of socket addresses: {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
    private Addresses() {}

    /** Returns an unresolved address, or throws {@link IllegalArgumentException}. */
    public static InetSocketAddress parseAddress(String text) {
        try {
            URI uri = new URI(null, text.strip(), null, null, null).parseServerAuthority();
            return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
        } catch (URISyntaxException | IllegalArgumentException e) {
            throw new IllegalArgumentException(
                    "address \"" + text + "\" is not of the form host:port", e);
        }
    }

    public static String formatAddress(InetSocketAddress address) {
        return NetUtil.toSocketAddressString(address.getHostString(), address.getPort());
    }

    /** Looks up the host of an unresolved {@code address}, which can block. */
    public static InetSocketAddress resolveAddress(InetSocketAddress address) {
        return address.isUnresolved()
                ? new InetSocketAddress(address.getHostString(), address.getPort())
                : address;
    }
}
