package io.spotline.worker.shuffle;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.spotline.protocol.security.Credentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Mutual authentication without encryption, for two processes of one machine.
 *
 * <pre>
 * client: VERSION_BYTE, nonce
 * server: nonce, proof
 * client: proof
 * </pre>
 *
 * A proof is an HMAC, keyed by the node key, of the sender's role, both nonces and both socket
 * addresses. The addresses keep a process that has taken over a dead worker's port from relaying
 * the handshake. On success, the handler fires {@link Event#AUTHENTICATED} and removes itself.
 */
final class LoopbackHandshake extends ByteToMessageDecoder {
    /** Differs from the first byte of every TLS record. */
    static final byte VERSION_BYTE = (byte) 0xf1;

    private static final int NONCE_BYTES = 16;
    private static final int PROOF_BYTES = 32;
    private static final SecureRandom RANDOM = new SecureRandom();

    enum Event {
        AUTHENTICATED
    }

    private final Credentials credentials;
    private final boolean isClient;
    private final byte[] localNonce = new byte[NONCE_BYTES];
    private byte @Nullable [] remoteNonce;
    private boolean isRejected;

    LoopbackHandshake(Credentials credentials, boolean isClient) {
        this.credentials = credentials;
        this.isClient = isClient;
        RANDOM.nextBytes(localNonce);
    }

    static boolean isLoopback(SocketAddress address) {
        return address instanceof InetSocketAddress socketAddress
                && !socketAddress.isUnresolved()
                && socketAddress.getAddress().isLoopbackAddress();
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
        if (isClient) {
            sendBytes(context, new byte[] {VERSION_BYTE}, localNonce);
        }
        context.fireChannelActive();
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
            throws IOException {
        if (isRejected) {
            input.skipBytes(input.readableBytes());
        } else if (remoteNonce == null) {
            if (input.readableBytes() >= NONCE_BYTES) {
                remoteNonce = readBytes(input, NONCE_BYTES);
                if (!isClient) {
                    sendBytes(context, localNonce, computeProof(context, false, remoteNonce));
                }
            }
        } else if (input.readableBytes() >= PROOF_BYTES) {
            byte[] expectedProof = computeProof(context, !isClient, remoteNonce);
            if (!MessageDigest.isEqual(readBytes(input, PROOF_BYTES), expectedProof)) {
                isRejected = true;
                throw new IOException("the peer does not have this cluster's credentials");
            }
            if (isClient) {
                sendBytes(context, computeProof(context, true, remoteNonce));
            }
            context.fireUserEventTriggered(Event.AUTHENTICATED);
            context.pipeline().remove(this);
        }
    }

    private byte[] computeProof(ChannelHandlerContext context, boolean isFromClient, byte[] nonce) {
        Channel channel = context.channel();
        String localEnd = formatEnd(localNonce, channel.localAddress());
        String remoteEnd = formatEnd(nonce, channel.remoteAddress());
        String transcript =
                String.join(
                        " ",
                        isFromClient ? "client" : "server",
                        isClient ? localEnd : remoteEnd,
                        isClient ? remoteEnd : localEnd);
        return credentials.computeProof(transcript.getBytes(US_ASCII));
    }

    private static String formatEnd(byte[] nonce, SocketAddress address) {
        InetSocketAddress socketAddress = (InetSocketAddress) address;
        return String.join(
                " ",
                HexFormat.of().formatHex(nonce),
                socketAddress.getAddress().getHostAddress(),
                Integer.toString(socketAddress.getPort()));
    }

    private static byte[] readBytes(ByteBuf input, int length) {
        byte[] bytes = new byte[length];
        input.readBytes(bytes);
        return bytes;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to exceptionCaught.
    private static void sendBytes(ChannelHandlerContext context, byte[]... parts) {
        context.writeAndFlush(Unpooled.wrappedBuffer(parts), context.voidPromise());
    }
}
