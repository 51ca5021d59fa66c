package io.spotline.testbed.store;

import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Unfinished multipart uploads. Each is a directory {@code .uploads/<id>} with one file per part
 * and a file that holds {@code bucket/key}, so it survives a restart.
 */
final class MultipartUploads {
    private static final String TARGET_FILE = "target";
    private static final int MAX_PART_NUMBER = 10_000;
    private static final long MIN_PART_BYTES = 5L << 20;
    private static final int MAX_REMEMBERED_COMPLETION_COUNT = 10_000;

    /** An unfinished upload; {@code lock} serializes its changes. */
    record Upload(String id, String bucket, String key, Object lock) {}

    private final Path uploadsDirectory;
    private final Buckets buckets;
    private final Map<String, Upload> uploadsById = new ConcurrentHashMap<>();

    // As on S3, repeating a completion succeeds for some time.
    private final Map<String, String> completedEtagsById =
            Collections.synchronizedMap(
                    new LinkedHashMap<>() {
                        @Override
                        protected boolean removeEldestEntry(Map.Entry<String, String> eldest) {
                            return size() > MAX_REMEMBERED_COMPLETION_COUNT;
                        }
                    });

    MultipartUploads(Path storeDirectory, Buckets buckets) throws IOException {
        this.uploadsDirectory = storeDirectory.toAbsolutePath().resolve(".uploads");
        this.buckets = buckets;
        LocalFiles.createDirectories(uploadsDirectory);
        for (Path directory : LocalFiles.listChildren(uploadsDirectory)) {
            String id = uploadsDirectory.relativize(directory).toString();
            String[] target = Files.readString(directory.resolve(TARGET_FILE)).split("/", 2);
            uploadsById.put(id, new Upload(id, target[0], target[1], new Object()));
        }
    }

    String createUpload(String bucket, String key) throws IOException {
        buckets.getWritableFile(bucket, key);
        String id = UUID.randomUUID().toString();
        Path directory = Files.createDirectory(buckets.createTemporaryPath());
        LocalFiles.syncPath(Files.writeString(directory.resolve(TARGET_FILE), bucket + "/" + key));
        LocalFiles.syncPath(directory);
        Files.move(directory, uploadsDirectory.resolve(id), StandardCopyOption.ATOMIC_MOVE);
        LocalFiles.syncPath(uploadsDirectory);
        uploadsById.put(id, new Upload(id, bucket, key, new Object()));
        return id;
    }

    /** Moves the sealed {@code temporaryFile} into the upload, and returns the part's ETag. */
    String commitPart(S3Request request, Path temporaryFile) throws IOException {
        int partNumber = Integer.parseInt(request.getParameter("partNumber", "0"));
        if (partNumber < 1 || partNumber > MAX_PART_NUMBER) {
            throw S3Error.createInvalidArgument(
                    "partNumber=" + partNumber + " must be from 1 to " + MAX_PART_NUMBER);
        }
        synchronized (getUpload(request).lock()) {
            Path partFile = getPartFile(getUpload(request), partNumber);
            Files.move(temporaryFile, partFile, StandardCopyOption.ATOMIC_MOVE);
            LocalFiles.syncPath(LocalFiles.getParent(partFile));
            return LocalFiles.findFile(partFile).orElseThrow().etag();
        }
    }

    /** Concatenates the parts that {@code document} lists, and returns the object's ETag. */
    String completeUpload(S3Request request, byte[] document) throws IOException {
        try {
            synchronized (getUpload(request).lock()) {
                Upload upload = getUpload(request);
                Path temporaryFile = buckets.createTemporaryPath();
                try {
                    concatenateFiles(selectParts(upload, document), temporaryFile);
                    String etag =
                            buckets.commitObject(
                                    upload.bucket(),
                                    upload.key(),
                                    temporaryFile,
                                    Buckets.Condition.readHeaders(request));
                    completedEtagsById.put(upload.id(), etag);
                    deleteUpload(upload);
                    return etag;
                } finally {
                    Files.deleteIfExists(temporaryFile);
                }
            }
        } catch (S3Error e) {
            String etag = completedEtagsById.get(request.getParameter("uploadId", ""));
            if (etag == null) {
                throw e;
            }
            return etag;
        }
    }

    void abortUpload(S3Request request) throws IOException {
        synchronized (getUpload(request).lock()) {
            deleteUpload(getUpload(request));
        }
    }

    /** Returns the uploads in the order of their keys, then of their ids. */
    List<Upload> listUploads(String bucket, String keyPrefix) {
        return uploadsById.values().stream()
                .filter(
                        upload ->
                                upload.bucket().equals(bucket)
                                        && upload.key().startsWith(keyPrefix))
                .sorted(Comparator.comparing(Upload::key).thenComparing(Upload::id))
                .toList();
    }

    private Upload getUpload(S3Request request) throws S3Error {
        String id = request.getParameter("uploadId", "");
        Upload upload = uploadsById.get(id);
        if (upload == null
                || !upload.bucket().equals(request.bucket())
                || !upload.key().equals(request.key())) {
            throw new S3Error(404, "NoSuchUpload", "uploadId=" + id + " does not exist");
        }
        return upload;
    }

    private Path getPartFile(Upload upload, int partNumber) {
        return uploadsDirectory.resolve(upload.id(), Integer.toString(partNumber));
    }

    private List<Path> selectParts(Upload upload, byte[] document) throws IOException {
        List<String> partNumbers = XmlDocument.readFields(document, "PartNumber");
        List<String> etags = XmlDocument.readFields(document, "ETag");
        if (partNumbers.isEmpty() || partNumbers.size() != etags.size()) {
            throw new S3Error(400, "MalformedXML", "each part needs a PartNumber and an ETag");
        }
        List<Path> partFiles = new ArrayList<>();
        int previousNumber = 0;
        for (int index = 0; index < partNumbers.size(); index++) {
            int partNumber = Integer.parseInt(partNumbers.get(index));
            if (partNumber <= previousNumber) {
                throw new S3Error(400, "InvalidPartOrder", "the part numbers must increase");
            }
            previousNumber = partNumber;
            Path partFile = getPartFile(upload, partNumber);
            ObjectInfo part = LocalFiles.findFile(partFile).orElse(null);
            if (part == null || !Buckets.Condition.matchesEtag(etags.get(index), part)) {
                throw new S3Error(
                        400,
                        "InvalidPart",
                        "partNumber=" + partNumber + " is absent or has another ETag");
            }
            if (part.length() < MIN_PART_BYTES && index < partNumbers.size() - 1) {
                throw new S3Error(
                        400,
                        "EntityTooSmall",
                        "partNumber="
                                + partNumber
                                + " has fewer than "
                                + MIN_PART_BYTES
                                + " bytes");
            }
            partFiles.add(partFile);
        }
        return partFiles;
    }

    private static void concatenateFiles(List<Path> files, Path targetFile) throws IOException {
        try (FileChannel target =
                FileChannel.open(
                        targetFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (Path file : files) {
                try (FileChannel source = FileChannel.open(file)) {
                    LocalFiles.copyChannel(source, target);
                }
            }
        }
        LocalFiles.sealFile(targetFile);
    }

    private void deleteUpload(Upload upload) throws IOException {
        Path deletedDirectory = buckets.createTemporaryPath();
        Files.move(
                uploadsDirectory.resolve(upload.id()),
                deletedDirectory,
                StandardCopyOption.ATOMIC_MOVE);
        uploadsById.remove(upload.id());
        LocalFiles.syncPath(uploadsDirectory);
        LocalFiles.deleteTree(deletedDirectory);
    }
}
