package io.spotline.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.protocol.message.CommitDecided;
import io.spotline.protocol.message.JobSubmitted;
import org.junit.jupiter.api.Test;

class ReusedPartsTest {
    @Test
    void findsCachedPartsInAMovedStore() {
        JobSubmitted.Builder job = JobSubmitted.newBuilder();
        job.getDefinitionBuilder()
                .setCheckpointUri(new StoreLayout("s3://bucket/original").getCheckpointUri(1));
        job.getOptionsBuilder().setCacheName("nightly");
        job.getCacheLookupBuilder()
                .addBranchesBuilder()
                .getEntryBuilder()
                .addStagesBuilder()
                .getCompletionBuilder()
                .addObjectIds(7);
        CommitDecided.Builder commit = CommitDecided.newBuilder();
        commit.addOutputsBuilder().setOutputName("rows").addObjectIds(7);

        assertThat(
                        ReusedParts.findSourceUris(
                                        job.build(),
                                        commit.build(),
                                        new StoreLayout("s3://bucket/restored"))
                                .values())
                .singleElement()
                .asString()
                .startsWith("s3://bucket/restored/caches/nightly/");
    }
}
