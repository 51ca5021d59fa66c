package io.spotline.execution.loader;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PositionRange;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** A job whose graph has been built from its jar. Thread-safe. */
public interface LoadedJob extends AutoCloseable {
    /** Returns the stages, with globs as the job wrote them and without {@code Source.tasks}. */
    StageGraph getStageGraph();

    /**
     * Runs one task on the calling thread and writes {@link TaskEnvironment#getOutputFile}: a
     * partition file or, for a sink, the bytes of the part file, whose digest is their XXH3-64.
     *
     * @return the key, digest, record count and sizes of the output
     * @throws TaskFailedException for every failure, cancellation included
     */
    PartitionInfo runTask(TaskSpec task, TaskEnvironment environment) throws TaskFailedException;

    /** Finds and saves the access points of the sequential splits of {@code task}. */
    void scanSource(TaskSpec task, TaskEnvironment environment) throws TaskFailedException;

    /** Returns the number of ordinals or offsets of a task. Writes no output. */
    long countPositions(TaskSpec task, TaskEnvironment environment) throws TaskFailedException;

    /**
     * For a task of a BY_KEY or BY_OFFSET stage, writes the input of each of the consecutive {@code
     * ranges} to a file of its own. {@code files} and the result have those of the first input
     * first.
     */
    List<PartitionInfo> extractInputs(
            TaskSpec task,
            TaskEnvironment environment,
            List<PositionRange> ranges,
            List<Path> files)
            throws TaskFailedException;

    /** Returns the loader of the job's classes. */
    ClassLoader getClassLoader();

    /**
     * Returns the damage of the jar's file that the job's code may have seen. If there is any, no
     * result or failure that was obtained before this call is valid. Can read the whole file.
     */
    default Optional<IOException> findJarDamage() {
        return getClassLoader() instanceof JobClassLoader loader
                ? loader.findJarDamage()
                : Optional.empty();
    }

    /** Drops tables that were built from the broadcast output of {@code stageIndex}. */
    void releaseBroadcast(int stageIndex);

    @Override
    void close();
}
