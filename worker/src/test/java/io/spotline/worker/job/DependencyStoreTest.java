package io.spotline.worker.job;

import static io.spotline.protocol.message.DependencyKind.DEPENDENCY_KIND_CONTENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.execution.external.Dependencies;
import io.spotline.execution.external.DependencyKey;
import io.spotline.protocol.DependencyRecords;
import io.spotline.protocol.message.DependencyCheck;
import io.spotline.protocol.message.DependencyRecordId;
import io.spotline.protocol.message.DependencySummary;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.storage.object.StorageUris;
import io.spotline.testsupport.Conditions;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.store.StoreClient;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DependencyStoreTest {
    private final WorkerLoop loop = new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {});
    private final StoreClient store = new StoreClient(loop, _ -> {});
    private Path panel;
    private String checkpointUri;
    private DependencyStore dependencyStore;

    @BeforeEach
    void createStore(@TempDir Path directory) {
        panel = directory.resolve("panel.txt");
        checkpointUri = StorageUris.formatFileUri(directory.resolve("checkpoints/job"));
        dependencyStore =
                new DependencyStore(
                        loop,
                        store,
                        JobDefinition.newBuilder()
                                .setJobId(1)
                                .setCheckpointUri(checkpointUri)
                                .build());
    }

    @AfterEach
    void closeStore() {
        loop.close();
        store.close();
    }

    @Test
    void confirmsNoStageWhoseTasksHaveReadTwoVersionsOfAFile() throws Exception {
        DependencySummary first = recordTask("1");
        DependencySummary second = recordTask("2");
        assertThat(findDifference(second, second)).isEmpty();

        for (String content : List.of("1", "2")) {
            Files.writeString(panel, content);
            assertThat(findDifference(first, second, second)).contains("panel.txt has changed");
        }
    }

    @Test
    void confirmsNoStageWithADamagedRecord() throws Exception {
        DependencySummary summary = recordTask("1");

        // An empty file is a valid record without dependencies.
        Files.writeString(getRecordFile(summary.getRecordIds(0)), "");

        assertThat(findDifference(summary)).contains("missing or damaged");
    }

    @Test
    void storesGrowingRecordsInLinearSpaceAndMissesNoneOfTheirFiles() throws Exception {
        int taskCount = 400;
        Dependencies lookups = new Dependencies();
        List<DependencyRecordId> ids = new ArrayList<>();
        for (int index = 0; index < taskCount; index++) {
            String path = panel.resolveSibling("override-" + index).toString();
            dependencyStore
                    .getDigester()
                    .addCurrentDigest(lookups, new DependencyKey(DEPENDENCY_KIND_CONTENT, path));
            ids.add(dependencyStore.storeRecord(lookups.createRecord()));
        }
        DependencySummary last = DependencySummary.newBuilder().addRecordIds(ids.getLast()).build();
        Conditions.waitUntil(
                "the records are stored",
                () ->
                        ids.stream().map(this::getRecordFile).allMatch(Files::exists)
                                && findDifference(last).isEmpty());

        long byteCount = 0;
        for (DependencyRecordId id : ids) {
            byteCount += Files.size(getRecordFile(id));
        }
        // Whole records would have taskCount / 2 times the size of the last one.
        assertThat(byteCount).isLessThan(25L * lookups.createRecord().getSerializedSize());
        for (int index = 0; index < taskCount; index += 21) {
            Path file = Files.writeString(panel.resolveSibling("override-" + index), "1");
            assertThat(findDifference(last)).contains(file + " has changed");
            Files.delete(file);
        }
    }

    private DependencySummary recordTask(String panelContent) throws Exception {
        Files.writeString(panel, panelContent);
        Dependencies dependencies = new Dependencies();
        dependencyStore
                .getDigester()
                .addCurrentDigest(
                        dependencies, new DependencyKey(DEPENDENCY_KIND_CONTENT, panel.toString()));
        DependencyRecordId id = dependencyStore.storeRecord(dependencies.createRecord());
        Conditions.waitUntil("the record is stored", () -> Files.exists(getRecordFile(id)));
        return DependencySummary.newBuilder().addRecordIds(id).build();
    }

    private Path getRecordFile(DependencyRecordId id) {
        return Path.of(URI.create(DependencyRecords.formatUri(checkpointUri, id)));
    }

    private String findDifference(DependencySummary... taskSummaries) {
        DependencyCheck check =
                DependencyCheck.newBuilder()
                        .putSummariesByStageIndex(
                                0, DependencyRecords.combineSummaries(List.of(taskSummaries)))
                        .build();
        return dependencyStore.checkStages(check).getDifferencesByStageIndexOrDefault(0, "");
    }
}
