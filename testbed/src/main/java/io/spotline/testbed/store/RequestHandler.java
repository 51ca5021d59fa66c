package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.spotline.storage.object.LocalFiles;
import io.spotline.testbed.store.FaultRule.Action;
import io.spotline.testbed.store.HttpConnection.ConnectionClosedException;
import io.spotline.testbed.store.S3Request.Operation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.utils.DateUtils;

/** Takes each request through authentication, latency, faults, the bandwidth cap and the log. */
final class RequestHandler {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestHandler.class);
    private static final long MAX_PAYLOAD_BYTES = 5L << 30;
    private static final long MAX_DOCUMENT_BYTES = 8 << 20;

    private final SignatureVerifier signatureVerifier;
    private final Duration latency;
    private final Buckets buckets;
    private final S3Operations operations;
    private final BandwidthLimiter.Registry limiters;
    private final RequestLog requestLog;
    private final StoredChecksums checksums = new StoredChecksums();
    private final FaultInjector faults = new FaultInjector();

    RequestHandler(
            StoreConfig config,
            Buckets buckets,
            S3Operations operations,
            BandwidthLimiter.Registry limiters,
            RequestLog requestLog) {
        this.signatureVerifier = new SignatureVerifier(config.accessKey());
        this.latency = config.latency();
        this.buckets = buckets;
        this.operations = operations;
        this.limiters = limiters;
        this.requestLog = requestLog;
    }

    /** Handles requests until the connection is closed. */
    void serveConnection(HttpConnection connection) {
        try {
            boolean isKeptAlive = true;
            while (isKeptAlive) {
                isKeptAlive = new Exchange(connection, connection.readRequest()).serveRequest();
            }
        } catch (IOException | InterruptedException e) {
            LOGGER.debug("Closing a connection: {}", e.toString());
        } finally {
            connection.closeConnection();
        }
    }

    /** One request and its reply. */
    private final class Exchange {
        private final HttpConnection connection;
        private final HttpRequest http;
        private final RequestLog.Entry entry = new RequestLog.Entry();
        private String ruleMethod = "";
        private List<String> ruleKeys = List.of();

        Exchange(HttpConnection connection, HttpRequest http) {
            this.connection = connection;
            this.http = http;
            entry.method = http.method().name();
        }

        /** Returns whether the connection can take another request. */
        boolean serveRequest() throws IOException, InterruptedException {
            try (S3Response response = computeResponse()) {
                entry.status = response.status();
                if (entry.fault == Action.HOLD_AFTER) {
                    faults.holdRequest(ruleMethod, entry.bucket, ruleKeys.getFirst(), true);
                }
                if (entry.fault == Action.DROP_REPLY) {
                    return false;
                }
                boolean isKeptAlive = connection.discardBody() && HttpUtil.isKeepAlive(http);
                sendResponse(
                        response.setHeader("Connection", isKeptAlive ? "keep-alive" : "close"));
                entry.replied = true;
                return isKeptAlive;
            } finally {
                if (!entry.bucket.equals(FaultInjector.ENDPOINT_NAME)
                        && !entry.bucket.equals(CapSchedule.ENDPOINT_NAME)) {
                    requestLog.appendEntry(entry);
                }
            }
        }

        private S3Response computeResponse() throws IOException, InterruptedException {
            try {
                S3Request request = S3Request.parseRequest(http);
                entry.bucket = request.bucket();
                entry.key = request.key();
                signatureVerifier.verifyRequest(request);
                return switch (request.bucket()) {
                    case FaultInjector.ENDPOINT_NAME ->
                            faults.handleControlRequest(request, receiveDocument(request));
                    case CapSchedule.ENDPOINT_NAME -> reserveBytes(request);
                    default -> applyRequest(request);
                };
            } catch (S3Error e) {
                return S3Response.createError(e);
            } catch (IllegalArgumentException e) {
                return S3Response.createError(S3Error.createInvalidArgument(e.toString()));
            } catch (AccessDeniedException _) {
                return S3Response.createError(
                        new S3Error(
                                403,
                                "AccessDenied",
                                "the store may not access the file of key=" + entry.key));
            } catch (ConnectionClosedException
                    | InterruptedIOException
                    | ClosedByInterruptException e) {
                throw e;
            } catch (IOException | RuntimeException e) {
                LOGGER.warn("{} /{}/{} failed", entry.method, entry.bucket, entry.key, e);
                return S3Response.createError(new S3Error(500, "InternalError", e.toString()));
            }
        }

        private S3Response reserveBytes(S3Request request) throws IOException {
            long byteCount = Long.parseLong(new String(receiveDocument(request), UTF_8));
            long waitNanos = limiters.reserveBytes(request.key(), byteCount);
            return S3Response.createDocument(
                    200, "text/plain", Long.toString(waitNanos).getBytes(UTF_8));
        }

        private S3Response applyRequest(S3Request request)
                throws IOException, InterruptedException {
            Operation operation = request.selectOperation();
            entry.operation = operation.name();
            Thread.sleep(latency);
            boolean isCopy = operation == Operation.COPY_OBJECT || operation == Operation.COPY_PART;
            boolean hasPayload =
                    isCopy
                            || operation == Operation.PUT_OBJECT
                            || operation == Operation.UPLOAD_PART;
            byte[] document = hasPayload ? new byte[0] : receiveDocument(request);
            if (operation == Operation.DELETE_OBJECTS) {
                entry.keys = XmlDocument.readFields(document, "Key");
            } else if (request.key().isEmpty()) {
                entry.key = request.getParameter("prefix", "");
            }
            injectFault(operation);
            Path payloadFile = buckets.createTemporaryPath();
            try {
                Map<String, String> checksumHeaders =
                        hasPayload ? receivePayload(request, isCopy, payloadFile) : Map.of();
                if (entry.fault == Action.HOLD_BEFORE) {
                    faults.holdRequest(ruleMethod, entry.bucket, ruleKeys.getFirst(), false);
                }
                S3Response response =
                        operations.applyRequest(operation, request, payloadFile, document);
                if (operation == Operation.PUT_OBJECT) {
                    checksums.addHeaders(response.headers().get("ETag"), checksumHeaders);
                } else if (operation == Operation.HEAD_OBJECT
                        && "ENABLED".equals(request.getHeader("x-amz-checksum-mode"))
                        && request.getHeader("Range") == null) {
                    checksumHeaders = checksums.findHeaders(response.headers().get("ETag"));
                }
                checksumHeaders.forEach(response::setHeader);
                return response;
            } finally {
                if (hasPayload) {
                    Files.deleteIfExists(payloadFile);
                }
            }
        }

        /** Selects the request's fault, and injects it if it precedes the payload. */
        private void injectFault(Operation operation) throws S3Error, InterruptedException {
            ruleMethod = operation.ruleMethod;
            ruleKeys = entry.keys == null ? List.of(entry.key) : entry.keys;
            FaultRule rule = faults.selectRule(ruleMethod, entry.bucket, ruleKeys);
            if (rule == null) {
                return;
            }
            entry.fault = rule.action();
            switch (rule.action()) {
                case DELAY -> Thread.sleep(rule.delayMillis());
                case SLOW_DOWN -> throw new S3Error(503, "SlowDown", "injected fault");
                case DENY -> throw new S3Error(403, "AccessDenied", "injected fault");
                case INTERNAL_ERROR -> throw new S3Error(500, "InternalError", "injected fault");
                case INVALID_REQUEST -> throw new S3Error(400, "InvalidRequest", "injected fault");
                case CONFLICT ->
                        throw new S3Error(409, "ConditionalRequestConflict", "injected fault");
                case DROP_REPLY, TRUNCATE_REPLY, HOLD_BEFORE, HOLD_AFTER -> {}
            }
        }

        private byte[] receiveDocument(S3Request request) throws IOException {
            ByteArrayOutputStream output = new ByteArrayOutputStream();
            try (var transfer = BandwidthLimiter.startUncappedTransfer()) {
                new BodyDecoder(request, connection.getBody(), output, MAX_DOCUMENT_BYTES, transfer)
                        .copyPayload();
            }
            return output.toByteArray();
        }

        /**
         * Returns the verified checksums. The bytes of a copy count against the cap once, as a
         * write.
         */
        private Map<String, String> receivePayload(S3Request request, boolean isCopy, Path file)
                throws IOException {
            buckets.getWritableFile(request.bucket(), request.key());
            Map<String, String> checksumHeaders = Map.of();
            var transfer = limiters.startTransfer(request.bucket());
            try (transfer;
                    OutputStream output = Files.newOutputStream(file)) {
                if (isCopy) {
                    CopySource.copyPayload(request, buckets, output, MAX_PAYLOAD_BYTES, transfer);
                } else {
                    checksumHeaders =
                            new BodyDecoder(
                                            request,
                                            connection.getBody(),
                                            output,
                                            MAX_PAYLOAD_BYTES,
                                            transfer)
                                    .copyPayload();
                }
            } finally {
                entry.bytes = transfer.getTotalBytes();
            }
            LocalFiles.sealFile(file);
            return checksumHeaders;
        }

        private void sendResponse(S3Response response) throws IOException {
            var status = HttpResponseStatus.valueOf(response.status());
            S3Response.FileRange range = response.range();
            response.setHeader(
                            "Content-Length",
                            range == null ? response.content().length : range.length())
                    .setHeader("Date", DateUtils.formatRfc822Date(Instant.now()));
            if (range == null || http.method().equals(HttpMethod.HEAD)) {
                connection.writeMessage(
                        new DefaultFullHttpResponse(
                                HttpVersion.HTTP_1_1,
                                status,
                                Unpooled.wrappedBuffer(response.content()),
                                response.headers(),
                                EmptyHttpHeaders.INSTANCE));
                return;
            }
            connection.writeMessage(
                    new DefaultHttpResponse(HttpVersion.HTTP_1_1, status, response.headers()));
            boolean isTruncated = entry.fault == Action.TRUNCATE_REPLY;
            sendFileRange(range, isTruncated ? range.length() / 2 : range.length());
            if (isTruncated) {
                throw new ConnectionClosedException();
            }
            connection.writeMessage(LastHttpContent.EMPTY_LAST_CONTENT);
        }

        private void sendFileRange(S3Response.FileRange range, long length) throws IOException {
            try (var transfer = limiters.startTransfer(entry.bucket)) {
                while (entry.bytes < length) {
                    long byteCount = Math.min(length - entry.bytes, transfer.getQuantumBytes());
                    transfer.recordBytes(byteCount);
                    transfer.awaitRecordedBytes();
                    if (range.object().isModified()) {
                        // The client resumes with If-Match, and learns of the change.
                        throw new ConnectionClosedException();
                    }
                    connection.writeFileRange(
                            range.object().channel(), range.offset() + entry.bytes, byteCount);
                    entry.bytes += byteCount;
                }
            }
        }
    }
}
