package io.spotline.coordinator.metadata;

import io.spotline.plan.ExcludedItems;
import io.spotline.plan.Resumptions;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobDefinition;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.security.Credentials;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The retained records of one job, in log order. The first is its submission. Those of the stages
 * of branches are omitted.
 */
public record JobMetadata(List<StateRecord> records) {
    public MetadataRecord getSubmission() {
        return records.getFirst().getRecord();
    }

    public long getSubmissionSequence() {
        return records.getFirst().getSequence();
    }

    public long getJobId() {
        return getSubmission().getJobId();
    }

    public String getOwner() {
        String owner = getSubmission().getJobSubmitted().getOwner();
        return owner.isEmpty() ? Credentials.API_TOKEN_NAME : owner;
    }

    public JobDefinition getDefinition() {
        return getSubmission().getJobSubmitted().getDefinition();
    }

    /**
     * Returns the submission of an unfinished job, without the reuse that its checks have excluded.
     */
    public JobSubmitted getCheckedSubmission() {
        JobSubmitted submission = getSubmission().getJobSubmitted();
        Map<Integer, String> differences = new TreeMap<>();
        records.stream()
                .map(StateRecord::getRecord)
                .filter(MetadataRecord::hasDependencyChanges)
                .map(MetadataRecord::getDependencyChanges)
                .filter(changes -> Resumptions.findRound(changes) >= 0)
                .forEach(changes -> differences.putAll(changes.getDifferencesByStageIndexMap()));
        return differences.isEmpty()
                ? submission
                : submission.toBuilder()
                        .setResumption(Resumptions.applyChanges(submission, differences))
                        .build();
    }

    /** Returns the latest record of {@code kind}. */
    public Optional<MetadataRecord> findRecord(RecordCase kind) {
        return records.reversed().stream()
                .map(StateRecord::getRecord)
                .filter(record -> record.getRecordCase() == kind)
                .findFirst();
    }

    /** Returns the sequence number of the commit decision or the end, whichever is later, or 0. */
    public long getDecisionSequence() {
        return records.stream()
                .filter(
                        retained ->
                                retained.getRecord().hasCommitDecided()
                                        || retained.getRecord().hasJobEnded())
                .mapToLong(StateRecord::getSequence)
                .max()
                .orElse(0);
    }

    public boolean isEnded() {
        return findRecord(RecordCase.JOB_ENDED).isPresent();
    }

    /**
     * Returns the failures of the branches that records up to {@code maxSequence} exclude, in the
     * order of the items. The cleanup of an ended job removes those records.
     */
    public List<Failure> listFailedBranches(long maxSequence) {
        SortedMap<Integer, Failure> failuresByIndex = new TreeMap<>();
        records.stream()
                .filter(retained -> retained.getSequence() <= maxSequence)
                .map(StateRecord::getRecord)
                .filter(MetadataRecord::hasBranchFailed)
                .map(MetadataRecord::getBranchFailed)
                .forEach(
                        failed ->
                                failuresByIndex.put(failed.getBranchIndex(), failed.getFailure()));
        return ExcludedItems.listFailures(
                getSubmission().getJobSubmitted().getGraph(), failuresByIndex);
    }

    /** Returns {@code report} as the list of jobs has it. */
    public static JobReport summarizeReport(JobReport report) {
        return report.toBuilder()
                .clearStages()
                .clearDecisions()
                .clearFailedBranches()
                .clearTimeline()
                .clearBreakdown()
                .build();
    }

    /** Gives {@code report} the times of the job's accounting, if that has a later wall time. */
    public void copyLaterAccounting(JobReport.Builder report) {
        findRecord(RecordCase.ACCOUNTING)
                .map(MetadataRecord::getAccounting)
                .filter(accounting -> accounting.getWallSeconds() > report.getWallSeconds())
                .ifPresent(accounting -> copyAccountedTimes(accounting, report));
    }

    /** Gives {@code report} the compute and billed times of {@code accounting}. */
    public static void copyAccountedTimes(JobReport accounting, JobReport.Builder report) {
        report.clearDollarBill()
                .setFleetSlotSeconds(accounting.getFleetSlotSeconds())
                .setVerificationSeconds(accounting.getVerificationSeconds())
                .setComputeSeconds(accounting.getComputeSeconds())
                // Only the recomputed time includes the unconfirmed time of lost workers.
                .setRecomputedSeconds(
                        Math.min(accounting.getRecomputedSeconds(), accounting.getComputeSeconds()))
                .setBilledWorkerSeconds(accounting.getBilledWorkerSeconds())
                .setBilledSlotSeconds(accounting.getBilledSlotSeconds())
                .setPriceWeightedWorkerSeconds(accounting.getPriceWeightedWorkerSeconds());
        if (accounting.hasDollarBill()) {
            report.setDollarBill(accounting.getDollarBill());
        }
    }
}
