package io.spotline.coordinator.cache;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_ENVIRONMENT;
import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_WRITE_TARGET;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.Dependency;
import io.spotline.protocol.message.DependencyRecord;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectChangedException;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCopierTest {
    private final ObjectStore store = ObjectStores.createDefault();
    private JobSubmitted job;
    private RecordCopier copier;

    @BeforeEach
    void createCopier(@TempDir Path directory) {
        JobSubmitted.Builder builder = JobSubmitted.newBuilder();
        builder.getOptionsBuilder().setCacheName("nightly");
        builder.getDefinitionBuilder()
                .setCheckpointUri(StorageUris.formatFileUri(directory.resolve("checkpoints/job")));
        job = builder.build();
        copier = new RecordCopier(store, job);
    }

    @AfterEach
    void closeStore() {
        store.close();
    }

    private static DependencyRecord createRecord(int environmentDigest, int processId) {
        DependencyRecord.Builder record = DependencyRecord.newBuilder();
        record.addDependenciesBuilder()
                .setKind(DEPENDENCY_KIND_ENVIRONMENT)
                .setDigest(environmentDigest);
        record.addDependenciesBuilder()
                .setKind(DEPENDENCY_KIND_WRITE_TARGET)
                .setName("/scratch." + processId);
        return record.build();
    }

    private String formatUri(DependencyRecordId id) {
        return DependencyRecords.formatUri(job.getDefinition().getCheckpointUri(), id);
    }

    private DependencyRecordId storeRecord(DependencyRecord record) throws IOException {
        DependencyRecordId id = DependencyRecords.createId(1, record.toByteArray());
        store.putBytes(formatUri(id), record.toByteArray());
        return id;
    }

    private DependencyRecord readCachedRecord(long digest) throws IOException {
        DependencyRecordId id = CacheEntries.createDependencyId(job, digest);
        return DependencyRecords.parseRecord(id, store.readBytes(formatUri(id))).orElseThrow();
    }

    /** Returns the records of a saved entry whose only stage had {@code ids}. */
    private List<DependencyRecord> saveEntry(List<DependencyRecordId> ids) throws Exception {
        CacheEntry.Builder entry = CacheEntry.newBuilder();
        entry.addStagesBuilder()
                .addAllDependencyDigests(ids.stream().map(DependencyRecordId::getDigest).toList());
        copier.copyRecords(entry, ids);
        assertThat(entry.getDependencyDigestsList())
                .isEqualTo(entry.getStages(0).getDependencyDigestsList());
        List<DependencyRecord> records = new ArrayList<>();
        for (long digest : entry.getDependencyDigestsList()) {
            records.add(readCachedRecord(digest));
        }
        return records;
    }

    @Test
    void givesAStageOneRecordPerEnvironmentWithEveryDependency() throws Exception {
        List<DependencyRecordId> ids = new ArrayList<>();
        for (int processId = 0; processId < 20; processId++) {
            ids.add(storeRecord(createRecord(processId % 2, processId)));
        }

        List<DependencyRecord> records = saveEntry(ids);

        assertThat(records).hasSize(2);
        for (int processId = 0; processId < 20; processId++) {
            List<Dependency> expected =
                    createRecord(processId % 2, processId).getDependenciesList();
            assertThat(records)
                    .anyMatch(record -> record.getDependenciesList().containsAll(expected));
        }
    }

    @Test
    void copiesARecordOfManyEntriesOnceAndReplacesADamagedCopy() throws Exception {
        DependencyRecord record = createRecord(1, 1);
        DependencyRecordId id = storeRecord(record);
        store.putBytes(
                formatUri(CacheEntries.createDependencyId(job, id.getDigest())), new byte[1]);
        assertThat(saveEntry(List.of(id))).containsExactly(record);

        store.deleteObject(formatUri(id));

        assertThat(saveEntry(List.of(id))).containsExactly(record);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void copiesTheIncludedRecords(int recordCount) throws Exception {
        DependencyRecord block = createRecord(1, 100);
        long blockDigest = storeRecord(block).getDigest();
        List<DependencyRecordId> ids = new ArrayList<>();
        for (int processId = 0; processId < recordCount; processId++) {
            ids.add(
                    storeRecord(
                            createRecord(1, processId).toBuilder()
                                    .addIncludedDigests(blockDigest)
                                    .build()));
        }

        assertThat(saveEntry(ids).getFirst().getIncludedDigestsList()).containsExactly(blockDigest);
        assertThat(readCachedRecord(blockDigest)).isEqualTo(block);
    }

    @Test
    void savesNoEntryWithADamagedRecord() throws IOException {
        DependencyRecordId id = storeRecord(createRecord(1, 1));
        // An empty file is a valid record without dependencies.
        store.putBytes(formatUri(id), new byte[0]);

        assertThatThrownBy(() -> saveEntry(List.of(id))).isInstanceOf(ObjectChangedException.class);
    }
}
