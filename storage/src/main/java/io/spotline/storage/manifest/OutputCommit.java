package io.spotline.storage.manifest;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decision to publish exactly these part files at {@code outputUri}. */
public record OutputCommit(
        String outputUri, long jobId, List<Output> outputs, List<FailedBranch> failedBranches) {
    public OutputCommit(String outputUri, long jobId, List<Output> outputs) {
        this(outputUri, jobId, outputs, List.of());
    }

    /**
     * One sink of the job. The index in {@code parts} is the partition index.
     *
     * @param taskIndexes for an output of branches, the index of the task that wrote each part;
     *     otherwise empty
     */
    public record Output(
            String name,
            String fileSuffix,
            List<Part> parts,
            @Nullable TsvValues tsvValues,
            List<Integer> taskIndexes) {
        public Output(
                String name, String fileSuffix, List<Part> parts, @Nullable TsvValues tsvValues) {
            this(name, fileSuffix, parts, tsvValues, List.of());
        }

        /** Returns the index in the name of the attempt's file. */
        public int getTaskIndex(int partIndex) {
            return taskIndexes.isEmpty() ? partIndex : taskIndexes.get(partIndex);
        }

        public Output(String name, String fileSuffix, List<Part> parts) {
            this(name, fileSuffix, parts, null);
        }
    }

    /** The committed attempt of a partition. {@code digest} is the XXH3-64 of the file's bytes. */
    public record Part(long objectId, long length, long digest) {
        public static Part describeContent(long objectId, byte[] content) {
            return new Part(objectId, content.length, Hashing.xxh3_64().hashBytesToLong(content));
        }
    }
}
