package io.spotline.execution.file;

import io.spotline.api.FileEncoder;
import io.spotline.api.FileEncoder.IndexFile;
import io.spotline.api.FileEncoder.Section;
import io.spotline.api.OutputOptions.Compression;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.task.OutputStore;
import io.spotline.format.sink.CompressedOutput;
import io.spotline.storage.manifest.FileLists;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.BackgroundTransfers;
import io.spotline.storage.object.Crc32c;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ObjectWriter;
import io.spotline.storage.object.VersionDigests;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes the files of each key to the attempt's own directory in the store, and emits one line of
 * the attempt's {@linkplain FileLists file list} for each. It receives a key's items together: the
 * sections, and then their segments, both in file order.
 */
public final class FileAssembler extends Operator<FileItem> {
    // Smaller files are completed in the background, so that many keys do not wait for each other.
    private static final int MAX_BACKGROUND_FILE_BYTES = 1 << 20;

    /** A file whose segments, of {@code remainingBytes}, have yet to arrive. */
    private static final class OpenFile {
        final String path;
        final long length;
        final byte[] trailer;
        final Map<String, byte[]> indexesByPath;
        final ObjectWriter writer;
        long remainingBytes;
        int crc32c;

        OpenFile(
                String path,
                long length,
                byte[] trailer,
                Map<String, byte[]> indexesByPath,
                ObjectWriter writer) {
            this.indexesByPath = indexesByPath;
            this.path = path;
            this.length = length;
            this.trailer = trailer;
            this.writer = writer;
            remainingBytes = length;
        }
    }

    private final OperatorContext context;
    private final FileOutput<?> definition;
    private final Operator<String> output;
    private final OutputStore outputStore;
    private final BackgroundTransfers transfers;
    private final List<FileItem> sections = new ArrayList<>();
    private final AtomicLong versionDigest = new AtomicLong();
    private @Nullable String key;
    private int openedFileCount;
    private @Nullable OpenFile file;

    public FileAssembler(
            OperatorContext context, FileOutput<?> definition, Operator<String> output) {
        this.context = context;
        this.definition = definition;
        this.output = output;
        outputStore = context.task().getEnvironment().getOutputStore();
        transfers = context.task().registerResource(new BackgroundTransfers());
        Closeable abortFile =
                () -> {
                    if (file != null) {
                        file.writer.close();
                    }
                };
        context.task().registerResource(abortFile);
    }

    @Override
    public void emit(FileItem item) {
        context.task().checkCancellation();
        try {
            if (!item.key().equals(key)) {
                finishKey();
                key = item.key();
            }
            if (item.isSegment()) {
                appendSegment(item);
            } else if (item.kind() == FileItem.Kind.SECTION) {
                sections.add(item);
            }
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        } catch (Throwable cause) {
            throw context.recordFailure(null, cause);
        }
    }

    @Override
    public void finishInput() {
        try {
            finishKey();
            outputStore.callOnce(_ -> transfers.awaitTransfers());
            context.task().getResult().setVersionDigest(versionDigest.get());
        } catch (IOException exception) {
            throw context.task().recordIoFailure(exception);
        }
    }

    private int getFileCount() {
        return definition.layout().hasParts() ? Math.max(1, sections.size()) : 1;
    }

    private void appendSegment(FileItem segment) throws IOException {
        while (file == null) {
            openNextFile();
        }
        OpenFile target = file;
        if (segment.kind() == FileItem.Kind.INLINE_SEGMENT) {
            outputStore.callOnce(_ -> target.writer.appendBytes(segment.bytes()));
        } else {
            String uri =
                    FileLists.getSegmentUri(
                            outputStore.getAttemptsUri(), definition.name(), segment.bytes());
            outputStore.callOnce(
                    _ -> target.writer.appendObject(uri, segment.length(), segment.crc32c()));
        }
        advanceFile(target, segment.length(), segment.crc32c());
    }

    private void finishKey() throws IOException {
        while (key != null && openedFileCount < getFileCount()) {
            openNextFile();
        }
        if (file != null) {
            throw new IllegalStateException(
                    file.path + " lacks remainingBytes=" + file.remainingBytes);
        }
        sections.clear();
        openedFileCount = 0;
    }

