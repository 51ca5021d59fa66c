package io.spotline.protocol.transport;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslCloseCompletionEvent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The pipeline of one control connection: TLS, framing, heartbeats and the read timeout. */
// A failed write or close ends in channelUnregistered, so their futures need no listener.
@SuppressWarnings("FutureReturnValueIgnored")
final class ControlHandler<I, O extends MessageLite> extends ChannelInboundHandlerAdapter
        implements ControlConnection<O> {
    private static final long CLOSE_TIMEOUT_MILLIS = 100;
    // A cold JVM needs this long for its first handshake when many start on one machine.
    private static final Duration MIN_HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

    private final Channel channel;
    private final O heartbeat;
    private final ControlTimeouts timeouts;
    private final ControlListener<I, O> listener;
    private final long timeoutTickCount;
    private final Queue<O> unsentMessages = new ConcurrentLinkedQueue<>();
    private boolean isIdle;
    private @Nullable Future<?> timer;
    private @Nullable Throwable closeCause;
    private boolean isConnected;
    private boolean isClosing;
    private boolean hasSentMessage;
    private boolean hasReceivedCloseNotify;
    private boolean isEchoEnabled;
    private boolean hasEchoed;
    private volatile long lastReadNanos = System.nanoTime();
    private int silentTickCount;
    private int ticksSinceWrite;

    ControlHandler(
            Channel channel,
            O heartbeat,
            ControlTimeouts timeouts,
            ControlListener<I, O> listener) {
        this.channel = channel;
        this.heartbeat = heartbeat;
        this.timeouts = timeouts;
        this.listener = listener;
        timeoutTickCount = timeouts.readTimeout().dividedBy(timeouts.heartbeatInterval());
    }

    /**
     * Makes this end answer each heartbeat, and send its own only after a quarter of the read
     * timeout without a write. The other end then sets the rate, and the answers carry TCP's
     * acknowledgements.
     */
    ControlHandler<I, O> enableHeartbeatEcho() {
        isEchoEnabled = true;
        return this;
    }

    void installPipeline(SslHandler tlsHandler, Parser<I> parser) {
        tlsHandler.setCloseNotifyFlushTimeoutMillis(CLOSE_TIMEOUT_MILLIS);
        tlsHandler.setHandshakeTimeoutMillis(
                Math.max(MIN_HANDSHAKE_TIMEOUT.toMillis(), timeouts.readTimeout().toMillis()));
        ChannelInboundHandlerAdapter readObserver =
                new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        silentTickCount = 0;
                        lastReadNanos = System.nanoTime();
                        context.fireChannelRead(bytes);
                    }
                };
        channel.pipeline().addLast(readObserver, tlsHandler, new MessageCodec(parser), this);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof SslHandshakeCompletionEvent handshake) {
            if (!handshake.isSuccess()) {
                closeWithCause(handshake.cause());
                return;
            }
            startTimer();
            isConnected = true;
            listener.onConnected(this);
        } else if (event instanceof SslCloseCompletionEvent closure) {
            hasReceivedCloseNotify |= closure.isSuccess();
        }
    }

    private void startTimer() {
        long intervalNanos =
                timeouts.heartbeatInterval().toNanos() * (isIdle ? ControlTimeouts.IDLE_FACTOR : 1);
        timer =
                channel.eventLoop()
                        .scheduleWithFixedDelay(
                                this::handleTick,
                                intervalNanos,
                                intervalNanos,
                                TimeUnit.NANOSECONDS);
    }

    // Counting ticks instead of reading a clock keeps a local pause from expiring the timeout.
    private void handleTick() {
        ticksSinceWrite++;
        if (++silentTickCount > timeoutTickCount) {
            closeWithCause(
                    new SocketTimeoutException(
                            "no data within readTimeout=" + timeouts.readTimeout()));
        } else if (!hasEchoed || ticksSinceWrite > timeoutTickCount / 4) {
            writeHeartbeat();
        }
    }

    private void writeHeartbeat() {
        if (hasSentMessage && channel.isWritable()) {
            sendMessage(heartbeat);
        }
    }

    @Override
    @SuppressWarnings("unchecked") // MessageCodec parses with a Parser<I>.
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (isConnected && !isClosing) {
            listener.onMessage(this, (I) message);
            if (isEchoEnabled && ((MessageLite) message).getSerializedSize() == 0) {
                hasEchoed = true;
                writeHeartbeat();
            }
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        closeWithCause(cause);
    }

    @Override
    public void channelUnregistered(ChannelHandlerContext context) {
        if (timer != null) {
            timer.cancel(false);
        }
        if (hasReceivedCloseNotify && (!isClosing || closeCause instanceof IOException)) {
            closeCause = null;
        } else if (!isClosing) {
            closeCause = new EOFException("the other end has stopped");
        }
        listener.onClosed(this, closeCause);
    }

    @Override
    public void sendMessage(O message) {
        deferMessage(message);
        runOnEventLoop(this::writeMessages);
    }

    @Override
    public void deferMessage(O message) {
        if (channel.isOpen()) {
            unsentMessages.add(message);
        }
    }

    private void writeMessages() {
        if (isClosing || unsentMessages.isEmpty()) {
            return;
        }
        hasSentMessage = true;
        ticksSinceWrite = 0;
        for (O message; (message = unsentMessages.poll()) != null; ) {
            channel.write(
                    MessageCodec.encodeMessage(channel.alloc(), message), channel.voidPromise());
        }
        channel.flush();
    }

    @Override
    public void setIdle(boolean isIdle) {
        runOnEventLoop(
                () -> {
                    boolean hasChanged = this.isIdle != isIdle;
                    this.isIdle = isIdle;
                    // The timer of a closed connection has been cancelled.
                    if (hasChanged && timer != null && !timer.isCancelled()) {
                        timer.cancel(false);
                        startTimer();
                    }
                });
    }

    @Override
    public boolean isResponsive() {
        return System.nanoTime() - lastReadNanos <= timeouts.readTimeout().toNanos();
    }

    @Override
    public void close() {
        runOnEventLoop(
                () -> {
                    writeMessages();
                    closeWithCause(null);
                });
    }

    void closeWithCause(@Nullable Throwable cause) {
        if (!isClosing) {
            isClosing = true;
            closeCause = cause;
            channel.close();
        }
    }

    private void runOnEventLoop(Runnable action) {
        if (channel.eventLoop().inEventLoop()) {
            action.run();
            return;
        }
        try {
            channel.eventLoop().execute(action);
        } catch (RejectedExecutionException _) {
            // The transport has shut down, which has closed the channel.
        }
    }

    @Override
    public String getRemoteAddress() {
        return String.valueOf(channel.remoteAddress());
    }
}
