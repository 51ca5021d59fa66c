package io.spotline.coordinator.cache;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CacheIndex;
import io.spotline.protocol.message.CacheUse;
import io.spotline.storage.object.ListPage;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import io.spotline.storage.object.StorageException;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The objects of one cache; see journal/branches.md. An entry exists while its descriptor does,
 * which is written after its data and deleted before it.
 *
 * @param uri ends in a slash
 */
record StoredCache(ObjectStore store, String uri) {
    private static final Pattern DESCRIPTOR_NAME =
            Pattern.compile("(([0-9a-f]{32})-[0-9a-f]{16})-(\\d{1,18})");
    private static final int NAME_DIGIT_COUNT = 16;

    /** Below this many entries, a request for each takes about a second. */
    private static final int MIN_INDEXED_COUNT = 256;

    /** More internal errors in one lookup are an outage, which must not make every branch run. */
    private static final int MAX_INTERNAL_ERROR_COUNT = 10;

    /** A larger descriptor stands for so much work that its request does not matter. */
    private static final int MAX_INDEXED_BYTES = 4096;

    private static final long MAX_INDEX_BYTES = 128 << 20;

    /**
     * What a listing says about a descriptor. {@code byteCount} is the size of the entry's data.
     */
    record Descriptor(ObjectInfo object, String entryId, String keyId, long byteCount) {
        String getVersion() {
            return entryId.substring(keyId.length());
        }
    }

    static String getBranchId(String keyId) {
        return keyId.substring(0, NAME_DIGIT_COUNT);
    }

    /** Returns the newest descriptors first. */
    List<Descriptor> listDescriptors() throws IOException {
        List<Descriptor> descriptors = new ArrayList<>();
        String prefix = uri + "entries/";
        // The pages of one listing arrive in sequence, and 100,000 entries have 100.
        Queue<ObjectInfo> objects = new ConcurrentLinkedQueue<>();
        ParallelTransfers.transferAll(
                IntStream.range(0, 16).mapToObj(Integer::toHexString).toList(),
                digit -> objects.addAll(store.listObjects(prefix + digit)));
        for (ObjectInfo object : objects) {
            Matcher name = DESCRIPTOR_NAME.matcher(object.uri().substring(prefix.length()));
            if (name.matches()) {
                descriptors.add(
                        new Descriptor(
                                object,
                                name.group(1),
                                name.group(2),
                                Long.parseLong(name.group(3))));
            }
        }
        descriptors.sort(
                Comparator.comparing(Descriptor::getVersion)
                        .reversed()
                        .thenComparing(Descriptor::keyId));
        return descriptors;
    }

    /**
     * Returns the entries by their ids, except those whose descriptors are absent, damaged or
     * unreadable.
     */
    Map<String, CacheEntry> readEntries(List<Descriptor> descriptors) throws IOException {
        return addEntries(
                descriptors.size() < MIN_INDEXED_COUNT ? Map.of() : readIndex(), descriptors);
    }

    private Map<String, CacheEntry> addEntries(
            Map<String, CacheEntry> index, List<Descriptor> descriptors) throws IOException {
        Map<String, CacheEntry> entriesById = new ConcurrentHashMap<>();
        List<Descriptor> unindexed = new ArrayList<>();
        for (Descriptor descriptor : descriptors) {
            CacheEntry entry = index.get(descriptor.entryId());
            if (entry == null) {
                unindexed.add(descriptor);
            } else {
                entriesById.put(descriptor.entryId(), entry);
            }
        }
        AtomicInteger errorCount = new AtomicInteger();
        ParallelTransfers.requestAll(
                unindexed,
                descriptor ->
                        readOptionalMessage(descriptor.object(), CacheEntry.parser(), errorCount)
                                .ifPresent(entry -> entriesById.put(descriptor.entryId(), entry)));
        return entriesById;
    }

    /**
     * The index only saves requests: an entry never changes, and counts only while its descriptor
     * is listed.
     */
    private Map<String, CacheEntry> readIndex() throws IOException {
        Map<String, CacheEntry> entriesById = new HashMap<>();
        Optional<ObjectInfo> object = store.findObject(uri + "index");
        if (object.isPresent()) {
            for (CacheEntry entry :
                    readOptionalMessage(object.get(), CacheIndex.parser(), new AtomicInteger())
                            .map(CacheIndex::getEntriesList)
                            .orElse(List.of())) {
                entriesById.put(CacheEntries.formatEntryId(entry), entry);
            }
        }
        return entriesById;
    }

