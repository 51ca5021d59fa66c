package io.spotline.testbed.simulation;

import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The true state of a job. */
final class SimulatedJob {
    final long jobId;
    final List<SimulatedStage> stages = new ArrayList<>();
    final JobSubmitted submission;

    boolean isSubmitted;
    boolean isCommitDecided;
    @Nullable JobReport finalReport;

    /** Whether a task has failed permanently or has produced two different digests. */
    boolean hasFailureCause;

    SimulatedJob(long jobId, JobProfile profile, JobOptions options) {
        this.jobId = jobId;
        String idText = Identifiers.formatId(jobId);
        JobSubmitted.Builder builder = JobSubmitted.newBuilder().setIdempotencyKey(idText);
        builder.getDefinitionBuilder()
                .setJobId(jobId)
                .setName(profile.name())
                .setFingerprint(idText)
                .setOutputUri("s3://store/output/" + idText)
                .setCheckpointUri("s3://store/checkpoints/" + idText);
        builder.setOptions(options);
        for (StageProfile stage : profile.stages()) {
            builder.getGraphBuilder().setFingerprint(idText).addStages(stage.createStage());
            stages.add(new SimulatedStage(this, stages.size(), stage));
        }
        submission = builder.build();
    }

    boolean hasEnded() {
        return finalReport != null;
    }
}
