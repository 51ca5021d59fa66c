package io.spotline.execution.local;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.execution.task.OutputStore;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.partition.Compression;
import io.spotline.format.source.AccessPointStore;
import io.spotline.format.source.InputSplits;
import io.spotline.protocol.message.InputSplit;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;

/** The environment of one task of a {@link LocalRunner}. */
record LocalEnvironment(
        LocalRunner.Options options,
        TableBudget tableBudget,
        ObjectStore store,
        IntFunction<List<MemorySegment>> sliceInput,
        Path scratchDirectory,
        LocalSideFiles sideFiles,
        Path outputFile,
        AtomicBoolean hasFailed,
        AccessPointStore accessPoints)
        implements TaskEnvironment {

    static InputStream openObject(ObjectStore store, InputSplit split, long offset)
            throws IOException {
        return store.openObject(InputSplits.convertToObject(split), offset);
    }

    @Override
    public List<MemorySegment> getInputSegments(int inputIndex) {
        return sliceInput.apply(inputIndex);
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) throws IOException {
        return openObject(store, split, offset);
    }

    @Override
    public AccessPointStore getAccessPoints() {
        return accessPoints;
    }

    @Override
    public TableBudget getTableBudget() {
        return tableBudget;
    }

    @Override
    public long getMemoryBudgetBytes() {
        return options.memoryBudgetBytes();
    }

    @Override
    public Path getScratchDirectory() {
        return scratchDirectory;
    }

    @Override
    public List<SideFileCopy> getSideFiles(int stageIndex) throws IOException {
        return sideFiles.getCopies(stageIndex);
    }

    @Override
    public Path getOutputFile() {
        return outputFile;
    }

    @Override
    public OutputStore getOutputStore() {
        return new LocalOutputStore(store, scratchDirectory);
    }

    @Override
    public Compression getCompression() {
        return options.compression();
    }

    @Override
    public boolean isCancelled() {
        return hasFailed.get();
    }
}
