package io.spotline.coordinator;

import static io.spotline.coordinator.TestGroup.parseError;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.DecisionLog;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.ApiError;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PublicationState;
import io.spotline.protocol.message.StateRecord;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Starts a group of one for each test. */
abstract class SingleMemberFixture {
    @TempDir Path directory;
    TestGroup group;

    @BeforeEach
    void startGroup() throws Exception {
        group = new TestGroup(directory, 1);
        group.startAllMembers();
    }

    @AfterEach
    void stopGroup() {
        group.close();
    }

    static void assertError(HttpResponse<String> reply, String expectedCode, String expectedText)
            throws IOException {
        ApiError error = parseError(reply);
        assertThat(error.getCode()).as(error.getMessage()).isEqualTo(expectedCode);
        assertThat(error.getMessage()).contains(expectedText);
    }

    List<PublicationState> readLoggedStates(String jobId) throws IOException {
        return readLoggedRecords(jobId).stream()
                .filter(MetadataRecord::hasPublicationState)
                .map(MetadataRecord::getPublicationState)
                .toList();
    }

    List<MetadataRecord> readLoggedRecords(String jobId) throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            DecisionLog log = new DecisionLog(store, new StoreLayout(group.getStoreUri()));
            return log.replayEntries(log.readLastEntry(0)).getRecordsList().stream()
                    .map(StateRecord::getRecord)
                    .filter(record -> record.getJobId() == Identifiers.parseId(jobId))
                    .toList();
        }
    }
}
