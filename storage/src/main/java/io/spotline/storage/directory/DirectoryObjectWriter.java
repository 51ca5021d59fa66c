package io.spotline.storage.directory;

import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.ValidatedUpload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.UUID;

/** Appends to a temporary file, which it syncs and renames. */
final class DirectoryObjectWriter implements ObjectWriter {
    private static final int MAX_WRITE_BYTES = 256 << 10;

    private final String uri;
    private final Path temporaryFile;
    private final FileChannel channel;

    DirectoryObjectWriter(String uri, Path file) throws IOException {
        this.uri = uri;
        Path directory = LocalFiles.getParent(file);
        LocalFiles.createDirectories(directory);
        temporaryFile = directory.resolve(DirectoryListing.TEMPORARY_PREFIX + UUID.randomUUID());
        channel =
                FileChannel.open(
                        temporaryFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    }

    @Override
    public void appendBytes(byte[] bytes) throws IOException {
        DirectoryObjectStore.runOperation(
                uri,
                file -> {
                    // The JDK keeps a direct buffer of each thread's largest write.
                    for (int offset = 0; offset < bytes.length; ) {
                        offset +=
                                channel.write(
                                        ByteBuffer.wrap(
                                                bytes,
                                                offset,
                                                Math.min(bytes.length - offset, MAX_WRITE_BYTES)));
                    }
                    return file;
                });
    }

    @Override
    public void appendObject(String sourceUri, long length, int crc32c) throws IOException {
        byte[] content =
                DirectoryObjectStore.runOperation(
                        sourceUri,
                        file -> {
                            try (InputStream input = Files.newInputStream(file)) {
                                return input.readAllBytes();
                            } catch (NoSuchFileException e) {
                                throw new ObjectNotFoundException(sourceUri, e);
                            }
                        });
        appendBytes(ObjectWriter.verifySource(sourceUri, content, length, crc32c));
    }

    @Override
    public Optional<ValidatedUpload> completeObject() throws IOException {
        DirectoryObjectStore.runOperation(
                uri,
                file -> {
                    channel.close();
                    LocalFiles.sealFile(temporaryFile);
                    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
                    LocalFiles.syncPath(LocalFiles.getParent(file));
                    return file;
                });
        return Optional.empty();
    }

    @Override
    public void close() throws IOException {
        channel.close();
        Files.deleteIfExists(temporaryFile);
    }
}
