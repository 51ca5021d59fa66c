package io.spotline.coordinator;

import static io.spotline.coordinator.TestGroup.parseReply;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.JobList;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.SubmitRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class IdempotencyTest extends SingleMemberFixture {
    /** Their arguments exceed the limit of the list of jobs. */
    private static final int LARGE_JOB_COUNT = 34;

    private HttpResponse<String> postJob(SubmitRequest.Builder request, String submissionId)
            throws Exception {
        return group.callLeader("POST", "/v1/jobs?submission_id=" + submissionId, request.build());
    }

    private List<String> withdrawSubmission(String submissionId) throws Exception {
        String path = "/v1/submissions/" + submissionId + "/withdraw";
        return parseReply(group.callLeader("POST", path), JobList.newBuilder())
                .getJobsList()
                .stream()
                .map(JobReport::getJobId)
                .toList();
    }

    @Test
    void commitsNoSubmissionThatIsWithdrawnWhileItsInputsAreListed() throws Exception {
        Path input = Files.writeString(directory.resolve("input.txt"), "line");
        SubmitRequest.Builder request =
                group.createRequestWithInputs("output", List.of(input)).setIdempotencyKey("night");
        group.store.lookupListener =
                uri -> {
                    if (uri.endsWith("/input.txt")) {
                        assertThat(withdrawSubmission("first")).isEmpty();
                    }
                };

        assertError(postJob(request, "first"), "submission_withdrawn", "first");
        assertThat(group.listJobIds()).isEmpty();
        assertThat(postJob(request, "second").statusCode()).isEqualTo(200);
    }

    @Test
    void namesOnlyTheJobThatAWithdrawnSubmissionHasCreatedAfterARestart() throws Exception {
        SubmitRequest.Builder request = group.createRequest("output").setIdempotencyKey("night");
        String jobId = parseReply(postJob(request, "first"), JobReport.newBuilder()).getJobId();
        assertThat(postJob(request, "second").body()).contains(jobId);
        group.stopMember(0);
        group.startAllMembers();

        assertThat(withdrawSubmission("first")).containsExactly(jobId);
        assertThat(withdrawSubmission("second")).isEmpty();
        assertThat(postJob(request, "first").body()).contains(jobId);
        group.cancelJob(jobId);
        assertThat(withdrawSubmission("first")).containsExactly(jobId);
    }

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
