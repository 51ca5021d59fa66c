package io.spotline.coordinator.publication;

import io.spotline.coordinator.submission.ReusedParts;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.plan.BranchPlans;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.RetainedResults;
import io.spotline.protocol.message.CacheEntry;
import io.spotline.protocol.message.CachedStage;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.Stage;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.manifest.OutputManifest.Entry;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the output files of hits to their job's attempts while its spot checks and its cohort run.
 * The commit copies whatever is still absent, so a failure only costs time.
 */
final class HitCopier {
    private static final Logger LOG = LoggerFactory.getLogger(HitCopier.class);

    private static final class Run {
        final long jobId;
        final CompletableFuture<Boolean> end = new CompletableFuture<>();
        volatile boolean isStopped;

        Run(long jobId) {
            this.jobId = jobId;
        }
    }

    private final PublishingTenure leader;
    private final Set<Run> runs = ConcurrentHashMap.newKeySet();

    HitCopier(PublishingTenure leader) {
        this.leader = leader;
    }

    void startCopies(JobSubmitted submission, List<Integer> branchIndexes) {
        Run run = new Run(submission.getDefinition().getJobId());
        runs.add(run);
        leader.startTask(
                () -> {
                    try {
                        copyFiles(submission, branchIndexes, run);
                    } catch (IOException | RuntimeException e) {
                        LOG.info(
                                "job {} copies the files of its hits at its commit: {}",
                                Identifiers.formatId(run.jobId),
                                e.toString());
                    } finally {
                        runs.remove(run);
                        run.end.complete(true);
                    }
                });
    }

    /** Lets the job's running copies finish, and starts no more of them. */
    void stopCopies(long jobId) throws IOException, InterruptedException {
        runs.stream().filter(run -> run.jobId == jobId).forEach(run -> run.isStopped = true);
        for (Run run : runs) {
            if (run.jobId == jobId) {
                Futures.awaitResult(run.end);
            }
        }
    }

    private void copyFiles(JobSubmitted submission, List<Integer> branchIndexes, Run run)
            throws IOException, InterruptedException {
        JobDefinition job = submission.getDefinition();
        Map<Entry, String> sourceUrisByPart = findSourceUris(submission, branchIndexes);
        // The copies of a restored job would get the names of files that it has published.
        if (sourceUrisByPart.isEmpty()
                || leader.getOutputFinder().mayHaveEarlierOutput(run.jobId)) {
            return;
        }
        leader.getPublisher().awaitMarker(run.jobId);
        JobPublisher.verifyMarker(submission);
        leader.getPublisher()
                .getAttemptFiles(job)
                .copyPartsEarly(
                        sourceUrisByPart,
                        OutputLayout.getAttemptsUri(job.getOutputUri(), run.jobId),
                        () -> run.isStopped || !canWriteAttempts(submission));
    }

    /** A directory can be unmounted during the copies. */
    private boolean canWriteAttempts(JobSubmitted job) {
        try {
            JobPublisher.verifyMarker(job);
            return leader.getState().isJobUnfinished(job.getDefinition().getJobId());
        } catch (IOException _) {
            return false;
        }
    }

    private static Map<Entry, String> findSourceUris(
            JobSubmitted job, List<Integer> branchIndexes) {
        BranchPlans plans = new BranchPlans(job.getGraph());
        Map<Entry, String> sourceUrisByPart = new LinkedHashMap<>();
        for (int branchIndex : branchIndexes) {
            CacheEntry entry = job.getCacheLookup().getBranches(branchIndex).getEntry();
            String filesUri = CacheEntries.formatFilesUri(job, entry);
            for (CachedStage stage : entry.getStagesList()) {
                int stageIndex = plans.getFirstStageIndex(branchIndex) + stage.getShapeStageIndex();
                Stage template = job.getGraph().getStages(plans.findTemplateIndex(stageIndex));
                if (RetainedResults.isSink(template)) {
                    ReusedParts.listParts(job.getDefinition(), template, stage.getCompletion())
                            .forEach(part -> sourceUrisByPart.put(part, filesUri));
                }
            }
        }
        return sourceUrisByPart;
    }
}
