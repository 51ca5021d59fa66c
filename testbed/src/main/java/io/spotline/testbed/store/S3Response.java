package io.spotline.testbed.store;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A reply whose body is {@code content} or, if not null, {@code range}. */
record S3Response(int status, HttpHeaders headers, byte[] content, @Nullable FileRange range)
        implements AutoCloseable {
    /** The part of an object that a GET or HEAD asks for. */
    record FileRange(Buckets.OpenObject object, long offset, long length) {}

    static S3Response createEmpty(int status) {
        return new S3Response(status, new DefaultHttpHeaders(), new byte[0], null);
    }

    static S3Response createDocument(int status, String contentType, byte[] content) {
        return new S3Response(
                status, new DefaultHttpHeaders().set("Content-Type", contentType), content, null);
    }

    static S3Response createXml(XmlDocument document) {
        return createDocument(200, "application/xml", document.encodeDocument());
    }

    static S3Response createError(S3Error error) {
        var document =
                new XmlDocument("Error")
                        .addField("Code", error.code)
                        .addField("Message", String.valueOf(error.getMessage()));
        return createDocument(error.status, "application/xml", document.encodeDocument());
    }

    S3Response setHeader(String name, Object value) {
        headers.set(name, value);
        return this;
    }

    @Override
    public void close() throws IOException {
        if (range != null) {
            range.object().channel().close();
        }
    }
}
