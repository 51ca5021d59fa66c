package io.spotline.scheduler.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Registration;
import org.junit.jupiter.api.Test;

class CodewordTest {
    @Test
    void countsTheShardsOfADiscardedCodewordUntilTheirCellIsEmptied() {
        JobSubmitted.Builder submission = JobSubmitted.newBuilder();
        submission.getGraphBuilder().addStagesBuilder();
        GridRow row =
                new StageGrid(
                                new JobRun(1, submission.build(), 0)
                                        .stages
                                        .getPlanStages()
                                        .getFirst(),
                                2)
                        .getRow(0);
        WorkerState relay = new Fleet().addWorker(Registration.getDefaultInstance(), 0);
        row.setRelay(0, relay);
        Codeword codeword = new Codeword(row, 1000);
        codeword.addShard(0);

        codeword.removeAllShards();
        assertThat(relay.getUsedBytes()).isEqualTo(500);

        row.setRelay(0, null);
        assertThat(relay.getUsedBytes()).isZero();
    }
}
