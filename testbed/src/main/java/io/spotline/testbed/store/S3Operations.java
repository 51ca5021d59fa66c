package io.spotline.testbed.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.spotline.storage.directory.DirectoryListing;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.s3.S3Uploader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import software.amazon.awssdk.utils.DateUtils;
import software.amazon.awssdk.utils.http.SdkHttpUtils;

/** Applies authenticated requests whose bodies have been received. */
final class S3Operations {
    private static final int MAX_ENTRY_COUNT = 1_000;
    private static final Pattern RANGE =
            Pattern.compile("bytes=(?:(\\d{1,18})-(\\d{0,18})|-(\\d{1,18}))");

    private final Buckets buckets;
    private final MultipartUploads uploads;

    S3Operations(Buckets buckets, MultipartUploads uploads) {
        this.buckets = buckets;
        this.uploads = uploads;
    }

    /**
     * Applies one request.
     *
     * @param payloadFile the sealed content of a new object or part
     * @param document the body of any other request
     */
    S3Response applyRequest(
            S3Request.Operation operation, S3Request request, Path payloadFile, byte[] document)
            throws IOException {
        String bucket = request.bucket();
        String key = request.key();
        var condition = Buckets.Condition.readHeaders(request);
        return switch (operation) {
            case LIST_BUCKETS -> listBuckets();
            case CREATE_BUCKET -> {
                buckets.createBucket(bucket);
                yield S3Response.createEmpty(200);
            }
            case HEAD_BUCKET -> {
                buckets.getBucketDirectory(bucket);
                yield S3Response.createEmpty(200);
            }
            case LIST_OBJECTS -> listObjects(request);
            case GET_OBJECT, HEAD_OBJECT -> getObject(request);
            case PUT_OBJECT ->
                    S3Response.createEmpty(200)
                            .setHeader(
                                    "ETag",
                                    buckets.commitObject(bucket, key, payloadFile, condition));
            case DELETE_OBJECT -> {
                buckets.finishDeletions(
                        bucket, Set.of(buckets.unlinkObject(bucket, key, condition)));
                yield S3Response.createEmpty(204);
            }
            case DELETE_OBJECTS -> deleteObjects(bucket, document);
            case CREATE_UPLOAD ->
                    S3Response.createXml(
                            new XmlDocument("InitiateMultipartUploadResult")
                                    .addField("Bucket", bucket)
                                    .addField("Key", key)
                                    .addField("UploadId", uploads.createUpload(bucket, key)));
            case UPLOAD_PART ->
                    S3Response.createEmpty(200)
                            .setHeader("ETag", uploads.commitPart(request, payloadFile));
            case COPY_OBJECT ->
                    S3Response.createXml(
                            createCopyResult(
                                    "CopyObjectResult",
                                    buckets.commitObject(bucket, key, payloadFile, condition)));
            case COPY_PART -> commitCopiedPart(request, payloadFile);
            case COMPLETE_UPLOAD ->
                    S3Response.createXml(
                            new XmlDocument("CompleteMultipartUploadResult")
                                    .addField("Bucket", bucket)
                                    .addField("Key", key)
                                    .addField("ETag", uploads.completeUpload(request, document)));
            case ABORT_UPLOAD -> {
                uploads.abortUpload(request);
                yield S3Response.createEmpty(204);
            }
            case LIST_UPLOADS -> listUploads(request);
        };
    }

    private S3Response commitCopiedPart(S3Request request, Path payloadFile) throws IOException {
        CRC32C crc = new CRC32C();
        try (var input = new CheckedInputStream(Files.newInputStream(payloadFile), crc)) {
            input.transferTo(OutputStream.nullOutputStream());
        }
        return S3Response.createXml(
                createCopyResult("CopyPartResult", uploads.commitPart(request, payloadFile))
                        .addField("ChecksumCRC32C", S3Uploader.encodeCrc((int) crc.getValue())));
    }

    private static XmlDocument createCopyResult(String rootName, String etag) {
        return new XmlDocument(rootName)
                .addField("ETag", etag)
                .addField("LastModified", Instant.now().truncatedTo(ChronoUnit.MILLIS));
    }

