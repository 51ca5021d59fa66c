package io.spotline.coordinator.replication;

import io.spotline.coordinator.metadata.NewerFormatException;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.message.StateImage;
import io.spotline.storage.object.LocalFiles;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.apache.ratis.io.MD5Hash;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.server.storage.RaftStorageDirectory;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.statemachine.impl.SingleFileSnapshotInfo;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Checks a member's storage before its server starts. Ratis starts without a snapshot that it
 * cannot find, then waits for the purged entries, and can no longer be stopped.
 */
final class RaftStorageValidator {
    private static final String OPEN_SEGMENT_PREFIX = "log_inprogress_";

    private RaftStorageValidator() {}

    /**
     * Throws unless the snapshot and the log of {@code logDirectory} have every entry up to their
     * last one. Only a {@link NewerFormatException} forbids replacing the storage.
     */
    static void validateStorage(Path logDirectory) throws IOException {
        long lastIndex =
                validateSnapshot(
                        logDirectory.resolveSibling(RaftStorageDirectory.STATE_MACHINE_DIR_NAME));
        for (LogSegmentPath segment : listSegments(logDirectory)) {
            List<Long> indexes = readIndexes(segment);
            // Ratis purges closed segments that a snapshot covers, but appends to an open one.
            if (segment.getPath().toFile().getName().startsWith(OPEN_SEGMENT_PREFIX)
                    && !indexes.isEmpty()
                    && indexes.getLast() < lastIndex) {
                throw new IOException(
                        "%s ends with entry %d, before entry %d"
                                .formatted(segment.getPath(), indexes.getLast(), lastIndex));
            }
            for (long index : indexes) {
                if (index > lastIndex + 1) {
                    throw new IOException(
                            "%s has entry %d, but no snapshot or segment has entry %d"
                                    .formatted(segment.getPath(), index, lastIndex + 1));
                }
                lastIndex = Math.max(lastIndex, index);
            }
        }
    }

    /** Returns the last index of the snapshot that Ratis selects: it prefers one with a digest. */
    private static long validateSnapshot(Path directory) throws IOException {
        List<SingleFileSnapshotInfo> snapshots = new ArrayList<>();
        for (Path path : LocalFiles.listChildren(directory)) {
            File file = path.toFile();
            if (SimpleStateMachineStorage.SNAPSHOT_REGEX.matcher(file.getName()).matches()) {
                snapshots.add(
                        new SingleFileSnapshotInfo(
                                new FileInfo(path, MD5FileUtil.readStoredMd5ForFile(file)),
                                SimpleStateMachineStorage.getTermIndexFromSnapshotFile(file)));
            }
        }
        snapshots.sort(
                Comparator.comparing(SingleFileSnapshotInfo::hasMd5)
                        .thenComparingLong(SingleFileSnapshotInfo::getIndex));
        if (snapshots.isEmpty()) {
            return RaftLog.INVALID_LOG_INDEX;
        }
        Path path = snapshots.getLast().getFile().getPath();
        StoredFormat.readMessage(path, StateImage.parser());
        // A follower would refuse a snapshot with a wrong digest.
        MD5Hash digest = snapshots.getLast().getFile().getFileDigest();
        if (digest != null && !digest.equals(MD5FileUtil.computeMd5ForFile(path.toFile()))) {
            throw new IOException(path + " does not match its MD5 file");
        }
        return snapshots.getLast().getIndex();
    }

    private static List<LogSegmentPath> listSegments(Path logDirectory) throws IOException {
        return LocalFiles.listChildren(logDirectory).stream()
                .map(LogSegmentPath::matchLogSegment)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
    }

    /** Ends before a torn entry, as the server does. */
    private static List<Long> readIndexes(LogSegmentPath segment) throws IOException {
        List<Long> indexes = new ArrayList<>();
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                RaftSettings.MAX_ENTRY_SIZE,
                CorruptionPolicy.WARN_AND_RETURN,
                /* raftLogMetrics= */ null,
                entry -> indexes.add(entry.getIndex()));
        return indexes;
    }
}
