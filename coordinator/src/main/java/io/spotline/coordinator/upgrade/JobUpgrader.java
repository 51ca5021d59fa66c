package io.spotline.coordinator.upgrade;

import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.RecordRelocator;
import io.spotline.coordinator.metadata.StoreLayout;
import io.spotline.coordinator.publication.MarkerCreator;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.JobUpgraded;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the {@code job_upgraded} record of a job that an earlier release has left unfinished. */
public final class JobUpgrader {
    private static final Logger LOG = LoggerFactory.getLogger(JobUpgrader.class);

    private final JarRepository jars;
    private final RecordRelocator relocator;

    public JobUpgrader(JarRepository jars, StoreLayout layout) {
        this.jars = jars;
        relocator = new RecordRelocator(layout);
    }

    /** Returns empty if the job has this release's records, or computes no further record. */
    public Optional<JobUpgraded> planUpgrade(JobMetadata job) throws InterruptedException {
        JobSubmitted submission = job.getSubmission().getJobSubmitted();
        if (getProtocolVersion(submission) >= Releases.PROTOCOL_VERSION
                || Stream.of(RecordCase.JOB_ENDED, RecordCase.COMMIT_DECIDED)
                        .anyMatch(kind -> job.findRecord(kind).isPresent())) {
            return Optional.empty();
        }
        return Optional.of(
                createUpgrade(new EarlierJob(submission, scanJar(job))).toBuilder()
                        .setHasWrittenParts(MarkerCreator.hasWrittenParts(job))
                        .build());
    }

    static JobUpgraded createUpgrade(EarlierJob job) {
        return JobUpgraded.newBuilder()
                .setProtocolVersion(Releases.PROTOCOL_VERSION)
                .addAllRestartReasons(
                        Stream.of(RestartReason.values())
                                .filter(reason -> reason.appliesTo(job))
                                .map(reason -> reason.description)
                                .toList())
                .build();
    }

    /** Returns the line for the job's log. */
    public static String describeUpgrade(JobUpgraded upgrade) {
        String release = "release " + Releases.CURRENT.getName();
        return upgrade.getRestartReasonsCount() == 0
                ? "continuing from the checkpoints with " + release
                : "starting again from the input, because the earlier records may differ from those of %s, in which %s"
                        .formatted(release, String.join("; ", upgrade.getRestartReasonsList()));
    }

    /** Returns the protocol version of the release whose records the job has; 0 up to 0.2.0. */
    static int getProtocolVersion(JobSubmitted submission) {
        return Math.max(
                submission.getGraph().getPlanVersion(), submission.getUpgradedProtocolVersion());
    }

    /** An unreadable jar must not delay the other jobs, and a restart is always correct. */
    private JarReferences scanJar(JobMetadata job) throws InterruptedException {
        String jarUri =
                relocator
                        .relocateRecord(job.getSubmission())
                        .getJobSubmitted()
                        .getDefinition()
                        .getJarUri();
        try {
            return jars.readJar(jarUri, JarReferences::scanJar);
        } catch (IOException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException(e.toString());
            }
            LOG.warn("cannot examine {}: {}", jarUri, e.toString());
            return JarReferences.createUnknown();
        }
    }
}
