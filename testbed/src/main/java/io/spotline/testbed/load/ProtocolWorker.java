package io.spotline.testbed.load;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.CompletedStages;
import io.spotline.protocol.message.FailureKind;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.LogChunk;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.PartitionKey;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.RunningTask;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.TaskFailed;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.Transfer;
import io.spotline.protocol.message.TransferFinished;
import io.spotline.protocol.message.TransferKind;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.Addresses;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Inventories;
import io.spotline.protocol.transport.StandbyConnections;
import io.spotline.protocol.transport.Transport;
import io.spotline.testbed.trace.Trace;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A worker with one slot. Its tasks are timers, and its transfers succeed at once. */
final class ProtocolWorker implements ControlListener<LeaderMessage, WorkerMessage> {
    private static final ControlTimeouts TIMEOUTS =
            new ControlTimeouts(Duration.ofMillis(200), Duration.ofSeconds(3));
    private static final long PARTITION_BYTES = 1 << 20;
    private static final double TASK_TIME_SPREAD = 0.3;

    private final long workerId;
    private final List<String> endpoints;
    private final Transport transport;
    private final Duration taskTime;
    private final LogChunk taskLog;
    private final LoadRecorder recorder;
    private final StandbyConnections connections;
    private final Map<PartitionKey, PartitionInfo> partitions = new HashMap<>();
    private final Map<Long, JobStart> jobsById = new HashMap<>();
    private final Deque<TaskSpec> tasks = new ArrayDeque<>();
    private final WorkerReport.Builder report = WorkerReport.newBuilder();
    private @Nullable ControlConnection<WorkerMessage> connection;
    private boolean isRegistered;
    private long leaderEpoch;
    private long completionNanos;
    private int completionStageIndex = -1;
    private boolean isLeaseAwaited;

    ProtocolWorker(
            long workerId,
            List<String> endpoints,
            Transport transport,
            Duration taskTime,
            LogChunk taskLog,
            LoadRecorder recorder) {
        this.taskLog = taskLog;
        this.workerId = workerId;
        this.endpoints = endpoints;
        this.transport = transport;
        this.taskTime = taskTime;
        this.recorder = recorder;
        connections =
                new StandbyConnections(
                        transport,
                        TIMEOUTS,
                        Standby.newBuilder().setWorkerId(workerId).build(),
                        _ -> this);
    }

