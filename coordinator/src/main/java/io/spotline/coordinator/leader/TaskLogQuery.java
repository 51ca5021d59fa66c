package io.spotline.coordinator.leader;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.LogLine;
import io.spotline.protocol.message.TaskLogEntry;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.Gatherers;

/**
 * Selects lines of a job's tasks.
 *
 * @param pageToken empty for the first page; otherwise the last object that was read, and the
 *     store's token for the page of the listing that has the next one
 */
public record TaskLogQuery(
        long jobId, OptionalInt stageIndex, OptionalInt partitionIndex, String pageToken) {
    private static final String TOKEN_SEPARATOR = ",";
    private static final int MAX_OBJECT_COUNT = 256;
    private static final int MAX_CONCURRENT_READ_COUNT = 16;
    private static final int MAX_PAGE_BYTES = 1 << 20;

    /** A page for one task returns few of the lines that it reads. */
    private static final int MAX_FILTERED_PAGE_BYTES = 16 << 20;

    /** Refuses a stage or a task that {@code report} shows not to exist. */
    void checkIndexes(JobReport report) throws RequestRefusedException {
        if (stageIndex.isPresent()) {
            checkIndex("stage", stageIndex.getAsInt(), report.getStagesCount());
            if (partitionIndex.isPresent() && report.getStagesCount() > 0) {
                checkIndex(
                        "task",
                        partitionIndex.getAsInt(),
                        report.getStages(stageIndex.getAsInt()).getTaskCount());
            }
        }
    }

    /** A {@code count} of 0 is not known yet. */
    private static void checkIndex(String name, int index, int count)
            throws RequestRefusedException {
        if (count > 0 && index >= count) {
            throw ErrorCode.NOT_FOUND.createException(
                    "there is no %s %d; the indexes are 0 to %d".formatted(name, index, count - 1));
        }
    }

    public TaskLogPage readPage(ObjectStore store, StoreLayout layout) throws IOException {
        String jobUri = layout.getTaskLogsUri(jobId);
        String prefix =
                stageIndex.isPresent()
                        ? layout.getTaskLogsUri(jobId, stageIndex.getAsInt())
                        : jobUri;
        String[] tokenFields = pageToken.split(TOKEN_SEPARATOR, 2);
        String listToken = tokenFields.length > 1 ? tokenFields[1] : "";
        ListPage listing = store.listPage(prefix, true, listToken.isEmpty() ? null : listToken);
        List<ObjectInfo> objects =
                listing.objects().stream()
                        .filter(object -> object.uri().compareTo(jobUri + tokenFields[0]) > 0)
                        .toList();
        long remainingBytes = partitionIndex.isPresent() ? MAX_FILTERED_PAGE_BYTES : MAX_PAGE_BYTES;
        int objectCount = 0;
        while (objectCount < Math.min(objects.size(), MAX_OBJECT_COUNT) && remainingBytes > 0) {
            remainingBytes -= objects.get(objectCount++).length();
        }
        TaskLogPage.Builder page = TaskLogPage.newBuilder();
        String nextListToken = objectCount < objects.size() ? listToken : listing.nextToken();
        if (nextListToken != null) {
            String lastPath =
                    objectCount == 0
                            ? tokenFields[0]
                            : objects.get(objectCount - 1).uri().substring(jobUri.length());
            page.setNextPageToken(lastPath + TOKEN_SEPARATOR + nextListToken);
        }
        try {
            objects.subList(0, objectCount).stream()
                    .gather(
                            Gatherers.mapConcurrent(
                                    MAX_CONCURRENT_READ_COUNT,
                                    object -> readEntries(store, object)))
                    .forEachOrdered(page::addAllEntries);
        } catch (UncheckedIOException e) {
            throw Objects.requireNonNull(e.getCause());
        }
        return page.build();
    }

    private List<TaskLogEntry> readEntries(ObjectStore store, ObjectInfo object) {
        try (InputStream input = store.openObject(object, 0)) {
            return StoredFormat.decodeMessage(input.readAllBytes(), LogBatch.parser(), object.uri())
                    .getChunksList()
                    .stream()
                    .filter(
                            chunk ->
                                    chunk.getPartitionIndex()
                                            == partitionIndex.orElse(chunk.getPartitionIndex()))
                    .flatMap(
                            chunk ->
                                    chunk.getLinesList().stream()
                                            .map(line -> createEntry(chunk, line)))
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static TaskLogEntry createEntry(LogChunk chunk, LogLine line) {
        return TaskLogEntry.newBuilder()
                .setEpochSeconds(line.getTimeMillis() / 1e3)
                .setStageIndex(chunk.getStageIndex())
                .setBranchName(chunk.getBranchName())
                .setPartitionIndex(chunk.getPartitionIndex())
                .setAttemptId(Identifiers.formatId(chunk.getAttemptId()))
                .setWorkerId(Identifiers.formatId(chunk.getWorkerId()))
                .setLineNumber((double) line.getLineNumber())
                .setSource(line.getSource())
                .setText(line.getText())
                .build();
    }
}
