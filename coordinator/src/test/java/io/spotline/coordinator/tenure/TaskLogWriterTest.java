package io.spotline.coordinator.tenure;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.leader.TaskLogQuery;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LogBatch;
import io.spotline.protocol.message.TaskLogEntry;
import io.spotline.protocol.message.TaskLogPage;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.directory.DirectoryListing;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TaskLogWriterTest {
    private static final long JOB_ID = 7;
    private static final int WORKER_COUNT = 1000;

    @TempDir private Path directory;
    private final ObjectStore store = ObjectStores.createDefault();
    private final List<String> jobMessages = new ArrayList<>();
    private int listRequestCount;
    private int pageCount;

    private static final class RecordingConnection implements ControlConnection<LeaderMessage> {
        long storedSequence;

        @Override
        public void sendMessage(LeaderMessage message) {
            storedSequence = message.getStoredLogSequence();
        }

        @Override
        public void close() {}

        @Override
        public String getRemoteAddress() {
            return "worker";
        }
    }

    private StoreLayout getLayout() {
        return new StoreLayout(StorageUris.formatFileUri(directory));
    }

    private TaskLogWriter createWriter(TaskLogWriter.Limits limits) {
        return new TaskLogWriter(
                store, getLayout(), limits, () -> 1, (_, message) -> jobMessages.add(message));
    }

    private static LogBatch createBatch(
            long sequence, int taskIndex, int textBytes, boolean precedesFailure) {
        LogBatch.Builder batch = LogBatch.newBuilder().setSequence(sequence);
        batch.addChunksBuilder()
                .setJobId(JOB_ID)
                .setStageIndex(3)
                .setPartitionIndex(taskIndex)
                .setPrecedesFailure(precedesFailure)
                .addLinesBuilder()
                .setLineNumber(sequence)
                .setText("x".repeat(textBytes));
        return batch.build();
    }

    /** Its listings have pages of 1,000 objects, like those of S3. */
    private ObjectStore createCountingStore() {
        InvocationHandler handler =
                (proxy, method, arguments) -> {
                    if (method.getName().equals("listPage")) {
                        listRequestCount++;
                        return DirectoryListing.listPage(
                                (String) arguments[0],
                                (Boolean) arguments[1],
                                Objects.toString(arguments[2], ""),
                                1000);
                    }
                    return method.isDefault()
                            ? InvocationHandler.invokeDefault(proxy, method, arguments)
                            : method.invoke(store, arguments);
                };
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, handler);
    }

    private List<TaskLogEntry> readEntries(OptionalInt stageIndex, OptionalInt taskIndex)
            throws IOException {
        List<TaskLogEntry> entries = new ArrayList<>();
        String token = "";
        do {
            TaskLogPage page =
                    new TaskLogQuery(JOB_ID, stageIndex, taskIndex, token)
                            .readPage(createCountingStore(), getLayout());
            pageCount++;
            entries.addAll(page.getEntriesList());
            token = page.getNextPageToken();
        } while (!token.isEmpty());
        return entries;
    }

    @Test
    void writesTheLinesOfAllWorkersInFewObjects() throws Exception {
        TaskLogWriter writer = createWriter(TaskLogWriter.Limits.DEFAULT);
        List<RecordingConnection> workers =
                Stream.generate(RecordingConnection::new).limit(WORKER_COUNT).toList();
        for (int sequence = 1; sequence <= 5; sequence++) {
            for (int index = 0; index < WORKER_COUNT; index++) {
                writer.addBatch(workers.get(index), createBatch(sequence, index, 1000, false));
            }
        }
        writer.writeBatches();

        assertThat(workers).allMatch(worker -> worker.storedSequence == 5);
        assertThat(store.listObjects(getLayout().getTaskLogsUri())).hasSize(3);
        assertThat(readEntries(OptionalInt.empty(), OptionalInt.empty())).hasSize(5 * WORKER_COUNT);
        assertThat(readEntries(OptionalInt.of(3), OptionalInt.of(17)))
                .map(TaskLogEntry::getLineNumber)
                .containsExactly(1.0, 2.0, 3.0, 4.0, 5.0);
        assertThat(readEntries(OptionalInt.of(30), OptionalInt.empty())).isEmpty();
        assertThat(writer.listJobIds()).containsExactly(JOB_ID);
        writer.deleteLogs(JOB_ID);
        assertThat(writer.listJobIds()).isEmpty();
    }

    @Test
    void keepsOnlyFailuresBeyondTheLimitOfAStage() throws Exception {
        TaskLogWriter writer = createWriter(new TaskLogWriter.Limits(10_000, 3000, 1 << 20));
        for (int sequence = 1; sequence <= 100; sequence++) {
            writer.addBatch(
                    new RecordingConnection(), createBatch(sequence, 0, 1000, sequence > 50));
        }
        writer.writeBatches();

        assertThat(readEntries(OptionalInt.empty(), OptionalInt.empty()))
                .hasSize(13)
                .last()
                .returns(53.0, TaskLogEntry::getLineNumber);
        assertThat(jobMessages)
                .containsExactly(
                        "the task logs of stage 3 are incomplete: they exceed 10000 bytes");
    }

    @Test
    void keepsTheLinesOfEachBranchAfterOthersHaveFilledTheStage() throws Exception {
        TaskLogWriter writer = createWriter(new TaskLogWriter.Limits(10_000, 3000, 1 << 20));
        for (int sequence = 1; sequence <= 2000; sequence++) {
            LogBatch.Builder batch = createBatch(sequence, 0, 1000, false).toBuilder();
            batch.getChunksBuilder(0).setBranchName("S" + (sequence - 1) / 20);
            writer.addBatch(new RecordingConnection(), batch.build());
        }
        writer.writeBatches();

        Map<String, Long> lineCountsByBranch =
                readEntries(OptionalInt.empty(), OptionalInt.empty()).stream()
                        .collect(groupingBy(TaskLogEntry::getBranchName, counting()));
        assertThat(lineCountsByBranch.remove("S0")).isEqualTo(13);
        assertThat(lineCountsByBranch.values()).hasSize(99).containsOnly(3L);
        assertThat(jobMessages).hasSize(1);
    }

    @Test
    void listsOnePageOfObjectsForEachPageOfLines() throws Exception {
        int objectCount = 2100;
        TaskLogWriter writer = createWriter(TaskLogWriter.Limits.DEFAULT);
        writer.addBatch(new RecordingConnection(), createBatch(1, 0, 1, false));
        writer.writeBatches();
        Path first =
                StorageUris.getPath(
                        store.listObjects(getLayout().getTaskLogsUri()).getFirst().uri());
        for (int index = 1; index < objectCount; index++) {
            Files.write(
                    first.resolveSibling("f%031x".formatted(index)),
                    StoredFormat.encodePayload(createBatch(index + 1, 0, 1, false).toByteString()));
        }

        assertThat(readEntries(OptionalInt.empty(), OptionalInt.empty()))
                .map(entry -> (int) entry.getLineNumber())
                .isEqualTo(IntStream.rangeClosed(1, objectCount).boxed().toList());
        assertThat(listRequestCount).isEqualTo(pageCount).isLessThan(12);
    }

    @Test
    void boundsItsMemoryAndAcknowledgesNothingDuringAnOutage() throws Exception {
        TaskLogWriter writer = createWriter(new TaskLogWriter.Limits(1 << 20, 3000, 5000));
        Path obstacle = Files.createFile(directory.resolve("task-logs"));
        RecordingConnection worker = new RecordingConnection();
        for (int sequence = 1; sequence <= 10; sequence++) {
            writer.addBatch(worker, createBatch(sequence, 0, 1000, false));
            assertThatThrownBy(writer::writeBatches).isInstanceOf(IOException.class);
        }
        assertThat(worker.storedSequence).isZero();

        Files.delete(obstacle);
        writer.writeBatches();

        assertThat(worker.storedSequence).isEqualTo(10);
        assertThat(readEntries(OptionalInt.empty(), OptionalInt.empty())).hasSize(5);
        assertThat(jobMessages).singleElement().asString().contains("the store does not keep up");
    }
}