    /** Writes the index again if it lacks many of the newest small entries. */
    void updateIndex() throws IOException {
        List<Descriptor> descriptors = new ArrayList<>();
        long byteCount = 0;
        for (Descriptor descriptor : listDescriptors()) {
            if (descriptor.object().length() <= MAX_INDEXED_BYTES
                    && (byteCount += descriptor.object().length()) <= MAX_INDEX_BYTES) {
                descriptors.add(descriptor);
            }
        }
        Map<String, CacheEntry> index =
                descriptors.size() < MIN_INDEXED_COUNT ? Map.of() : readIndex();
        if (descriptors.stream()
                        .filter(descriptor -> !index.containsKey(descriptor.entryId()))
                        .count()
                >= MIN_INDEXED_COUNT) {
            writeMessage(
                    uri + "index",
                    CacheIndex.newBuilder()
                            .addAllEntries(addEntries(index, descriptors).values())
                            .build());
        }
    }

    boolean isEmpty() throws IOException {
        ListPage listing = store.listAllPages(uri, false);
        return listing.directoryUris().isEmpty() && listing.objects().isEmpty();
    }

    void writeEntry(CacheEntry entry, long byteCount) throws IOException {
        writeMessage(formatDescriptorPrefix(entry) + byteCount, entry);
    }

    /** Leaves the entry's data to the jobs that read it. */
    void deleteDescriptor(CacheEntry entry) throws IOException {
        store.deleteObjects(
                store.listObjects(formatDescriptorPrefix(entry)).stream()
                        .map(ObjectInfo::uri)
                        .toList());
    }

    private String formatDescriptorPrefix(CacheEntry entry) {
        return uri + "entries/" + CacheEntries.formatEntryId(entry) + "-";
    }

    /** Returns the ids of the entries that have data, also those without a descriptor. */
    List<String> listDataIds() throws IOException {
        return listDirectoryNames(store, uri + "data/");
    }

    static List<String> listDirectoryNames(ObjectStore store, String prefix) throws IOException {
        return store.listAllPages(prefix, false).directoryUris().stream()
                .map(directoryUri -> directoryUri.substring(prefix.length()).replace("/", ""))
                .toList();
    }

    void deleteData(String entryId) throws IOException {
        store.deletePrefix(uri + "data/" + entryId);
    }

    /**
     * Discards the copies that a leader has left unfinished, in the entries whose ids pass {@code
     * isIdle}.
     */
    void abortCopies(Predicate<String> isIdle) throws IOException {
        String prefix = uri + "data/";
        store.abortUploads(
                uri + "data",
                objectUri -> isIdle.test(objectUri.substring(prefix.length()).split("/", 2)[0]));
    }

    /** Returns the intact uses, the newest first. */
    List<CacheUse> readUses() throws IOException {
        Queue<CacheUse> uses = new ConcurrentLinkedQueue<>();
        ParallelTransfers.transferAll(
                store.listObjects(uri + "uses/"),
                object -> readMessage(object, CacheUse.parser()).ifPresent(uses::add));
        return uses.stream()
                .sorted(Comparator.comparingLong(CacheUse::getTimeMicros).reversed())
                .toList();
    }

    void writeUse(CacheUse use) throws IOException {
        writeMessage(formatUseUri(use), use);
    }

    String formatUseUri(CacheUse use) {
        return uri + "uses/" + Identifiers.formatId(use.getJobId());
    }

    private void writeMessage(String objectUri, MessageLite message) throws IOException {
        byte[] bytes = message.toByteArray();
        store.putBytes(
                objectUri,
                ByteBuffer.allocate(bytes.length + Long.BYTES)
                        .put(bytes)
                        .putLong(Hashing.xxh3_64().hashBytesToLong(bytes))
                        .array());
    }

    /** Takes one request, unless the object has changed since it was listed. */
    private byte[] readContent(ObjectInfo object) throws IOException {
        try (InputStream input = store.openObject(object, 0)) {
            return input.readAllBytes();
        } catch (ObjectChangedException _) {
            return store.readBytes(object.uri());
        }
    }

    private <T> Optional<T> readMessage(ObjectInfo object, Parser<T> parser) throws IOException {
        try {
            byte[] bytes = readContent(object);
            int length = bytes.length - Long.BYTES;
            return length >= 0
                            && ByteBuffer.wrap(bytes).getLong(length)
                                    == Hashing.xxh3_64().hashBytesToLong(bytes, 0, length)
                    ? Optional.of(parser.parseFrom(bytes, 0, length))
                    : Optional.empty();
        } catch (ObjectNotFoundException | InvalidProtocolBufferException _) {
            return Optional.empty();
        }
    }

    /** An unreadable object counts as absent, unless {@code errorCount} indicates an outage. */
    private <T> Optional<T> readOptionalMessage(
            ObjectInfo object, Parser<T> parser, AtomicInteger errorCount) throws IOException {
        try {
            return readMessage(object, parser);
        } catch (StorageException e) {
            if (e instanceof StoreUnavailableException outage
                    && (!outage.isInternalError()
                            || errorCount.incrementAndGet() > MAX_INTERNAL_ERROR_COUNT)) {
                throw e;
            }
            return Optional.empty();
        }
    }
}
