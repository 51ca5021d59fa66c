package io.spotline.execution;

import io.spotline.execution.sidefile.SideFileCopy;
import io.spotline.execution.task.OutputStore;
import io.spotline.execution.task.TableBudget;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.partition.Compression;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;

/** The base of an environment that replaces some methods of another. */
abstract class ForwardingEnvironment implements TaskEnvironment {
    private final TaskEnvironment environment;

    ForwardingEnvironment(TaskEnvironment environment) {
        this.environment = environment;
    }

    @Override
    public List<MemorySegment> getInputSegments(int inputIndex) {
        return environment.getInputSegments(inputIndex);
    }

    @Override
    public int[] getSegmentTaskIndexes(int inputIndex) {
        return environment.getSegmentTaskIndexes(inputIndex);
    }

    @Override
    public InputStream openSource(InputSplit split, long offset) throws IOException {
        return environment.openSource(split, offset);
    }

    @Override
    public TableBudget getTableBudget() {
        return environment.getTableBudget();
    }

    @Override
    public long getMemoryBudgetBytes() {
        return environment.getMemoryBudgetBytes();
    }

    @Override
    public Path getScratchDirectory() throws IOException {
        return environment.getScratchDirectory();
    }

    @Override
    public List<SideFileCopy> getSideFiles(int stageIndex) throws IOException {
        return environment.getSideFiles(stageIndex);
    }

    @Override
    public Path getOutputFile() {
        return environment.getOutputFile();
    }

    @Override
    public OutputStore getOutputStore() {
        return environment.getOutputStore();
    }

    @Override
    public Compression getCompression() {
        return environment.getCompression();
    }

    @Override
    public long getMinSpecializedRecordCount() {
        return environment.getMinSpecializedRecordCount();
    }

    /**
     * Returns a {@link #getMinSpecializedRecordCount} that specializes the operators of about half
     * of all attempts, so that a task has files of both kinds.
     */
    static long chooseMinSpecializedRecordCount(TaskSpec spec) {
        long bits =
                spec.getRange().getFirst()
                        ^ spec.getRange().getEnd()
                        ^ spec.getKey().getPartitionIndex();
        return Long.bitCount(bits) % 2 == 0 ? 0 : Long.MAX_VALUE;
    }

    @Override
    public boolean isCancelled() {
        return environment.isCancelled();
    }
}
