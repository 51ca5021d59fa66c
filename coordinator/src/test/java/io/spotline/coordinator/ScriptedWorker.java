package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.JobStart;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.message.SideOutput;
import io.spotline.protocol.message.Stage;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.TaskSucceeded;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.message.WorkerReport;
import io.spotline.protocol.transport.ControlClient;
import io.spotline.protocol.transport.ControlConnection;
import io.spotline.protocol.transport.ControlListener;
import io.spotline.protocol.transport.ControlTimeouts;
import io.spotline.protocol.transport.Transport;
import io.spotline.storage.manifest.OutputCommit;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.VersionDigests;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** One control connection of a worker whose sink tasks finish when the test says so. */
final class ScriptedWorker implements ControlListener<LeaderMessage, WorkerMessage>, AutoCloseable {
    final List<LeaderMessage> messages = new CopyOnWriteArrayList<>();
    final BlockingQueue<TaskSpec> tasks = new LinkedBlockingQueue<>();
    volatile boolean isClosed;

    private final Map<Long, JobStart> jobsById = new ConcurrentHashMap<>();
    private final BlockingQueue<PlanningOrder> planningOrders = new LinkedBlockingQueue<>();
    private final Registration registration;
    private final Transport transport;
    private final ControlConnection<WorkerMessage> connection;

    ScriptedWorker(TestGroup group, int memberIndex, Registration.Builder registration)
            throws IOException {
        this.registration = registration.build();
        transport = new Transport(group.credentials, "scripted-worker", 1);
        connection =
                ControlClient.connect(
                        transport,
                        InetSocketAddress.createUnresolved(
                                "127.0.0.1", group.addresses.get(memberIndex).getWorkerPort()),
                        new ControlTimeouts(Duration.ofMillis(200), Duration.ofSeconds(60)),
                        this);
    }

    static Registration.Builder createRegistration(long workerId) {
        return Registration.newBuilder()
                .setPeer(Peer.newBuilder().setWorkerId(workerId).setHost("127.0.0.1").setPort(1))
                .setSlotCount(2)
                .setRelease(Releases.CURRENT)
                .setDiskBudgetBytes(1 << 30);
    }

    /** Returns after the leader's first message. */
    static ScriptedWorker connectToLeader(TestGroup group, Registration.Builder registration)
            throws Exception {
        // This request waits for the scheduler's start.
        group.listJobIds();
        ScriptedWorker worker = new ScriptedWorker(group, group.findLeaderIndex(), registration);
        waitUntil("the leader replies", () -> !worker.messages.isEmpty());
        return worker;
    }

    long getLeaderEpoch() {
        return messages.getFirst().getLeaderEpoch();
    }

    /** Waits for a task, and returns the registration with which this worker would reconnect. */
    Registration.Builder awaitNextRegistration() throws Exception {
        waitUntil(
                "a task is leased",
                () -> messages.stream().anyMatch(LeaderMessage::hasResolvedPosition));
        Registration.Builder next =
                registration.toBuilder()
                        .setLeaderEpoch(getLeaderEpoch())
                        .addAllJobIds(jobsById.keySet());
        messages.stream()
                .filter(LeaderMessage::hasResolvedPosition)
                .forEach(message -> next.setResolvedPosition(message.getResolvedPosition()));
        return next;
    }

    /** Waits for the next order, and replies to it. */
    void replyToPlanningOrder(PlanningReply.Builder reply) throws Exception {
        waitUntil("a planning is ordered", () -> !planningOrders.isEmpty());
        reply.setPlanningId(planningOrders.remove().getPlanningId());
        connection.sendMessage(WorkerMessage.newBuilder().setPlanningReply(reply).build());
    }

    /** Writes and reports the next {@code taskCount} tasks. Part i holds the line i. */
    void completeTasks(int taskCount) throws Exception {
        completeTasks(taskCount, _ -> {});
    }

    /** Applies {@code resultEditor} to each result before it is reported. */
    void completeTasks(int taskCount, Consumer<PartitionInfo.Builder> resultEditor)
            throws Exception {
        for (int count = 0; count < taskCount; count++) {
            waitUntil("a task is leased", () -> !tasks.isEmpty());
            TaskSpec task = tasks.remove();
            JobStart job = jobsById.get(task.getKey().getJobId());
            Stage stage = job.getGraph().getStages(task.getKey().getStageIndex());
            byte[] content = (task.getKey().getPartitionIndex() + "\n").getBytes(UTF_8);
            long digest = OutputCommit.Part.describeContent(0, content).digest();
            long versionDigest = VersionDigests.NONE;
            if (!stage.getOutputName().isEmpty()) {
                Path file =
                        StorageUris.getPath(
                                OutputLayout.getAttemptUri(
                                        job.getDefinition().getOutputUri(),
                                        task.getKey().getJobId(),
                                        stage.getOutputName(),
                                        stage.getFileSuffix(),
                                        task.getKey().getPartitionIndex(),
                                        task.getAttemptId()));
                Files.createDirectories(file.getParent());
                LocalFiles.sealFile(Files.write(file, content));
                versionDigest =
                        VersionDigests.computeDigest(
                                LocalFiles.findFile(file).orElseThrow(),
                                HexFormat.of().toHexDigits(digest));
            }
            PartitionInfo.Builder part =
                    PartitionInfo.newBuilder()
                            .setKey(task.getKey())
                            .setStoredBytes(content.length)
                            .setSideOutput(SideOutput.getDefaultInstance())
                            .setDigest(digest)
                            .setVersionDigest(versionDigest)
                            .setObjectId(task.getAttemptId());
            resultEditor.accept(part);
            WorkerEvent.Builder event =
                    WorkerEvent.newBuilder()
                            .setTaskSucceeded(
                                    TaskSucceeded.newBuilder()
                                            .setAttemptId(task.getAttemptId())
                                            .setPartition(part));
            connection.sendMessage(
                    WorkerMessage.newBuilder()
                            .setReport(WorkerReport.newBuilder().addEvents(event))
                            .build());
        }
    }

    @Override
    public void onConnected(ControlConnection<WorkerMessage> opened) {
        opened.sendMessage(WorkerMessage.newBuilder().setRegistration(registration).build());
    }

    @Override
    public void onMessage(ControlConnection<WorkerMessage> source, LeaderMessage message) {
        message.getStartedJobsList()
                .forEach(job -> jobsById.put(job.getDefinition().getJobId(), job));
        tasks.addAll(message.getTasksList());
        if (message.hasPlanningOrder()) {
            planningOrders.add(message.getPlanningOrder());
        }
        // Like a real worker, it ignores heartbeats.
        if (message.getSerializedSize() > 0) {
            messages.add(message);
        }
    }

    @Override
    public void onClosed(ControlConnection<WorkerMessage> closed, Throwable cause) {
        isClosed = true;
    }

    @Override
    public void close() {
        transport.close();
    }
}