    private S3Response listBuckets() throws IOException {
        XmlDocument result = new XmlDocument("ListAllMyBucketsResult").startElement("Buckets");
        for (String bucket : buckets.listBuckets()) {
            result.startElement("Bucket")
                    .addField("Name", bucket)
                    .addField(
                            "CreationDate",
                            readModificationTime(buckets.getBucketDirectory(bucket)))
                    .endElement();
        }
        return S3Response.createXml(result);
    }

    private S3Response getObject(S3Request request) throws IOException {
        Buckets.OpenObject object =
                buckets.openObject(request.bucket(), request.key())
                        .resolveVersion(request.getHeader("If-Match"));
        try {
            return selectRange(request, object)
                    .setHeader("ETag", object.version().etag())
                    .setHeader(
                            "Last-Modified",
                            DateUtils.formatRfc822Date(readModificationTime(object.file())))
                    .setHeader("Content-Type", "application/octet-stream")
                    .setHeader("Accept-Ranges", "bytes");
        } catch (IOException | RuntimeException e) {
            object.channel().close();
            throw e;
        }
    }

    private static S3Response selectRange(S3Request request, Buckets.OpenObject object)
            throws S3Error {
        String ifMatch = request.getHeader("If-Match");
        if (ifMatch != null && !Buckets.Condition.matchesEtag(ifMatch, object.version())) {
            throw S3Error.createPreconditionFailed(request.key());
        }
        long length = object.version().length();
        long startOffset = 0;
        long endOffset = length;
        var headers = new DefaultHttpHeaders();
        Matcher range = RANGE.matcher(Objects.requireNonNullElse(request.getHeader("Range"), ""));
        if (range.matches()) {
            if (range.group(3) != null) {
                startOffset = Math.max(0, length - Long.parseLong(range.group(3)));
            } else {
                startOffset = Long.parseLong(range.group(1));
                if (!range.group(2).isEmpty()) {
                    endOffset = Math.min(length, Long.parseLong(range.group(2)) + 1);
                }
            }
            if (startOffset >= endOffset) {
                throw new S3Error(
                        416, "InvalidRange", range.group() + " is outside length=" + length);
            }
            headers.set(
                    "Content-Range", "bytes " + startOffset + "-" + (endOffset - 1) + "/" + length);
        }
        return new S3Response(
                range.matches() ? 206 : 200,
                headers,
                new byte[0],
                new S3Response.FileRange(object, startOffset, endOffset - startOffset));
    }

    private S3Response listObjects(S3Request request) throws IOException {
        String bucketUri =
                StorageUris.joinUri(
                        StorageUris.formatFileUri(buckets.getBucketDirectory(request.bucket())),
                        "");
        String prefix = request.getParameter("prefix", "");
        String delimiter = request.getParameter("delimiter", "");
        if (!delimiter.isEmpty() && !delimiter.equals("/")) {
            throw S3Error.createNotImplemented("delimiter=" + delimiter);
        }
        String token = request.getParameter("continuation-token", "");
        String startAfter =
                token.isEmpty()
                        ? request.getParameter("start-after", "")
                        : new String(Base64.getUrlDecoder().decode(token), UTF_8);
        int maxCount = parseMaxCount(request, "max-keys");
        int slashIndex = prefix.lastIndexOf('/');
        ListPage page =
                maxCount > 0
                                && (slashIndex < 0
                                        || Buckets.isValidKey(prefix.substring(0, slashIndex)))
                        ? DirectoryListing.listPage(
                                bucketUri + prefix,
                                delimiter.isEmpty(),
                                bucketUri + startAfter,
                                maxCount)
                        : new ListPage(List.of(), List.of(), null);
        List<ObjectInfo> objects =
                page.objects().stream().filter(ObjectInfo::isRegularFile).toList();

        XmlDocument result = new XmlDocument("ListBucketResult");
        UnaryOperator<String> encoder = UnaryOperator.identity();
        if (request.getParameter("encoding-type", "").equals("url")) {
            result.addField("EncodingType", "url");
            encoder = SdkHttpUtils::urlEncodeIgnoreSlashes;
        }
        result.addField("Name", request.bucket())
                .addField("Prefix", encoder.apply(prefix))
                .addField("MaxKeys", maxCount)
                .addField("KeyCount", objects.size() + page.directoryUris().size())
                .addField("IsTruncated", page.nextToken() != null);
        if (page.nextToken() != null) {
            byte[] lastKey = page.nextToken().substring(bucketUri.length()).getBytes(UTF_8);
            result.addField(
                    "NextContinuationToken", Base64.getUrlEncoder().encodeToString(lastKey));
        }
        for (ObjectInfo object : objects) {
            String key = Buckets.getKey(object.uri().substring(bucketUri.length()));
            result.startElement("Contents")
                    .addField("Key", encoder.apply(key))
                    .addField(
                            "LastModified", readModificationTime(StorageUris.getPath(object.uri())))
                    .addField("ETag", object.etag())
                    .addField("Size", object.length())
                    .endElement();
        }
        for (String uri : page.directoryUris()) {
            result.startElement("CommonPrefixes")
                    .addField("Prefix", encoder.apply(uri.substring(bucketUri.length())))
                    .endElement();
        }
        return S3Response.createXml(result);
    }

