package io.spotline.testbed.store;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultFileRegion;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.channels.FileChannel;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/**
 * A blocking view of one HTTP connection, for one thread. The socket is read only on demand, so a
 * throttled upload slows its sender.
 */
final class HttpConnection extends ChannelInboundHandlerAdapter {
    private static final long IDLE_TIMEOUT_SECONDS = 600;
    private static final long MAX_DISCARDED_BYTES = 8 << 20;
    private static final Object END_OF_STREAM = new Object();

    /** The client is gone, or does not speak HTTP. */
    static final class ConnectionClosedException extends EOFException {
        private static final long serialVersionUID = 1;
    }

    private final Channel channel;
    private final BlockingQueue<Object> messages = new LinkedBlockingQueue<>();
    private final InputStream body = new BodyStream();
    private volatile boolean isClosed;
    private ByteBuf content = Unpooled.EMPTY_BUFFER;
    private boolean isBodyComplete;
    private boolean isContinueExpected;

    HttpConnection(Channel channel) {
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        messages.add(message);
        if (isClosed) {
            releaseMessages();
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        messages.add(END_OF_STREAM);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        var _ = context.close();
    }

    /** Waits for the next request. The previous request's body must have been consumed. */
    HttpRequest readRequest() throws IOException {
        HttpRequest request = (HttpRequest) takeMessage();
        isBodyComplete = false;
        isContinueExpected = HttpUtil.is100ContinueExpected(request);
        return request;
    }

    /** Returns the body of the current request. The first read sends "100 Continue" if needed. */
    InputStream getBody() {
        return body;
    }

    /** Skips a small unread body, and returns whether another request can follow. */
    boolean discardBody() throws IOException {
        if (isContinueExpected) {
            return false;
        }
        body.skip(MAX_DISCARDED_BYTES);
        return body.read() < 0;
    }

    /** Returns once the kernel has accepted {@code message}. */
    void writeMessage(Object message) throws IOException {
        ChannelFuture future = channel.writeAndFlush(message);
        try {
            if (!future.await(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS) || !future.isSuccess()) {
                throw new ConnectionClosedException();
            }
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    /** Sends a byte range with sendfile, and leaves {@code file} open. */
    void writeFileRange(FileChannel file, long offset, long length) throws IOException {
        writeMessage(
                new DefaultFileRegion(file, offset, length) {
                    @Override
                    protected void deallocate() {}
                });
    }

    void closeConnection() {
        isClosed = true;
        if (channel.isOpen()) {
            var _ = channel.close();
        }
        content.release();
        releaseMessages();
    }

    private void releaseMessages() {
        for (Object message; (message = messages.poll()) != null; ) {
            ReferenceCountUtil.release(message);
        }
    }

    private HttpObject takeMessage() throws IOException {
        if (messages.isEmpty()) {
            channel.read();
        }
        try {
            Object message = messages.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
            if (message instanceof HttpObject object && object.decoderResult().isSuccess()) {
                return object;
            }
            if (message != null) {
                ReferenceCountUtil.release(message);
            }
            throw new ConnectionClosedException();
        } catch (InterruptedException _) {
            throw new InterruptedIOException();
        }
    }

    private final class BodyStream extends InputStream {
        @Override
        public int read() throws IOException {
            return awaitContent() ? content.readUnsignedByte() : -1;
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            if (!awaitContent()) {
                return -1;
            }
            int byteCount = Math.min(length, content.readableBytes());
            content.readBytes(buffer, offset, byteCount);
            return byteCount;
        }

        private boolean awaitContent() throws IOException {
            if (isContinueExpected) {
                isContinueExpected = false;
                writeMessage(
                        new DefaultFullHttpResponse(
                                HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
            }
            while (!content.isReadable()) {
                content.release();
                content = Unpooled.EMPTY_BUFFER;
                if (isBodyComplete) {
                    return false;
                }
                HttpContent message = (HttpContent) takeMessage();
                content = message.content();
                isBodyComplete = message instanceof LastHttpContent;
                if (!isBodyComplete && messages.isEmpty()) {
                    // The next read overlaps with the processing of this one.
                    channel.read();
                }
            }
            return true;
        }
    }
}
