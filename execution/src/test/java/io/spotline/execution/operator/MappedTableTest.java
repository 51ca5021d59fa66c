package io.spotline.execution.operator;

import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.spotline.execution.TaskFailedException;
import io.spotline.execution.shuffle.EntrySorter;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskAbortException;
import io.spotline.execution.task.TaskContext;
import io.spotline.execution.task.TaskEnvironment;
import io.spotline.format.codec.Codec;
import io.spotline.format.codec.Codecs;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MappedTableTest {
    private static final int KEY_COUNT = 9;

    @TempDir Path directory;
    private long reservedBytes;
    private Runnable evictor;

    private final KeyDefinition<Long, Long> key =
            KeyDefinition.defineLongKey(Long.class, number -> number % KEY_COUNT, true);
    private final KeyEncoder<Long, Long> keyEncoder = KeyEncoder.createEncoder(key);

    @ParameterizedTest
    @ValueSource(strings = {"entries", "index"})
    void detectsEveryFlippedBitAndIsBuiltAgain(String fileName) throws IOException {
        MappedTable<Long> table = buildTable();
        BroadcastCache cache = new BroadcastCache();
        cache.getTable(0, key, () -> table);
        verifyLookups(table.openView(createTask()));
        assertThat(cache.<Object>getTable(0, key, () -> "rebuilt")).isSameAs(table);
        Path link = directory.resolve(fileName + "-link");
        byte[] intactBytes = Files.readAllBytes(link);

        for (int bitIndex = 0; bitIndex < Byte.SIZE * intactBytes.length; bitIndex++) {
            byte[] damagedBytes = intactBytes.clone();
            damagedBytes[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
            Files.write(link, damagedBytes, WRITE);
            TaskContext task = createTask();

            assertThatThrownBy(() -> verifyLookups(table.openView(task)))
                    .isInstanceOf(TaskAbortException.class);

            assertThat(catchThrowableOfType(TaskFailedException.class, task::endTask).getKind())
                    .isEqualTo(FailureKind.FAILURE_KIND_WORKER);
        }
        assertThat(cache.<Object>getTable(0, key, () -> "rebuilt")).isEqualTo("rebuilt");
    }

    @Test
    void countsInTheDiskBudgetUntilTheCacheAndItsTasksReleaseIt() throws Exception {
        MappedTable<Long> table = buildTable();
        BroadcastCache cache = new BroadcastCache();
        cache.getTable(0, key, () -> table);
        TaskContext task = createTask();
        BroadcastTable<Long> view = table.openView(task);

        cache.releaseAllTables();

        verifyLookups(view);
        assertThat(reservedBytes)
                .isEqualTo(
                        Files.size(directory.resolve("entries-link"))
                                + Files.size(directory.resolve("index-link")));
        task.endTask();
        assertThat(reservedBytes).isZero();
        assertThat(table.openView(createTask())).isNull();
    }

    @Test
    void isEvictedOnlyWithoutAViewAndThenBuiltAgain() throws Exception {
        MappedTable<Long> table = buildTable();
        BroadcastCache cache = new BroadcastCache();
        cache.getTable(0, key, () -> table);
        TaskContext task = createTask();
        evictor.run();
        BroadcastTable<Long> view = table.openView(task);
        evictor.run();
        verifyLookups(view);
        task.endTask();

        evictor.run();

        assertThat(reservedBytes).isZero();
        assertThat(cache.<Object>getTable(0, key, () -> "rebuilt")).isEqualTo("rebuilt");
        table.releaseResources();
        assertThat(reservedBytes).isZero();
    }

    /** The splits decide the rounding of a parallel sum. */
    @Test
    void splitsItsValuesLikeAListOnTheHeap() throws Exception {
        List<Long> values =
                buildTable().openView(createTask()).findValues(keyEncoder.encodeKey(0L));

        assertThat(values.spliterator().trySplit().estimateSize())
                .isEqualTo(List.copyOf(values).spliterator().trySplit().estimateSize());
    }

    private Runnable reserveBytes(long byteCount, Runnable evictor) {
        this.evictor = evictor;
        reservedBytes += byteCount;
        return () -> reservedBytes -= byteCount;
    }

    private void verifyLookups(BroadcastTable<Long> view) {
        for (long number = 0; number < KEY_COUNT; number++) {
            assertThat(List.copyOf(view.findValues(keyEncoder.encodeLongKey(number))))
                    .containsExactly(number, number + KEY_COUNT);
        }
    }

    /** The table deletes its files, so each gets a hard link first. */
    private MappedTable<Long> buildTable() throws IOException {
        Codec<Long> codec = Codecs.getCodec(Long.class);
        EntrySorter sorter = new EntrySorter(createTask(), key.getLayout());
        for (long number = 0; number < 2 * KEY_COUNT; number++) {
            sorter.addEntry(keyEncoder.encodeEntry(number, codec));
        }
        sorter.sortEntries();
        return new MappedTable<>(
                createLinkedFile("entries"),
                createLinkedFile("index"),
                key.getLayout(),
                sorter,
                codec,
                createTask().getEnvironment());
    }

    private Path createLinkedFile(String name) throws IOException {
        return Files.createLink(
                directory.resolve(name), Files.createFile(directory.resolve(name + "-link")));
    }

    private TaskContext createTask() {
        TaskEnvironment environment =
                (TaskEnvironment)
                        Proxy.newProxyInstance(
                                getClass().getClassLoader(),
                                new Class<?>[] {TaskEnvironment.class},
                                (_, method, arguments) ->
                                        switch (method.getName()) {
                                            case "getMemoryBudgetBytes" -> 1L << 20;
                                            case "isCancelled" -> false;
                                            case "reserveDiskBytes" ->
                                                    reserveBytes(
                                                            (Long) arguments[0],
                                                            (Runnable) arguments[1]);
                                            default ->
                                                    throw new UnsupportedOperationException(
                                                            method.getName());
                                        });
        return new TaskContext(
                Stage.getDefaultInstance(),
                Releases.PROTOCOL_VERSION,
                TaskSpec.getDefaultInstance(),
                environment,
                new BroadcastCache());
    }
}
