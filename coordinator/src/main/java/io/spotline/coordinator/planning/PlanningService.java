package io.spotline.coordinator.planning;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.spotline.coordinator.submission.ErrorCode;
import io.spotline.coordinator.submission.JarRepository;
import io.spotline.coordinator.submission.RequestRefusedException;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.protocol.message.ResultColumn;
import io.spotline.protocol.message.SubmitRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * The plannings of one tenure. A request waits briefly for its planning, and its repetitions join
 * the same one. Thread-safe.
 */
public final class PlanningService {
    private static final Duration REPLY_DELAY = Duration.ofSeconds(5);

    /** A planning that no request has asked for in this time is cancelled. */
    private static final Duration ABANDONMENT_TIMEOUT = Duration.ofSeconds(60);

    private static final int MAX_PLANNING_COUNT = 256;
    private static final int MAX_PENDING_BYTES = 256 << 20;

    private record PlanningKey(
            ByteString requestDigest, boolean explains, boolean identifiesBranches) {}

    private static final class Planning {
        final FutureTask<PlanningReply> task;
        final int orderBytes;
        long requestNanos;

        Planning(FutureTask<PlanningReply> task, int orderBytes) {
            this.task = task;
            this.orderBytes = orderBytes;
        }
    }

    private final Tenure leader;
    private final LeaderContext context;
    private final PlanningWorkers workers;
    private final Map<PlanningKey, Planning> planningsByKey = new HashMap<>();

    public PlanningService(Tenure leader, LeaderContext context, PlanningWorkers workers) {
        this.leader = leader;
        this.context = context;
        this.workers = workers;
    }

    /** Returns the submission without pinned inputs. Its jar is in the store. */
    public JobSubmitted planSubmission(PlanningRequest request, long jobId)
            throws IOException, InterruptedException {
        SubmitRequest message = request.getMessage();
        SubmissionPlanner.checkOptions(message);
        JarRepository jars = context.planner().getJars();
        PlanningOrder.Builder order = request.createOrder();
        if (!message.hasSql()) {
            order.setJarUri(
                    jars.locateJar(
                            leader.getState().getJarGeneration(),
                            message.getJarSha256(),
                            message.getClassName()));
        }
        PlanningReply reply = awaitReply(request, order.build());
        List<ResultColumn> columns = reply.getExplanation().getResultColumnsList();
        if (columns.isEmpty() == message.getOutputUri().isEmpty()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    columns.isEmpty()
                            ? "COPY requires output_uri (--output)"
                            : "output_uri (--output) requires COPY (SELECT ...) TO 'name'");
        }
        SubmitRequest.Builder planned =
                message.toBuilder()
                        .setRelease(Releases.CURRENT)
                        .setGraph(reply.getGraph())
                        .setClassName(reply.getClassName())
                        .setOutputUri(
                                columns.isEmpty()
                                        ? request.getOutputUri()
                                        : context.layout().getResultUri(jobId));
        if (message.getName().isEmpty()) {
            planned.setName(SubmissionPlanner.getDefaultName(reply.getClassName()));
        }
        if (message.hasSql()) {
            // The jar holds the parameters, which can be too large to replicate.
            planned.clearArguments()
                    .setJarSha256(
                            Hashing.sha256()
                                    .hashBytes(reply.getJar().asReadOnlyByteBuffer())
                                    .toString());
            jars.storeJar(
                    leader.getState().getJarGeneration(),
                    planned.getJarSha256(),
                    reply.getJar().newInput());
        }
        JobSubmitted.Builder submission =
                context.planner().createSubmission(planned.build(), jobId).toBuilder();
        if (!columns.isEmpty()) {
            submission
                    .getQueryResultBuilder()
                    .setFormat(request.getResultFormat())
                    .addAllColumns(columns);
        }
        return submission.setRequestDigest(request.getJobDigest(reply)).build();
    }

    public QueryExplanation explainQuery(PlanningRequest request)
            throws IOException, InterruptedException {
        if (!request.getMessage().hasSql()) {
            throw ErrorCode.INVALID_REQUEST.createException(
                    "only a request with sql can be explained");
        }
        return awaitReply(request, request.createOrder().setExplains(true).build())
                .getExplanation();
    }

    private PlanningReply awaitReply(PlanningRequest request, PlanningOrder order)
            throws IOException, InterruptedException {
        PlanningKey key =
                new PlanningKey(
                        request.getDigest(), order.getExplains(), order.getIdentifiesBranches());
        Planning planning = joinPlanning(key, order);
        PlanningReply reply;
        try {
            reply = planning.task.get(REPLY_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
            leader.getAppender().confirmLeadership();
            throw ErrorCode.PLANNING.createException(
                    workers.isEmpty()
                            ? "the cluster has no worker to plan the job"
                            : "the job is being planned");
        } catch (ExecutionException | CancellationException _) {
            // Only the end of the tenure interrupts a planning for which a request waits.
            throw Futures.createTenureEndedException();
        }
        synchronized (this) {
            planningsByKey.remove(key, planning);
        }
        if (!reply.hasError()) {
            return reply;
        }
        ErrorCode code =
                switch (reply.getError().getKind()) {
                    case KIND_REFUSED ->
                            order.hasSql() ? ErrorCode.INVALID_QUERY : ErrorCode.PLANNING_FAILED;
                    case KIND_ACCESS_DENIED -> ErrorCode.ACCESS_DENIED;
                    case KIND_STORE_UNREACHABLE -> ErrorCode.STORE_UNREACHABLE;
                    case KIND_PLANNER_LOST, KIND_TIMEOUT, UNRECOGNIZED -> ErrorCode.PLANNING_FAILED;
                };
        throw code.createException(reply.getError().getMessage());
    }

    private synchronized Planning joinPlanning(PlanningKey key, PlanningOrder order)
            throws RequestRefusedException {
        Planning planning = planningsByKey.get(key);
        if (planning == null) {
            if (planningsByKey.size() >= MAX_PLANNING_COUNT
                    || planningsByKey.values().stream().mapToLong(other -> other.orderBytes).sum()
                            >= MAX_PENDING_BYTES) {
                throw ErrorCode.PLANNING.createException(
                        "the leader's queue is full with %d other plannings"
                                .formatted(planningsByKey.size()));
            }
            planning =
                    new Planning(
                            new FutureTask<>(() -> workers.planOrder(order)),
                            order.getSerializedSize());
            planningsByKey.put(key, planning);
            leader.startVirtualTask(planning.task::run);
        }
        planning.requestNanos = System.nanoTime();
        return planning;
    }

    /** Cancels abandoned plannings, until the thread is interrupted. */
    public void runExpiry() throws InterruptedException {
        while (true) {
            Thread.sleep(REPLY_DELAY);
            synchronized (this) {
                for (var plannings = planningsByKey.values().iterator(); plannings.hasNext(); ) {
                    Planning planning = plannings.next();
                    if (System.nanoTime() - planning.requestNanos > ABANDONMENT_TIMEOUT.toNanos()) {
                        planning.task.cancel(true);
                        plannings.remove();
                    }
                }
            }
        }
    }
}
