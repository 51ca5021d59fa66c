package io.spotline.execution.pipe;

import io.spotline.api.Command;
import io.spotline.execution.environment.InvalidEnvironmentException;
import io.spotline.execution.environment.PackedEnvironment;
import io.spotline.execution.operator.Operator;
import io.spotline.execution.operator.OperatorContext;
import io.spotline.execution.operator.StageReaders;
import io.spotline.execution.sidefile.PrivateCopies;
import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.execution.task.TaskContext;
import io.spotline.format.codec.Codecs;
import io.spotline.format.source.InputVerifier;
import io.spotline.protocol.message.SideFileOptions;
import io.spotline.protocol.message.Source;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The side files of one command: a copy of each of its sets. */
public final class SideFiles {
    /** The record of a set's source stage. */
    public record ContentDigest(long value) {}

    private final List<SideFileCopy> copies;

    private SideFiles(List<SideFileCopy> copies) {
        this.copies = copies;
    }

    /** The reader of a set's source stage. */
    public static void emitDigest(OperatorContext context, Operator<ContentDigest> output) {
        TaskContext task = context.task();
        int stageIndex = task.getTask().getKey().getStageIndex();
        try {
            SideFileCopy copy = task.getEnvironment().getSideFiles(stageIndex).getFirst();
            for (int index = 0; index < copy.getSet().getFileCount(); index++) {
                try (InputStream content = Files.newInputStream(copy.getFile(index))) {
                    InputVerifier.verifyContent(
                            copy.getSet().getFile(index), content, task::checkCancellation);
                }
            }
            output.emit(new ContentDigest(copy.getContentDigest()));
        } catch (InvalidEnvironmentException exception) {
            throw context.recordFailure(null, exception);
        } catch (IOException exception) {
            task.checkCancellation();
            throw task.recordIoFailure(exception);
        }
    }

    /** Returns the sources of the side files of {@code command}, without their tasks. */
    public static List<Source> listSources(Command command) {
        List<Source> sources = new ArrayList<>();
        for (String glob : command.sideFileGlobs()) {
            sources.add(createSource(glob, SideFileOptions.newBuilder()));
        }
        for (Command.SideDirectory directory : command.sideDirectories()) {
            sources.add(
                    createSource(
                            StorageUris.escapeGlob(directory.uri()),
                            SideFileOptions.newBuilder().setDirectoryName(directory.name())));
        }
        if (!command.environmentUri().isEmpty()) {
            sources.add(
                    createSource(
                            StorageUris.escapeGlob(command.environmentUri()),
                            SideFileOptions.newBuilder().setIsEnvironment(true)));
        }
        return sources;
    }

    private static Source createSource(String glob, SideFileOptions.Builder options) {
        return Source.newBuilder().setGlob(glob).setSideFiles(options).build();
    }

    /** Returns the files of the operator's side input, if {@code command} has any. */
    static SideFiles getFiles(OperatorContext context, Command command) throws IOException {
        if (listSources(command).isEmpty()) {
            return new SideFiles(List.of());
        }
        TaskContext task = context.task();
        int inputIndex = context.sideInputIndex();
        List<SideFileCopy> copies =
                task.getEnvironment()
                        .getSideFiles(task.getStage().getInputs(inputIndex).getStageIndex());
        Set<ContentDigest> expectedDigests =
                context.getSharedTable(SideFiles.class, () -> readDigests(context));
        for (SideFileCopy copy : copies) {
            if (!expectedDigests.contains(new ContentDigest(copy.getContentDigest()))) {
                copy.markDamaged();
                throw new IOException(
                        "the worker's copy of side file %s, or of one beside it, differs from the job's"
                                .formatted(copy.getSet().getPath(0)));
            }
        }
        return new SideFiles(copies);
    }

    private static Set<ContentDigest> readDigests(OperatorContext context) {
        Set<ContentDigest> digests = new HashSet<>();
        StageReaders.readInput(
                context.task(),
                context.sideInputIndex(),
                Codecs.getCodec(ContentDigest.class),
                null,
                new Operator<>() {
                    @Override
                    public void emit(ContentDigest digest) {
                        digests.add(digest);
                    }
                });
        return digests;
    }

    void linkFiles(Path workingDirectory) throws IOException {
        for (SideFileCopy copy : copies) {
            if (!copy.getSet().isEnvironment()) {
                copy.linkFiles(workingDirectory);
            }
        }
    }

    /** Returns null if the command has no side files. */
    @Nullable PrivateCopies createPrivateCopies(Path workingDirectory) throws IOException {
        return copies.isEmpty() ? null : new PrivateCopies(copies, workingDirectory);
    }

    Optional<PackedEnvironment> findEnvironment() {
        return copies.stream().flatMap(copy -> copy.findEnvironment().stream()).findFirst();
    }

    /** A copy equals only itself. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof SideFiles files && copies.equals(files.copies);
    }

    @Override
    public int hashCode() {
        return copies.hashCode();
    }

    /** Throws if a file is damaged; the next task then gets a new copy. */
    void verifyFiles() throws IOException {
        for (SideFileCopy copy : copies) {
            copy.verifyFiles();
        }
    }
}
