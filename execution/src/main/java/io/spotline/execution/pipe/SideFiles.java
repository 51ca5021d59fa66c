package io.spotline.execution.pipe;

import io.spotline.api.MalformedRecordException;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.ChecksummedFile;
import io.spotline.execution.task.TaskContext;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.codec.Codecs;
import io.spotline.format.source.InputSplits;
import io.spotline.format.source.InputVerifier;
import io.spotline.format.source.SourceReader;
import io.spotline.protocol.message.InputSplit;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One worker's copy of a command's side files. They travel as a broadcast dataset of {@link
 * Chunk}s, so they are pinned, checksummed and fetched from peers like any other data.
 */
public final class SideFiles implements BroadcastCache.Releasable, BroadcastCache.Verified {
    private static final Logger LOGGER = LoggerFactory.getLogger(SideFiles.class);
    private static final int CHUNK_BYTES = 256 << 10;
    private static final Set<String> INVALID_NAMES = Set.of("", ".", "..");

    /** A file is one or more consecutive chunks. */
    public record Chunk(String fileName, boolean isFirst, byte[] bytes) {}

    /** One process's hard links, in a directory that the command does not change. */
    final class Links {
        private final Path linkDirectory;

        private Links(Path linkDirectory) {
            this.linkDirectory = linkDirectory;
        }

        /** Throws if a file is damaged; the next task then writes a new copy. */
        void verifyFiles() throws IOException {
            try {
                for (Map.Entry<String, ChecksummedFile> file : filesByName.entrySet()) {
                    file.getValue().verifyLink(linkDirectory.resolve(file.getKey()));
                }
            } catch (IOException exception) {
                // An interrupt closes the channel, and says nothing about the file.
                if (!Thread.currentThread().isInterrupted()) {
                    isDamaged = true;
                }
                throw exception;
            }
        }
    }

    private final Path directory;
    private final Map<String, ChecksummedFile> filesByName = new LinkedHashMap<>();
    private volatile boolean isDamaged;

    private SideFiles(Path directory) {
        this.directory = directory;
    }

    /** The reader of the source stage: emits the stored bytes of the task's objects. */
    public static void readChunks(OperatorContext context, Operator<Chunk> output) {
        TaskContext task = context.task();
        for (InputSplit split : task.getTask().getSplitsList()) {
            task.setSourceUri(InputSplits.getLogicalUri(split));
            try (InputStream input = SourceReader.openStoredBytes(split, task.getEnvironment())) {
                InputVerifier.verifySplit(
                        split, task.getTask(), task.getEnvironment(), task::checkCancellation);
                long offset = 0;
                do {
                    task.checkCancellation();
                    byte[] bytes = input.readNBytes(CHUNK_BYTES);
                    output.emit(new Chunk(SourceReader.getFileName(split), offset == 0, bytes));
                    offset += bytes.length;
                } while (offset < split.getObjectLength());
            } catch (IOException exception) {
                task.checkCancellation();
                throw task.recordIoFailure(exception);
            }
        }
    }

    /** Returns the files of the operator's side input, which are written once per worker. */
    static SideFiles getFiles(OperatorContext context) throws IOException {
        TaskEnvironment environment = context.task().getEnvironment();
        SideFileSource source = environment.findSideFileSource(context.sideInputIndex());
        if (source != null) {
            return source.getFiles((parent, budget) -> writeFiles(context, parent, budget));
        }
        Path parent = environment.getSharedScratchDirectory();
        return context.getSharedTable(SideFiles.class, () -> writeFiles(context, parent, _ -> {}));
    }

    private static SideFiles writeFiles(
            OperatorContext context, Path parent, SideFileSource.DiskBudget budget) {
        TaskContext task = context.task();
        SideFiles files;
        try {
            files = new SideFiles(Files.createTempDirectory(parent, "side-files"));
        } catch (IOException exception) {
            throw task.recordIoFailure(exception);
        }
        Operator<Chunk> writer =
                new Operator<>() {
                    @Override
                    public void emit(Chunk chunk) {
                        try {
                            budget.reserveBytes(chunk.bytes().length);
                            files.writeChunk(chunk);
                        } catch (IOException exception) {
                            throw task.recordIoFailure(exception);
                        }
                    }
                };
        try {
            StageReaders.readInput(
                    task, context.sideInputIndex(), Codecs.getCodec(Chunk.class), null, writer);
            return files;
        } catch (RuntimeException | Error exception) {
            files.releaseResources();
            throw exception;
        }
    }

    /** Adds hard links, which outlive {@link #releaseResources}, to both directories. */
    Links linkFiles(Path workingDirectory, Path linkDirectory) throws IOException {
        try {
            for (Map.Entry<String, ChecksummedFile> file : filesByName.entrySet()) {
                Path path = file.getValue().getPath();
                Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("r-x------"));
                Files.createLink(workingDirectory.resolve(file.getKey()), path);
                Files.createLink(linkDirectory.resolve(file.getKey()), path);
            }
        } catch (IOException exception) {
            isDamaged = true;
            throw exception;
        }
        return new Links(linkDirectory);
    }

    @Override
    public boolean isDamaged() {
        return isDamaged;
    }

    @Override
    public void releaseResources() {
        try {
            for (ChecksummedFile file : filesByName.values()) {
                Files.deleteIfExists(file.getPath());
            }
            Files.deleteIfExists(directory);
        } catch (IOException exception) {
            LOGGER.warn("Cannot delete the side files in {}", directory, exception);
        }
    }

    private void writeChunk(Chunk chunk) throws IOException {
        String name = chunk.fileName();
        if (chunk.isFirst() && (INVALID_NAMES.contains(name) || filesByName.containsKey(name))) {
            throw new MalformedRecordException(
                    "side file name \"" + name + "\" is invalid or occurs twice");
        }
        if (chunk.isFirst()) {
            filesByName.put(name, new ChecksummedFile(Files.createFile(directory.resolve(name))));
        }
        Objects.requireNonNull(filesByName.get(name))
                .appendStream(new ByteArrayInputStream(chunk.bytes()));
    }
}
