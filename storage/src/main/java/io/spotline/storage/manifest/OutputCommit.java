package io.spotline.storage.manifest;

import com.dynatrace.hash4j.hashing.Hashing;
import io.spotline.storage.object.VersionDigests;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The decision to publish exactly these part files at {@code outputUri}. */
public record OutputCommit(
        String outputUri,
        long jobId,
        List<Output> outputs,
        List<FailedBranch> failedBranches,
        @Nullable JobTotals totals) {
    public OutputCommit(String outputUri, long jobId, List<Output> outputs) {
        this(outputUri, jobId, outputs, List.of(), null);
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

    /**
     * The committed attempt of a partition. {@code digest} is the XXH3-64 of the file's bytes, and
     * {@code versionDigest} the {@link VersionDigests} of the file and those that it lists.
     */
    public record Part(long objectId, long length, long digest, long versionDigest) {
        public Part(long objectId, long length, long digest) {
            this(objectId, length, digest, VersionDigests.NONE);
        }

        public static Part describeContent(long objectId, byte[] content) {
            return new Part(objectId, content.length, Hashing.xxh3_64().hashBytesToLong(content));
        }
    }
}
