package io.spotline.coordinator.metadata;

import io.spotline.protocol.message.ClockOffset;
import io.spotline.protocol.message.DecisionEntry;
import io.spotline.protocol.message.StateImage;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.time.Instant;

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

    public DecisionLog(ObjectStore store, StoreLayout layout) {
        this.store = store;
        this.layout = layout;
    }

    public boolean containsEntry(long number) throws IOException {
        return store.findObject(layout.getDecisionUri(number)).isPresent();
    }

    /**
     * Returns the last entry, with a number of requests logarithmic in its distance from the hint.
     * Without a usable hint it lists the log, whose old entries an operator may have deleted.
     */
    public NumberedEntry readLastEntry(long numberHint) throws IOException {
        long presentNumber =
                numberHint > 0 && containsEntry(numberHint) ? numberHint : listLastNumber();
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
        return presentNumber == 0 ? START : readEntry(presentNumber);
    }

    private long listLastNumber() throws IOException {
        String prefix = layout.getDecisionsUri();
        return store.listObjects(prefix).stream()
                .map(object -> object.uri().substring(prefix.length()))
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
        MetadataState state = new MetadataState();
        for (long number = last.entry().getFullEntryNumber(); number < last.number(); number++) {
            state.applyImage(readEntry(number).getChanges());
        }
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
        boolean needsFullEntry =
                last.number() - previous.getFullEntryNumber() >= MAX_DELTA_COUNT
                        || previous.getDeltaBytes()
                                > Math.max(MIN_DELTA_BYTES, previous.getFullEntryBytes());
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
