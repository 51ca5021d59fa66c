package io.spotline.coordinator.cache;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.DependencyKind;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectNotFoundException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.ParallelTransfers;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * Copies the dependency records of one job's entries to its cache, each once. If the tasks of a
 * stage have many different records, as with a scratch file per process, the entry gets their
 * union. One worker must then confirm all of it, which is stricter. Thread-safe.
 */
final class RecordCopier {
    private static final int MAX_SEPARATE_RECORD_COUNT = 4;
    private static final int MAX_UNION_DEPENDENCY_COUNT = 100_000;
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(125);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(1);

    /** Bounds the heap that the unions take. */
    private final Semaphore unionPermits = new Semaphore(4);

    private record Key(DependencyKind kind, String name) {
        static final Comparator<Key> ORDER =
                Comparator.comparing(Key::kind).thenComparing(Key::name);
    }

    /** Records that agree on every value that they share. Those of two environments do not. */
    private static final class Union {
        final SortedMap<Key, Dependency> dependenciesByKey = new TreeMap<>(Key.ORDER);
        final SortedSet<Long> includedDigests = new TreeSet<>();

        boolean canAdd(DependencyRecord record) {
            return dependenciesByKey.size() + record.getDependenciesCount()
                            <= MAX_UNION_DEPENDENCY_COUNT
                    && record.getDependenciesList().stream()
                            .allMatch(
                                    dependency ->
                                            dependenciesByKey
                                                    .getOrDefault(createKey(dependency), dependency)
                                                    .equals(dependency));
        }

        void addRecord(DependencyRecord record) {
            includedDigests.addAll(record.getIncludedDigestsList());
            record.getDependenciesList()
                    .forEach(
                            dependency -> dependenciesByKey.put(createKey(dependency), dependency));
        }

        DependencyRecord createRecord() {
            return DependencyRecord.newBuilder()
                    .addAllDependencies(dependenciesByKey.values())
                    .addAllIncludedDigests(includedDigests)
                    .build();
        }

        private static Key createKey(Dependency dependency) {
            return new Key(dependency.getKind(), dependency.getName());
        }
    }

    private final ObjectStore store;
    private final JobSubmitted job;
    private final Set<Long> writtenDigests = ConcurrentHashMap.newKeySet();

    RecordCopier(ObjectStore store, JobSubmitted job) {
        this.store = store;
        this.job = job;
    }

    /**
     * Writes the records that {@code entry} needs, and sets its digests to theirs.
     *
     * @param ids where the job has the records that {@code entry} names
     */
    void copyRecords(CacheEntry.Builder entry, List<DependencyRecordId> ids)
            throws IOException, InterruptedException {
        Map<Long, DependencyRecordId> idsByDigest = new HashMap<>();
        ids.forEach(id -> idsByDigest.put(id.getDigest(), id));
        for (CachedStage.Builder stage : entry.getStagesBuilderList()) {
            Set<Long> digests = ConcurrentHashMap.newKeySet();
            List<DependencyRecordId> newIds = new ArrayList<>();
            for (long digest : stage.getDependencyDigestsList()) {
                if (writtenDigests.contains(digest)) {
                    digests.add(digest);
                } else {
                    newIds.add(Objects.requireNonNull(idsByDigest.get(digest)));
                }
            }
            if (newIds.size() <= MAX_SEPARATE_RECORD_COUNT) {
                ParallelTransfers.transferAll(
                        newIds, id -> digests.add(writeRecord(readRecord(id))));
            } else {
                writeUnions(newIds, digests);
            }
            stage.clearDependencyDigests()
                    .addAllDependencyDigests(digests.stream().sorted().toList());
        }
        List<Long> digests =
                entry.getStagesList().stream()
                        .flatMap(stage -> stage.getDependencyDigestsList().stream())
                        .distinct()
                        .toList();
        entry.clearDependencyDigests().addAllDependencyDigests(digests);
    }

    private void writeUnions(List<DependencyRecordId> ids, Set<Long> digests)
            throws IOException, InterruptedException {
        unionPermits.acquire();
        try {
            List<Union> unions = new ArrayList<>();
            ParallelTransfers.requestAll(ids, id -> addRecord(unions, readRecord(id)));
            ParallelTransfers.requestAll(
                    unions, union -> digests.add(writeRecord(union.createRecord())));
        } finally {
            unionPermits.release();
        }
    }

    private static void addRecord(List<Union> unions, DependencyRecord record) {
        synchronized (unions) {
            Union union =
                    unions.stream().filter(other -> other.canAdd(record)).findFirst().orElse(null);
            if (union == null) {
                union = new Union();
                unions.add(union);
            }
            union.addRecord(record);
        }
    }

    /** Also copies the records that it includes. */
    private DependencyRecord readRecord(DependencyRecordId id) throws IOException {
        String uri = formatUri(id);
        DependencyRecord record =
                DependencyRecords.parseRecord(id, readUploadedBytes(uri))
                        .orElseThrow(() -> new ObjectChangedException(uri, null));
        for (long digest : record.getIncludedDigestsList().reversed()) {
            if (!writtenDigests.contains(digest)) {
                var _ = writeRecord(readRecord(id.toBuilder().setDigest(digest).build()));
            }
        }
        return record;
    }

    /** A worker can report a result before it has uploaded the result's record. */
    private byte[] readUploadedBytes(String uri) throws IOException {
        for (Duration delay = FIRST_RETRY_DELAY; ; delay = delay.multipliedBy(2)) {
            try {
                return store.readBytes(uri);
            } catch (ObjectNotFoundException e) {
                if (delay.compareTo(MAX_RETRY_DELAY) > 0) {
                    throw e;
                }
            }
            try {
                Thread.sleep(delay);
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
                throw new InterruptedIOException("interrupted while waiting for " + uri);
            }
        }
    }

    /** Returns the digest. Entries share the object, so this also replaces a damaged one. */
    private long writeRecord(DependencyRecord record) throws IOException {
        byte[] content = record.toByteArray();
        long digest = DependencyRecords.createId(0, content).getDigest();
        String uri = formatUri(CacheEntries.createDependencyId(job, digest));
        if (!writtenDigests.contains(digest)
                && !store.createObject(uri, content).isCreated()
                && !Arrays.equals(store.readBytes(uri), content)) {
            store.putBytes(uri, content);
        }
        writtenDigests.add(digest);
        return digest;
    }

    private String formatUri(DependencyRecordId id) {
        return DependencyRecords.formatUri(job.getDefinition().getCheckpointUri(), id);
    }
}
