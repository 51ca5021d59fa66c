package io.spotline.coordinator.metadata;

import io.spotline.protocol.message.ClockOffset;
import io.spotline.protocol.message.DecisionEntry;
import io.spotline.protocol.message.StateImage;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * The numbered log in the object store. Numbers are consecutive from 1, and each is claimed by a
 * conditional PUT, so two writers cannot both extend the same entry. An old entry is emptied, never
 * deleted: a paused former leader could claim its number again.
 */
public final class DecisionLog {
    /** The position before the first entry. */
    public static final NumberedEntry START =
            new NumberedEntry(0, DecisionEntry.getDefaultInstance());

    static final int MAX_DELTA_COUNT = 128;

    /** A large state is repeated less often: after one delta for each of this many of its bytes. */
    private static final int FULL_ENTRY_BYTES_PER_DELTA = 32 << 10;

    static final int MAX_LARGE_STATE_DELTA_COUNT = 1024;

    /** Far more than a replay reads, so that the log also documents the last few nights. */
    static final int RETAINED_ENTRY_COUNT = 4096;

    private static final long MIN_DELTA_BYTES = 1 << 20;

    /** An entry and its number. */
    public record NumberedEntry(long number, DecisionEntry entry) {
        public StateImage getChanges() {
            return entry.getChanges();
        }

        /** Returns a copy from which the following entries inherit {@code offset}. */
        public NumberedEntry replaceClockOffset(ClockOffset offset) {
            return new NumberedEntry(
                    number, entry.toBuilder().setLeaderClockOffset(offset).build());
        }
    }

    private final ObjectStore store;
    private final StoreLayout layout;

    /** The last entry that this instance has found. */
    private volatile long foundNumber;

