package io.spotline.coordinator;

import static io.spotline.coordinator.TestGroup.parseReply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.coordinator.metadata.ClusterStore;
import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.metadata.StoredFormat;
import io.spotline.coordinator.replication.GroupRegistry;
import io.spotline.protocol.message.JobLog;
import io.spotline.protocol.message.JobLogEntry;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.StoredEnvelope;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a recovery from the decision log keeps. */
class RecoveryTest extends SingleMemberFixture {
    @Test
    void keepsAcknowledgedPrice() throws Exception {
        putPrice(PriceChanged.newBuilder().setPrice(0.25).setOnDemandDollarsPerHour(3));

        recoverGroup();

        assertThat(putPrice(PriceChanged.newBuilder().setPrice(0.5)).getOnDemandDollarsPerHour())
                .isEqualTo(3);
    }

    @Test
    void logShowsNoEndThatARecoveryWouldRevoke() throws Exception {
        String jobId = group.submitJob("output");
        group.store.refusesConditionalWrites = true;

        assertError(group.cancelJob(jobId), "store_unreachable", "decision log");

        assertThat(readLog(jobId)).isNotEmpty().doesNotContain("cancelled");
        group.store.refusesConditionalWrites = false;
        group.waitForJobEnd(jobId);
        assertThat(readLog(jobId)).contains("cancelled");
    }

    @Test
    void keepsJobsWhenOldEntriesAreAbsent() throws Exception {
        List<String> jobIds =
                List.of(group.submitJob("a"), group.submitJob("b"), group.submitJob("c"));
        group.stopMember(0);
        var layout = new StoreLayout(group.getStoreUri());
        try (ObjectStore store = ObjectStores.createDefault()) {
            var log = new DecisionLog(store, layout);
            DecisionLog.NumberedEntry last = log.readLastEntry(0);
            var fullEntry =
                    last.entry().toBuilder()
                            .setChanges(log.replayEntries(last))
                            .setFullEntryNumber(last.number() + 1);
            log.appendEntry(new DecisionLog.NumberedEntry(last.number() + 1, fullEntry.build()));
            for (long number = 1; number <= last.number(); number++) {
                store.deleteObject(layout.getDecisionUri(number));
            }
        }

        recoverGroup();

        assertThat(group.listJobIds()).containsExactlyElementsOf(jobIds);
    }

    @Test
    void registryFindsTheFenceAfterItsLastReadEntryIsDeleted() throws Exception {
        group.submitJob("a");
        var layout = new StoreLayout(group.getStoreUri());
        try (var store = new ClusterStore(ObjectStores.createDefault(), layout)) {
            var registry = new GroupRegistry(store, layout);
            assertThat(registry.findCurrentGroup()).isPresent();
            group.submitJob("b");
            group.stopMember(0);
            long lastNumber = new DecisionLog(store, layout).readLastEntry(0).number();
            Coordinator.recoverGroup(group.getStoreUri());
            for (long number = 1; number <= lastNumber; number++) {
                store.deleteObject(layout.getDecisionUri(number));
            }

            assertThat(registry.findCurrentGroup()).isEmpty();
        }
    }

    @Test
    void refusesRecoveryWithoutANecessaryEntry() throws Exception {
        group.submitJob("a");
        group.submitJob("b");
        group.stopMember(0);
        var layout = new StoreLayout(group.getStoreUri());
        String entryUri;
        try (ObjectStore store = ObjectStores.createDefault()) {
            entryUri =
                    layout.getDecisionUri(
                            new DecisionLog(store, layout)
                                    .readLastEntry(0)
                                    .entry()
                                    .getFullEntryNumber());
            store.deleteObject(entryUri);
        }

        assertThatThrownBy(() -> Coordinator.recoverGroup(group.getStoreUri()))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(entryUri);
    }

    private void recoverGroup() throws Exception {
        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();
    }

    private PriceChanged.Builder putPrice(PriceChanged.Builder price) throws Exception {
        return parseReply(
                group.callLeader("PUT", "/v1/prices/default", price.build()),
                PriceChanged.newBuilder());
    }

    private List<String> readLog(String jobId) throws Exception {
        return parseReply(
                        group.callLeader("GET", "/v1/jobs/" + jobId + "/logs"), JobLog.newBuilder())
                .getEntriesList()
                .stream()
                .map(JobLogEntry::getMessage)
                .toList();
    }

    @Test
    void writesTheFenceInTheFormatVersionOfTheCluster() throws Exception {
        group.submitJob("output");
        group.stopMember(0);
        var layout = new StoreLayout(group.getStoreUri());
        try (ObjectStore store = ObjectStores.createDefault()) {
            long lastNumber = new DecisionLog(store, layout).readLastEntry(0).number();
            String lastUri = layout.getDecisionUri(lastNumber);
            store.putBytes(
                    lastUri,
                    StoredFormat.encodePayload(
                            StoredEnvelope.parseFrom(store.readBytes(lastUri)).getPayload(), 2));

            Coordinator.recoverGroup(group.getStoreUri());

            byte[] fence = store.readBytes(layout.getDecisionUri(lastNumber + 1));
            assertThat(StoredEnvelope.parseFrom(fence).getFormatVersion()).isEqualTo(2);
        }
    }
}
