package io.spotline.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.DecisionLog.NumberedEntry;
import io.spotline.protocol.message.DecisionEntry;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The store computes its objects from their numbers, so that a log can have millions. */
class DecisionLogTest {
    private static final int PAGE_SIZE = 1000;
    private static final StoreLayout LAYOUT = new StoreLayout("s3://bucket/cluster");

    private final AtomicInteger requestCount = new AtomicInteger();
    private long lastNumber;
    private LongPredicate isDeleted = _ -> false;
    private final DecisionLog log = new DecisionLog(createStore(), LAYOUT);

    private ObjectStore createStore() {
        return (ObjectStore)
                Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {ObjectStore.class},
                        (proxy, method, arguments) -> {
                            requestCount.incrementAndGet();
                            String uri = (String) arguments[0];
                            return switch (method.getName()) {
                                case "findObject" -> findEntry(parseNumber(uri));
                                case "readBytes" -> readEntry(uri);
                                case "listPage" -> listPage((String) arguments[2]);
                                default ->
                                        InvocationHandler.invokeDefault(proxy, method, arguments);
                            };
                        });
    }

    private static long parseNumber(String uri) {
        return Long.parseLong(uri.substring(LAYOUT.getDecisionsUri().length()));
    }

    private Optional<ObjectInfo> findEntry(long number) {
        return number < 1 || number > lastNumber || isDeleted.test(number)
                ? Optional.empty()
                : Optional.of(
                        new ObjectInfo(
                                LAYOUT.getDecisionUri(number),
                                number > lastNumber - DecisionLog.RETAINED_ENTRY_COUNT ? 1 : 0,
                                "etag"));
    }

    private byte[] readEntry(String uri) throws IOException {
        if (findEntry(parseNumber(uri)).isEmpty()) {
            throw new ObjectNotFoundException(uri, null);
        }
        return StoredFormat.encodeMessage(
                DecisionEntry.newBuilder()
                        .setFullEntryNumber(Math.max(1, lastNumber - 100))
                        .build());
    }

    private ListPage listPage(@Nullable String token) {
        List<ObjectInfo> objects =
                LongStream.rangeClosed(token == null ? 1 : parseNumber(token) + 1, lastNumber)
                        .mapToObj(this::findEntry)
                        .flatMap(Optional::stream)
                        .limit(PAGE_SIZE)
                        .toList();
        return new ListPage(
                objects, List.of(), objects.size() < PAGE_SIZE ? null : objects.getLast().uri());
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1, 1000, 4095, 4096, 4097, 200_000, 5_256_000})
    void findsTheLastEntryWithFewRequestsAtAnyAge(long entryCount) throws IOException {
        lastNumber = entryCount;

        assertThat(log.readLastEntry(0).number()).isEqualTo(entryCount);
        assertThat(requestCount).hasValueLessThan(70);
    }

    @Test
    void findsTheLastEntryWithFewRequestsAfterTheOldestWereDeleted() throws IOException {
        lastNumber = 200_000;
        isDeleted = number -> number < 50_000;

        assertThat(log.readLastEntry(0).number()).isEqualTo(lastNumber);
        assertThat(requestCount).hasValueLessThan(70);
    }

    /** The search from entry 4,096 reads entry 8,191. */
    @ParameterizedTest
    @CsvSource({"30000, 5000, 20000", "8200, 8191, 8191", "9000, 8000, 8500", "3000, 1500, 2900"})
    void findsTheLastEntryBehindAGap(long entryCount, long firstDeleted, long lastDeleted)
            throws IOException {
        lastNumber = entryCount;
        isDeleted = number -> number >= firstDeleted && number <= lastDeleted;

        assertThat(log.readLastEntry(0).number()).isEqualTo(entryCount);
    }

    @Test
    void refusesToReplayALogThatLacksADelta() throws IOException {
        lastNumber = 8200;
        isDeleted = number -> number == 8191;
        NumberedEntry last = log.readLastEntry(0);

        assertThatThrownBy(() -> log.replayEntries(last))
                .isInstanceOf(ObjectNotFoundException.class);
    }

    @ParameterizedTest
    @CsvSource({"1000, 128", "16777216, 512", "150000000, 1024"})
    void repeatsALargeStateLessOftenAndNotInATakeover(long fullEntryBytes, int deltaCount) {
        DecisionEntry.Builder entry =
                DecisionEntry.newBuilder().setFullEntryNumber(1).setFullEntryBytes(fullEntryBytes);
        entry.getChangesBuilder().getPositionBuilder().setSequence(1);
        NumberedEntry due = new NumberedEntry(1 + deltaCount, entry.build());
        MetadataState state = new MetadataState();

        assertThat(
                        DecisionLog.createNextEntry(
                                        new NumberedEntry(deltaCount, entry.build()), 0, state)
                                .entry()
                                .getFullEntryNumber())
                .isEqualTo(1);
        assertThat(DecisionLog.createTakeoverEntry(due, 0, state).entry().getFullEntryNumber())
                .isEqualTo(1);
        assertThat(DecisionLog.createNextEntry(due, 0, state).entry().getFullEntryNumber())
                .isEqualTo(due.number() + 1);
    }
}