    public DecisionLog(ObjectStore store, StoreLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    public boolean containsEntry(long number) throws IOException {
        return store.findObject(layout.getDecisionUri(number)).isPresent();
    }

    /**
     * Returns the last entry, with a number of requests logarithmic in its distance from the hint,
     * or without a usable hint in the length of the log.
     */
    public NumberedEntry readLastEntry(long numberHint) throws IOException {
        long hint = Math.max(numberHint, foundNumber);
        long number = hint > 0 && containsEntry(hint) ? searchLastNumber(hint) : findLastNumber();
        foundNumber = number;
        return number == 0 ? START : readEntry(number);
    }

    /** Returns an entry at or after {@code firstNumber} whose successor is absent. */
    private long searchLastNumber(long firstNumber) throws IOException {
        long presentNumber = firstNumber;
        long step = 1;
        while (containsEntry(presentNumber + step)) {
            presentNumber += step;
            step *= 2;
        }
        for (step /= 2; step > 0; step /= 2) {
            if (containsEntry(presentNumber + step)) {
                presentNumber += step;
            }
        }
        return presentNumber;
    }

    /** Lists only a short log, or one from whose middle an operator has deleted entries. */
    private long findLastNumber() throws IOException {
        long firstNumber = RETAINED_ENTRY_COUNT;
        if (!containsEntry(firstNumber)) {
            ListPage page = store.listPage(layout.getDecisionsUri(), /* recursive= */ true, null);
            firstNumber = findMaxNumber(page.objects());
            if (page.nextToken() == null) {
                return firstNumber;
            }
        }
        if (firstNumber >= RETAINED_ENTRY_COUNT) {
            long number = searchLastNumber(firstNumber);
            if (!precedesGap(number)) {
                return searchLastNumber(number);
            }
        }
        return findMaxNumber(store.listObjects(layout.getDecisionsUri()));
    }

    /** Returns whether entries follow {@code number}, although its successor is absent. */
    private boolean precedesGap(long number) throws IOException {
        if (store.headObject(layout.getDecisionUri(number)).length() == 0) {
            return true;
        }
        for (long step = 2; step <= RETAINED_ENTRY_COUNT; step *= 2) {
            if (containsEntry(number + step)) {
                // A leader may have appended both since the search.
                return !containsEntry(number + 1);
            }
        }
        return false;
    }

    private long findMaxNumber(List<ObjectInfo> objects) {
        return objects.stream()
                .map(object -> object.uri().substring(layout.getDecisionsUri().length()))
                .filter(name -> name.matches("[0-9]{12}"))
                .mapToLong(Long::parseLong)
                .max()
                .orElse(0);
    }

    private NumberedEntry readEntry(long number) throws IOException {
        String uri = layout.getDecisionUri(number);
        byte[] bytes = store.readBytes(uri);
        if (bytes.length == 0 && containsEntry(number + RETAINED_ENTRY_COUNT)) {
            throw new IOException(uri + " has been superseded; read the last entry again");
        }
        return new NumberedEntry(
                number, StoredFormat.decodeMessage(bytes, DecisionEntry.parser(), uri));
    }

    /** Empties the entries that are far older than entry {@code lastNumber}, in ascending order. */
    public void emptyOldEntries(long lastNumber) throws IOException {
        long endNumber = lastNumber - RETAINED_ENTRY_COUNT + 1;
        long firstNumber = endNumber;
        for (long lowNumber = 1; lowNumber < firstNumber; ) {
            long number = (lowNumber + firstNumber) / 2;
            if (store.findObject(layout.getDecisionUri(number))
                    .filter(entry -> entry.length() > 0)
                    .isEmpty()) {
                lowNumber = number + 1;
            } else {
                firstNumber = number;
            }
        }
        for (long number = firstNumber; number < endNumber; number++) {
            store.putBytes(layout.getDecisionUri(number), new byte[0]);
        }
    }

    /** Returns the whole state as of {@code last}. */
    public StateImage replayEntries(NumberedEntry last) throws IOException {
        Map<Long, StateImage> changesByNumber = new ConcurrentSkipListMap<>();
        ParallelTransfers.transferAll(
                LongStream.range(last.entry().getFullEntryNumber(), last.number()).boxed().toList(),
                number -> changesByNumber.put(number, readEntry(number).getChanges()));
        MetadataState state = new MetadataState();
        changesByNumber.values().forEach(state::applyImage);
        state.applyImage(last.getChanges());
        return state.createImage(0);
    }

    /** Returns the store's time at the write of {@code entry}. */
    public Instant readWriteTime(NumberedEntry entry) throws IOException {
        return store.readModificationTime(layout.getDecisionUri(entry.number()));
    }

    /**
     * Returns the entry after {@code last}, whose position {@code state} must contain. It holds the
     * whole state if replay would otherwise read too many entries or twice the necessary bytes.
     */
    public static NumberedEntry createNextEntry(
            NumberedEntry last, int groupEpoch, MetadataState state) {
        DecisionEntry previous = last.entry();
        long maxDeltaCount =
                Math.clamp(
                        previous.getFullEntryBytes() / FULL_ENTRY_BYTES_PER_DELTA,
                        MAX_DELTA_COUNT,
                        MAX_LARGE_STATE_DELTA_COUNT);
        boolean needsFullEntry =
                last.number() - previous.getFullEntryNumber() >= maxDeltaCount
                        || previous.getDeltaBytes()
                                > Math.max(MIN_DELTA_BYTES, previous.getFullEntryBytes());
        return createNextEntry(last, groupEpoch, state, needsFullEntry);
    }

    /**
     * Like {@link #createNextEntry}, but leaves a full entry that is due to its successor, because
     * a takeover waits for this one.
     */
    public static NumberedEntry createTakeoverEntry(
            NumberedEntry last, int groupEpoch, MetadataState state) {
        return createNextEntry(
                last,
                groupEpoch,
                state,
                last.number() - last.entry().getFullEntryNumber()
                        >= 2 * MAX_LARGE_STATE_DELTA_COUNT);
    }

    private static NumberedEntry createNextEntry(
            NumberedEntry last, int groupEpoch, MetadataState state, boolean needsFullEntry) {
        long baseSequence = needsFullEntry ? 0 : last.getChanges().getPosition().getSequence();
        return createEntry(last, groupEpoch, state.createImage(baseSequence));
    }

    private static NumberedEntry createEntry(
            NumberedEntry last, int groupEpoch, StateImage changes) {
        long number = last.number() + 1;
        DecisionEntry.Builder entry =
                last.entry().toBuilder().setGroupEpoch(groupEpoch).setChanges(changes);
        if (changes.getBaseSequence() == 0) {
            entry.setFullEntryNumber(number)
                    .setFullEntryBytes(changes.getSerializedSize())
                    .setDeltaBytes(0);
        } else {
            entry.setDeltaBytes(entry.getDeltaBytes() + changes.getSerializedSize());
        }
        return new NumberedEntry(number, entry.build());
    }

    /** Returns false if another entry has the number. After an exception, repeat the same call. */
    public boolean appendEntry(NumberedEntry next) throws IOException {
        return store.putIfAbsent(
                layout.getDecisionUri(next.number()), StoredFormat.encodeMessage(next.entry()));
    }

    /**
     * Claims the next number for a new group epoch, which it returns. The current group can append
     * nothing afterwards. Claims nothing if the current epoch already exceeds {@code
     * maxGroupEpoch}.
     */
    public int fenceGroup(int maxGroupEpoch) throws IOException {
        NumberedEntry last = START;
        while (true) {
            last = readLastEntry(last.number());
            if (last.entry().getGroupEpoch() > maxGroupEpoch) {
                return last.entry().getGroupEpoch();
            }
            StateImage noChanges =
                    last.getChanges().toBuilder()
                            .setBaseSequence(last.getChanges().getPosition().getSequence())
                            .clearRecords()
                            .clearEarlierPositions()
                            .build();
            int groupEpoch = last.entry().getGroupEpoch() + 1;
            NumberedEntry fence = createEntry(last, groupEpoch, noChanges);
            // The client may have a later release than the coordinators that must read the fence.
            byte[] previousBytes =
                    store.readBytes(
                            last.number() == 0
                                    ? layout.getDescriptorUri(0)
                                    : layout.getDecisionUri(last.number()));
            if (store.putIfAbsent(
                    layout.getDecisionUri(fence.number()),
                    StoredFormat.encodeInVersionOf(fence.entry(), previousBytes))) {
                return groupEpoch;
            }
        }
    }
}
