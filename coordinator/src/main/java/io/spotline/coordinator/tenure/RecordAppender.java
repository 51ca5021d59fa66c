package io.spotline.coordinator.tenure;

import io.spotline.coordinator.replication.RaftMember;
import io.spotline.protocol.Identifiers;
import io.spotline.protocol.message.Failure;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.RecordOutcome;
import io.spotline.protocol.message.StageCompleted;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.StateCommand;
import io.spotline.protocol.message.StateRecord;
import io.spotline.protocol.message.TenureStart;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits proposals through Raft in the order of the calls. One batch is in flight while the next
 * collects, and the first failure is final, so no batch commits without all earlier ones.
 */
public final class RecordAppender {
    private static final Logger LOG = LoggerFactory.getLogger(RecordAppender.class);
    private static final long LOG_FLUSH_INTERVAL_MILLIS = 500;
    private static final int MAX_LOG_MESSAGE_LENGTH = 2000;

    private static final class Batch {
        final StateCommand.Builder command = StateCommand.newBuilder();
        final CompletableFuture<List<RecordOutcome>> outcomes = new CompletableFuture<>();
        boolean isUrgent;
    }

    private final RaftMember member;
    private final long term;
    private final LeaderClock clock;
    private Batch nextBatch = new Batch();
    private boolean isClosed;

    public RecordAppender(RaftMember member, long term, LeaderClock clock) {
        this.member = member;
        this.term = term;
        this.clock = clock;
    }

    public synchronized void proposeRecords(List<MetadataRecord> records) {
        for (MetadataRecord record : records) {
            nextBatch.command.addRecordsBuilder().setRecord(record);
            logProgress(record);
        }
        requestCommit();
    }

    /** The line is committed with {@code record}, and outlives it when the job ends. */
    private void logProgress(MetadataRecord record) {
        long jobId = record.getJobId();
        if (record.hasCommitDecided()) {
            proposeLogMessage(jobId, "commit decided; publishing the output");
        } else if (record.hasBranchFailed()) {
            Failure failure = record.getBranchFailed().getFailure();
            proposeLogMessage(
                    jobId,
                    "excluded the branch " + failure.getBranchName() + ": " + failure.getMessage());
        } else if (record.hasStageCompleted()) {
            StageCompleted completion = record.getStageCompleted();
            int stageIndex = completion.getStageIndex();
            StageGraph graph =
                    member.getState()
                            .findActiveSubmission(jobId)
                            .orElse(JobSubmitted.getDefaultInstance())
                            .getGraph();
            // The stages of branches would displace all other lines.
            if (stageIndex >= graph.getStagesCount()) {
                return;
            }
            int taskCount =
                    completion.getTaskIndexesCount() == 0
                            ? completion.getDigestsCount()
                            : completion.getTaskIndexesList().getLast() + 1;
            String stageName = graph.getStages(stageIndex).getName();
            proposeLogMessage(
                    jobId,
                    "completed stage %d (%s) with %d tasks"
                            .formatted(stageIndex, stageName, taskCount));
        }
    }

    public RecordOutcome commitRecord(MetadataRecord.Builder record)
            throws IOException, InterruptedException {
        return commitProposal(StateRecord.newBuilder().setRecord(record).build());
    }

    public RecordOutcome commitProposal(StateRecord proposal)
            throws IOException, InterruptedException {
        Batch batch;
        int index;
        synchronized (this) {
            index = nextBatch.command.getRecordsCount();
            nextBatch.command.addRecords(proposal);
            batch = requestCommit();
        }
        return Futures.awaitResult(batch.outcomes).get(index);
    }

    void commitTenureStart(TenureStart start) throws IOException, InterruptedException {
        Batch batch;
        synchronized (this) {
            nextBatch.command.setTenureStart(start);
            batch = requestCommit();
        }
        Futures.awaitResult(batch.outcomes);
    }

    /** Returns once a quorum has confirmed that the local state is current. */
    public void confirmLeadership() throws IOException, InterruptedException {
        Futures.awaitResult(requestCommit().outcomes);
    }

    /** Adds a line to a job's log. It starts no commit that a stage boundary would queue behind. */
    public synchronized void proposeLogMessage(long jobId, String message) {
        LOG.info("job {}: {}", Identifiers.formatId(jobId), message);
        if (jobId != 0) {
            nextBatch
                    .command
                    .addRecordsBuilder()
                    .setRecord(clock.createRecord(jobId))
                    .setLogMessage(
                            message.substring(
                                    0, Math.min(message.length(), MAX_LOG_MESSAGE_LENGTH)));
        }
    }

    /** The hint is committed with the next batch. */
    synchronized void setDecisionNumberHint(long number) {
        nextBatch.command.setDecisionNumberHint(number);
    }

    private synchronized Batch requestCommit() {
        nextBatch.isUrgent = true;
        notifyAll();
        return nextBatch;
    }

    /**
     * Commits batches and passes the accepted records to {@code commitListener}, until this
     * appender is closed or Raft fails a batch. Do not interrupt the thread: Ratis appends to its
     * log on it.
     */
    public void runAppender(Consumer<List<StateRecord>> commitListener)
            throws IOException, InterruptedException {
        while (true) {
            Batch batch = takeBatch();
            try {
                batch.command.setExpectedPosition(member.getState().getPosition());
                StateCommand command = batch.command.build();
                List<RecordOutcome> outcomes =
                        member.commitCommand(term, command).getOutcomesList();
                commitListener.accept(selectAcceptedRecords(command, outcomes));
                batch.outcomes.complete(outcomes);
            } finally {
                if (!batch.outcomes.isDone()) {
                    batch.outcomes.completeExceptionally(Futures.createTenureEndedException());
                }
            }
        }
    }

    private static List<StateRecord> selectAcceptedRecords(
            StateCommand command, List<RecordOutcome> outcomes) {
        long sequence = command.getExpectedPosition().getSequence();
        List<StateRecord> accepted = new ArrayList<>();
        for (int index = 0; index < outcomes.size(); index++) {
            if (outcomes.get(index) == RecordOutcome.RECORD_OUTCOME_ACCEPTED) {
                accepted.add(command.getRecords(index).toBuilder().setSequence(++sequence).build());
            }
        }
        return accepted;
    }

    private synchronized Batch takeBatch() throws IOException, InterruptedException {
        while (!isClosed && !nextBatch.isUrgent) {
            wait(LOG_FLUSH_INTERVAL_MILLIS);
            nextBatch.isUrgent |= nextBatch.command.getRecordsCount() > 0;
        }
        if (isClosed) {
            throw Futures.createTenureEndedException();
        }
        Batch batch = nextBatch;
        nextBatch = new Batch();
        return batch;
    }

    /** Fails the pending and all later proposals. */
    public synchronized void close() {
        isClosed = true;
        nextBatch.outcomes.completeExceptionally(Futures.createTenureEndedException());
        notifyAll();
    }
}