    /** Writes the file's header. A file without segments is complete afterwards. */
    private void openNextFile() throws IOException {
        String baseName = definition.getBaseName(Objects.requireNonNull(key));
        String extension = definition.format().getExtension();
        int partIndex = Objects.checkIndex(openedFileCount++, getFileCount());
        boolean isPart = definition.layout().hasParts();
        String path =
                isPart
                        ? OutputLayout.getFinalPath(baseName, extension, partIndex, getFileCount())
                        : baseName + extension;
        FileEncoder<?> encoder = definition.createEncoder(context, key);
        Compression compression = definition.format().getCompression();

        byte[] header =
                CompressedOutput.compressBytes(compression, encoder.encodeHeader(partIndex), false);
        List<Section> placedSections = new ArrayList<>();
        long offset = header.length;
        for (FileItem section :
                isPart && !sections.isEmpty() ? List.of(sections.get(partIndex)) : sections) {
            placedSections.add(new Section(offset, section.bytes()));
            offset += section.length();
        }
        Map<String, byte[]> indexesByPath = new LinkedHashMap<>();
        for (IndexFile index : encoder.encodeIndexes(placedSections)) {
            indexesByPath.put(
                    path + FileLists.checkExtension(index.extension()),
                    CompressedOutput.compressBytes(index.compression(), index.content(), true));
        }
        byte[] trailer =
                CompressedOutput.compressBytes(
                        compression, encoder.encodeTrailer(placedSections), true);
        long length = offset + trailer.length;
        outputStore.callOnce(
                store -> {
                    file =
                            new OpenFile(
                                    path,
                                    length,
                                    trailer,
                                    indexesByPath,
                                    store.openWriter(getUri(path), length));
                    file.writer.appendBytes(header);
                });
        advanceFile(Objects.requireNonNull(file), header.length, Crc32c.computeCrc(header));
    }

    /** Accounts for appended bytes, and completes the file if only its trailer is left. */
    private void advanceFile(OpenFile target, long byteCount, int crc32c) throws IOException {
        target.crc32c = Crc32c.combineCrcs(target.crc32c, crc32c, byteCount);
        target.remainingBytes -= byteCount;
        if (target.remainingBytes != target.trailer.length) {
            return;
        }
        int fileCrc =
                Crc32c.combineCrcs(
                        target.crc32c, Crc32c.computeCrc(target.trailer), target.trailer.length);
        outputStore.callOnce(
                store -> {
                    if (target.length <= MAX_BACKGROUND_FILE_BYTES) {
                        transfers.startTransfer(1, () -> completeFile(target, fileCrc, store));
                    } else {
                        completeFile(target, fileCrc, store);
                    }
                });
        file = null;
        output.emit(FileLists.formatLine(target.path, target.length, fileCrc, definition.isText()));
        target.indexesByPath.forEach(
                (path, index) ->
                        output.emit(
                                FileLists.formatLine(
                                        path, index.length, Crc32c.computeCrc(index))));
    }

    /** Tools warn about an index that is older than its file. */
    private void completeFile(OpenFile target, int crc32c, ObjectStore store) throws IOException {
        try (ObjectWriter writer = target.writer) {
            writer.appendBytes(target.trailer);
            completeObject(writer, target.path, crc32c);
        }
        for (Map.Entry<String, byte[]> index : target.indexesByPath.entrySet()) {
            byte[] content = index.getValue();
            try (ObjectWriter writer = store.openWriter(getUri(index.getKey()), content.length)) {
                writer.appendBytes(content);
                completeObject(writer, index.getKey(), Crc32c.computeCrc(content));
            }
        }
    }

    private void completeObject(ObjectWriter writer, String path, int crc32c) throws IOException {
        String digest = HexFormat.of().toHexDigits(crc32c);
        versionDigest.addAndGet(
                VersionDigests.verifyUpload(getUri(path), writer.completeObject(), digest));
    }

    private String getUri(String path) {
        return FileLists.getFileUri(
                outputStore.getAttemptsUri(),
                definition.name(),
                context.task().getTask().getAttemptId(),
                path);
    }
}