    void connectCoordinators() {
        endpoints.stream().map(Addresses::parseAddress).forEach(connections::addAddress);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // No action is cancelled or has a result.
    private void scheduleAction(long delayNanos, Runnable action) {
        try {
            transport.getEventLoops().schedule(action, delayNanos, TimeUnit.NANOSECONDS);
        } catch (RejectedExecutionException _) {
            // The generator was closed.
        }
    }

    private void sendRegistration(
            ControlConnection<WorkerMessage> newConnection, List<CompletedStages> completedStages) {
        abandonConnection();
        report.clear();
        connection = newConnection;
        connections.setActiveConnection(newConnection);
        Registration.Builder registration =
                Registration.newBuilder()
                        .setPeer(Peer.newBuilder().setWorkerId(workerId).setHost("worker.invalid"))
                        .setPool(String.valueOf(workerId % Trace.POOL_COUNT))
                        .setSlotCount(1)
                        .setRelease(Releases.CURRENT)
                        .setDiskBudgetBytes(1L << 40)
                        .setLeaderEpoch(leaderEpoch)
                        .addAllJobIds(jobsById.keySet());
        Inventories.addPartitions(registration, partitions.values(), completedStages);
        for (TaskSpec task : tasks) {
            registration.addTasks(
                    RunningTask.newBuilder()
                            .setAttemptId(task.getAttemptId())
                            .setKey(task.getKey())
                            .setInputsFetched(true));
        }
        newConnection.sendMessage(WorkerMessage.newBuilder().setRegistration(registration).build());
    }

    @Override
    public synchronized void onClosed(
            ControlConnection<WorkerMessage> closedConnection, @Nullable Throwable cause) {
        if (closedConnection.equals(connection)) {
            abandonConnection();
        }
    }

    private void abandonConnection() {
        if (connection != null) {
            connection.close();
            connection = null;
            connections.setActiveConnection(null);
        }
        if (isRegistered) {
            isRegistered = false;
            recorder.addRegisteredWorkers(-1);
        }
    }

    @Override
    public synchronized void onMessage(
            ControlConnection<WorkerMessage> sourceConnection, LeaderMessage message) {
        long epoch = message.getInvitationEpoch();
        if (epoch > leaderEpoch || (epoch == leaderEpoch && epoch > 0 && connection == null)) {
            leaderEpoch = epoch;
            sendRegistration(sourceConnection, message.getCompletedStagesList());
        }
        if (!sourceConnection.equals(connection)) {
            return;
        }
        if (message.getLeaderEpoch() > 0 && !isRegistered) {
            isRegistered = true;
            completionStageIndex = -1;
            recorder.addRegisteredWorkers(1);
        }
        message.getEndedJobIdsList().forEach(jobsById::remove);
        message.getStartedJobsList()
                .forEach(job -> jobsById.put(job.getDefinition().getJobId(), job));
        message.getCancelledAttemptIdsList().forEach(this::cancelAttempt);
        message.getDeletedPartitionsList().forEach(partitions::remove);
        message.getTasksList().forEach(this::acceptTask);
        message.getTransfersList().forEach(this::finishTransfer);
        sendReport();
    }

    private void cancelAttempt(long attemptId) {
        TaskSpec runningTask = tasks.peek();
        if (tasks.removeIf(task -> task.getAttemptId() == attemptId)) {
            report.addEvents(
                    WorkerEvent.newBuilder()
                            .setTaskFailed(
                                    TaskFailed.newBuilder()
                                            .setAttemptId(attemptId)
                                            .setKind(FailureKind.FAILURE_KIND_CANCELLED)));
            if (runningTask != null && runningTask.getAttemptId() == attemptId) {
                completionStageIndex = -1;
                startNextTask();
            }
        }
    }

    private void acceptTask(TaskSpec task) {
        recorder.recordLease(task.getKey(), leaderEpoch);
        JobStart job = jobsById.get(task.getKey().getJobId());
        if (job == null || task.getKey().getStageIndex() == job.getGraph().getStagesCount() - 1) {
            return;
        }
        if (isLeaseAwaited && task.getKey().getStageIndex() == completionStageIndex) {
            recorder.recordLeaseDelay(System.nanoTime() - completionNanos);
        }
        isLeaseAwaited = false;
        tasks.add(task);
        report.addEvents(WorkerEvent.newBuilder().setInputsFetchedAttemptId(task.getAttemptId()));
        if (tasks.size() == 1) {
            startNextTask();
        }
    }

    private void startNextTask() {
        TaskSpec task = tasks.peek();
        if (task == null) {
            return;
        }
        if (task.getKey().getStageIndex() == completionStageIndex) {
            recorder.recordIdleTime(System.nanoTime() - completionNanos);
        }
        report.addEvents(WorkerEvent.newBuilder().setStartedAttemptId(task.getAttemptId()));
        double factor =
                ThreadLocalRandom.current().nextDouble(1 - TASK_TIME_SPREAD, 1 + TASK_TIME_SPREAD);
        scheduleAction((long) (factor * taskTime.toNanos()), () -> finishTask(task));
    }

    private synchronized void finishTask(TaskSpec task) {
        if (!tasks.remove(task)) {
            return;
        }
        if (connection != null && taskLog.getLinesCount() > 0) {
            WorkerMessage.Builder message = WorkerMessage.newBuilder();
            message.getLogBatchBuilder()
                    .addChunks(
                            taskLog.toBuilder()
                                    .setJobId(task.getKey().getJobId())
                                    .setStageIndex(task.getKey().getStageIndex())
                                    .setAttemptId(task.getAttemptId()));
            connection.sendMessage(message.build());
        }
        recorder.recordCompletion(task.getKey());
        completionNanos = System.nanoTime();
        completionStageIndex = task.getKey().getStageIndex();
        isLeaseAwaited = true;
        report.addEvents(
                WorkerEvent.newBuilder()
                        .setTaskSucceeded(
                                TaskSucceeded.newBuilder()
                                        .setAttemptId(task.getAttemptId())
                                        .setPartition(storePartition(task.getKey(), 0))));
        startNextTask();
        sendReport();
    }

    private void finishTransfer(Transfer transfer) {
        recorder.recordTransfer();
        boolean isUpload = transfer.getKind() == TransferKind.TRANSFER_KIND_UPLOAD;
        PartitionInfo partition =
                storePartition(transfer.getKey(), isUpload ? transfer.getTransferId() : 0);
        report.addEvents(
                WorkerEvent.newBuilder()
                        .setTransferFinished(
                                TransferFinished.newBuilder()
                                        .setTransferId(transfer.getTransferId())
                                        .setKind(transfer.getKind())
                                        .setPartition(partition)));
    }

    private PartitionInfo storePartition(PartitionKey key, long objectId) {
        PartitionInfo partition =
                PartitionInfo.newBuilder()
                        .setKey(key)
                        .setDigest(key.getPartitionIndex() + 1L)
                        .setRawBytes(PARTITION_BYTES)
                        .setStoredBytes(PARTITION_BYTES)
                        .setComputeMicros(TimeUnit.MICROSECONDS.convert(taskTime))
                        .setObjectId(objectId)
                        .build();
        partitions.put(key, partition);
        return partition;
    }

    private void sendReport() {
        if (connection != null && report.getEventsCount() > 0) {
            connection.sendMessage(WorkerMessage.newBuilder().setReport(report).build());
        }
        report.clear();
    }
}
