package io.spotline.coordinator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.RecordOutcome;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UnfinishedPlansTest {
    private static final ByteString MEGABYTE = ByteString.copyFrom(new byte[1_000_000]);

    private final List<JobSubmitted> unfinishedJobs = new CopyOnWriteArrayList<>();
    private final UnfinishedPlans plans = new UnfinishedPlans(() -> unfinishedJobs);
    private final AtomicLong jobIds = new AtomicLong();

    @Test
    void admitsConcurrentPlansUpToTheLimitAndAgainAfterAJobEnds() throws Exception {
        try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            executor.invokeAll(
                    Stream.<Callable<Boolean>>generate(() -> () -> submitPlan(60))
                            .limit(16)
                            .toList());
        }

        assertThat(unfinishedJobs.size()).isEqualTo(3);
        assertThat(submitPlan(60)).isFalse();
        unfinishedJobs.removeFirst();
        assertThat(submitPlan(60)).isTrue();
    }

    @Test
    void admitsAnyOnlyPlanAndSmallOnesBesideIt() throws Exception {
        assertThat(submitPlan(250)).isTrue();
        assertThat(submitPlan(2)).isFalse();
        for (int index = 0; index < 100; index++) {
            submitPlan(1);
        }

        assertThat(unfinishedJobs.size()).isEqualTo(1 + 18);
    }

    private boolean submitPlan(int megabyteCount) throws IOException, InterruptedException {
        JobSubmitted.Builder builder = JobSubmitted.newBuilder();
        builder.getDefinitionBuilder().setJobId(jobIds.incrementAndGet());
        for (int index = 0; index < megabyteCount; index++) {
            builder.getGraphBuilder()
                    .addPinnedInputsBuilder()
                    .addFilesBuilder()
                    .setContent(MEGABYTE);
        }
        JobSubmitted job = builder.build();
        try {
            plans.admitSubmission(
                    job,
                    () -> {
                        // Lets the other submissions reach their checks.
                        Thread.sleep(5);
                        unfinishedJobs.add(job);
                        return RecordOutcome.RECORD_OUTCOME_ACCEPTED;
                    });
            return true;
        } catch (RequestRefusedException e) {
            assertThat(e.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
            return false;
        }
    }
}
