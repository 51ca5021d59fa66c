package io.spotline.storage;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.ProtocolException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A connection that sends its request body in large writes. The SDK copies a body 4 KiB at a time,
 * which costs several CPU-seconds per GB at both ends (journal/output-commit.md). Only the methods
 * that the SDK calls are forwarded.
 */
final class BufferedUploadConnection extends HttpURLConnection {
    private static final int BUFFER_BYTES = 128 << 10;

    private final HttpURLConnection delegate;
    private @Nullable OutputStream body;
    private int bufferBytes = BUFFER_BYTES;

    BufferedUploadConnection(URI uri, Duration connectTimeout) throws IOException {
        super(uri.toURL());
        delegate = (HttpURLConnection) url.openConnection();
        delegate.setConnectTimeout(Math.toIntExact(connectTimeout.toMillis()));
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
        if (body == null) {
            body = new BufferedOutputStream(delegate.getOutputStream(), bufferBytes);
        }
        return body;
    }

    /** The SDK does not flush the body before this call. */
    @Override
    public int getResponseCode() throws IOException {
        if (body != null) {
            body.flush();
            body = null;
        }
        return delegate.getResponseCode();
    }

    @Override
    public void setFixedLengthStreamingMode(long contentLength) {
        bufferBytes = Math.clamp(contentLength, 1, BUFFER_BYTES);
        delegate.setFixedLengthStreamingMode(contentLength);
    }

    @Override
    public void setRequestMethod(String method) throws ProtocolException {
        delegate.setRequestMethod(method);
    }

    @Override
    public void setRequestProperty(String key, String value) {
        delegate.setRequestProperty(key, value);
    }

    @Override
    public String getRequestMethod() {
        return delegate.getRequestMethod();
    }

    @Override
    public void addRequestProperty(String key, String value) {
        delegate.addRequestProperty(key, value);
    }

    @Override
    public void setChunkedStreamingMode(int chunkLength) {
        delegate.setChunkedStreamingMode(chunkLength);
    }

    @Override
    public void setDoOutput(boolean doOutput) {
        delegate.setDoOutput(doOutput);
    }

    @Override
    public void setInstanceFollowRedirects(boolean followRedirects) {
        delegate.setInstanceFollowRedirects(followRedirects);
    }

    @Override
    public void connect() throws IOException {
        delegate.connect();
    }

    @Override
    public String getResponseMessage() throws IOException {
        return delegate.getResponseMessage();
    }

    @Override
    public String getHeaderField(String name) {
        return delegate.getHeaderField(name);
    }

    @Override
    public Map<String, List<String>> getHeaderFields() {
        return delegate.getHeaderFields();
    }

    @Override
    public InputStream getInputStream() throws IOException {
        return delegate.getInputStream();
    }

    @Override
    public InputStream getErrorStream() {
        return delegate.getErrorStream();
    }

    @Override
    public void disconnect() {
        delegate.disconnect();
    }

    @Override
    public boolean usingProxy() {
        return delegate.usingProxy();
    }
}