    private S3Response deleteObjects(String bucket, byte[] document) throws IOException {
        buckets.getBucketDirectory(bucket);
        List<String> keys = XmlDocument.readFields(document, "Key");
        if (keys.size() > MAX_ENTRY_COUNT) {
            throw new S3Error(
                    400,
                    "MalformedXML",
                    "a request can delete at most " + MAX_ENTRY_COUNT + " keys");
        }
        boolean isQuiet = XmlDocument.readFields(document, "Quiet").contains("true");
        XmlDocument result = new XmlDocument("DeleteResult");
        Set<Path> directories = new HashSet<>();
        for (String key : keys) {
            try {
                directories.add(
                        buckets.unlinkObject(bucket, key, new Buckets.Condition(null, null)));
                if (!isQuiet) {
                    result.startElement("Deleted").addField("Key", key).endElement();
                }
            } catch (S3Error e) {
                result.startElement("Error")
                        .addField("Key", key)
                        .addField("Code", e.code)
                        .endElement();
            }
        }
        buckets.finishDeletions(bucket, directories);
        return S3Response.createXml(result);
    }

    private S3Response listUploads(S3Request request) throws S3Error {
        buckets.getBucketDirectory(request.bucket());
        String keyMarker = request.getParameter("key-marker", "");
        String idMarker = request.getParameter("upload-id-marker", "");
        List<MultipartUploads.Upload> remainingUploads =
                uploads.listUploads(request.bucket(), request.getParameter("prefix", "")).stream()
                        .filter(
                                upload ->
                                        upload.key().equals(keyMarker)
                                                ? !idMarker.isEmpty()
                                                        && upload.id().compareTo(idMarker) > 0
                                                : upload.key().compareTo(keyMarker) > 0)
                        .toList();
        var page =
                remainingUploads.subList(
                        0,
                        Math.min(remainingUploads.size(), parseMaxCount(request, "max-uploads")));
        XmlDocument result =
                new XmlDocument("ListMultipartUploadsResult")
                        .addField("Bucket", request.bucket())
                        .addField("IsTruncated", page.size() < remainingUploads.size());
        if (!page.isEmpty()) {
            result.addField("NextKeyMarker", page.getLast().key())
                    .addField("NextUploadIdMarker", page.getLast().id());
        }
        for (MultipartUploads.Upload upload : page) {
            result.startElement("Upload")
                    .addField("Key", upload.key())
                    .addField("UploadId", upload.id())
                    .endElement();
        }
        return S3Response.createXml(result);
    }

    private static int parseMaxCount(S3Request request, String name) {
        String value = request.getParameter(name, Integer.toString(MAX_ENTRY_COUNT));
        return Math.clamp(Long.parseLong(value), 0, MAX_ENTRY_COUNT);
    }

    private static Instant readModificationTime(Path file) throws IOException {
        try {
            return Files.getLastModifiedTime(file).toInstant().truncatedTo(ChronoUnit.MILLIS);
        } catch (NoSuchFileException _) {
            // Deleted since it was opened or listed.
            return Instant.EPOCH;
        }
    }
}
