package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.SubmitRequest;
import org.junit.jupiter.api.Test;

class IdempotencyTest extends SingleMemberFixture {
    /** Their arguments exceed the limit of the list of jobs. */
    private static final int LARGE_JOB_COUNT = 34;

    @Test
    void keepsAKeyAfterItsJobHasLeftTheList() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output").setIdempotencyKey("night");
        String jobId = group.submitJob(request);
        group.cancelJob(jobId);
        for (int index = 0; index < LARGE_JOB_COUNT; index++) {
            SubmitRequest.Builder later = group.createRequest("later-" + index);
            group.cancelJob(group.submitJob(later.putArguments("samples", "s".repeat(1 << 20))));
        }
        waitUntil("the job leaves the list", () -> !group.listJobIds().contains(jobId));
        assertThat(group.submitJob(request)).isEqualTo(jobId);

        group.wipeMember(0);
        Coordinator.recoverGroup(group.getStoreUri());
        group.startAllMembers();

        assertThat(group.submitJob(request)).isEqualTo(jobId);
        assertThat(group.getJob(jobId).getState()).isEqualTo("cancelled");
        assertError(group.postJob(request.putArguments("day", "2")), "idempotency_conflict", jobId);
    }
}
