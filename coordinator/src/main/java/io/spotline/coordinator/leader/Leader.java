package io.spotline.coordinator.leader;

import io.spotline.coordinator.cache.CacheCatalog;
import io.spotline.coordinator.cache.CacheWriter;
import io.spotline.coordinator.catalog.GarbageCollector;
import io.spotline.coordinator.catalog.JobFinisher;
import io.spotline.coordinator.catalog.RetentionService;
import io.spotline.coordinator.metadata.JobMetadata;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.publication.JobPublisher;
import io.spotline.coordinator.publication.OutputFinder;
import io.spotline.coordinator.publication.PublishingTenure;
import io.spotline.coordinator.replication.RaftMember;
import io.spotline.coordinator.tenure.DecisionWriter;
import io.spotline.coordinator.tenure.Futures;
import io.spotline.coordinator.tenure.LeaderClock;
import io.spotline.coordinator.tenure.LeaderContext;
import io.spotline.coordinator.tenure.RecordAppender;
import io.spotline.coordinator.tenure.SchedulerFailures;
import io.spotline.coordinator.tenure.StoreProbe;
import io.spotline.coordinator.tenure.TaskLogWriter;
import io.spotline.coordinator.upgrade.JobUpgrader;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.JobUpgraded;
import io.spotline.protocol.message.MetadataRecord.RecordCase;
import io.spotline.protocol.message.StateRecord;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.SchedulerConfig;
import io.spotline.scheduler.SchedulerEvent;
import io.spotline.scheduler.model.Outages;
import io.spotline.scheduler.model.Task;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and components of one tenure. */
final class Leader implements PublishingTenure {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final long TICK_MICROS = 50_000;
    private static final long FLUSH_POLL_MILLIS = 1000;
    private static final long ACCOUNTING_INTERVAL_MICROS = 1_000_000;
    private static final Duration SCHEDULER_RESTART_DELAY = Duration.ofSeconds(1);

    /** A scheduler that runs this long after its wait for the workers ends a series of failures. */
    private static final Duration STABLE_RUN_DURATION = Duration.ofSeconds(10);

    private final LeaderContext context;
    private final RaftMember member;
    private final WorkerEndpoint workerEndpoint;
    private final Consumer<Throwable> failureListener;
    private final LeaderClock clock;
    private final RecordAppender appender;
    private final DecisionWriter decisions;
    private final StoreProbe storeProbe;
    private final JobFinisher finisher;
    private final JobPublisher publisher;
    private final CacheCatalog caches;
    private final OutputFinder outputFinder;
    private final JobReporter reporter;
    private final TaskLogWriter taskLogs;
    private final Thread appenderThread;

    private final ExecutorService tasks =
            Executors.newThreadPerTaskExecutor(
                    Thread.ofPlatform().daemon().name("leader-task-", 0).factory());
    private final ExecutorService virtualTasks =
            Executors.newThreadPerTaskExecutor(
                    Thread.ofVirtual().name("leader-virtual-task-", 0).factory());
    private volatile @Nullable SchedulerLoop loop;
    private volatile boolean isClosed;
    private @Nullable Thread schedulerThread;

    /** {@code failureListener} learns of errors after which the tenure must be closed. */
    Leader(
            LeaderContext context,
            RaftMember member,
            long term,
            WorkerEndpoint workerEndpoint,
            Consumer<Throwable> failureListener) {
        this.context = context;
        this.member = member;
        this.workerEndpoint = workerEndpoint;
        this.failureListener = failureListener;
        clock = new LeaderClock(context.clusterClock());
        appender = new RecordAppender(member, term, clock);
        decisions = new DecisionWriter(context, member, appender);
        storeProbe = new StoreProbe(decisions);
        finisher = new JobFinisher(this, context);
        publisher =
                new JobPublisher(
                        this, context.store(), context.layout(), workerEndpoint.getFileWorkers());
        caches = new CacheCatalog(this, context.store(), context.layout());
        outputFinder = new OutputFinder(this, context.store());
        reporter = new JobReporter(this);
        taskLogs =
                new TaskLogWriter(
                        context.store(),
                        context.layout(),
                        TaskLogWriter.Limits.DEFAULT,
                        clock::getNowMicros,
                        appender::proposeLogMessage);
        appenderThread =
                createThread("raft-appender", () -> appender.runAppender(this::handleCommit));
    }

    void start() {
        appenderThread.start();
        startTask(this::runDecisionWriter);
        context.webhook()
                .ifPresent(config -> WebhookNotifier.startStallNotifications(this, config));
        startTask(decisions::runDeferredFlushes);
        startTask(() -> storeProbe.runRequests(this::startTask));
        startTask(taskLogs::runWriter);
        startTask(() -> context.handover().monitorAccess(member, storeProbe, this::needsWorkers));
        startTask(() -> storeProbe.runMonitor(this::handleStoreReachability));
    }

    private void runDecisionWriter() throws IOException, InterruptedException {
        long leaderEpoch = decisions.startTenure(clock);
        upgradeJobs();
        if (context.webhook().isPresent()) {
            WebhookNotifier.startEndNotifications(this, context.webhook().get());
        }
        streamUndecidedJobs().map(JobMetadata::getJobId).forEach(outputFinder::startCheck);
        SchedulerConfig config =
                new SchedulerConfig(
                        leaderEpoch,
                        ThreadLocalRandom.current().nextLong(),
                        context.minWorkerCount(),
                        // Workers leave a silent leader after their own timeout, normally the same.
                        TimeUnit.MICROSECONDS.convert(context.workerTimeout()) * 5 / 4,
                        TICK_MICROS,
                        ACCOUNTING_INTERVAL_MICROS,
                        context.autoscaling());
        Set<Long> excludedJobIds = context.schedulerFailures().getExcludedJobIds();
        SchedulerLoop newLoop =
                new SchedulerLoop(
                        context.schedulerFactory().apply(config),
                        config,
                        getState(),
                        clock,
                        appender,
                        decisions,
                        publisher,
                        outputFinder,
                        new CacheWriter(this, caches, context.store()),
                        context.layout(),
                        excludedJobIds);
        startLoop(newLoop);
        startTask(() -> awaitStableRun(newLoop, !excludedJobIds.isEmpty()));
        startTask(() -> GarbageCollector.runCollections(this, context, caches));
        startTask(() -> RetentionService.runExpiry(this));
        decisions.runWriter(() -> newLoop.postRecords(List.of()));
    }

    /** Precedes the scheduler, which must receive no record that an upgrade discards. */
    private void upgradeJobs() throws IOException, InterruptedException {
        JobUpgrader upgrader = new JobUpgrader(context.planner().getJars(), context.layout());
        for (JobMetadata job : getState().getJobs()) {
            Optional<JobUpgraded> upgrade = upgrader.planUpgrade(job);
            if (upgrade.isPresent()) {
                // First, so that no restart is committed without its reason.
                appender.proposeLogMessage(
                        job.getJobId(), JobUpgrader.describeUpgrade(upgrade.get()));
                appender.commitProposal(
                        StateRecord.newBuilder()
                                .setRecord(clock.createRecord(job.getJobId()))
                                .setJobUpgraded(upgrade.get())
                                .build());
                decisions.requestFlush();
            }
        }
    }

    private synchronized void startLoop(SchedulerLoop newLoop) {
        if (isClosed) {
            return;
        }
        LOG.info("member {} leads with epoch {}", member.getMemberId(), newLoop.getLeaderEpoch());
        member.setLeaderClock(clock::getNowMicros);
        loop = newLoop;
        if (!storeProbe.isReachable()) {
            handleStoreReachability(false);
        }
        for (JobMetadata job : getState().getJobs()) {
            if (!job.isEnded()) {
                appender.proposeLogMessage(
                        job.getJobId(),
                        "coordinator %s took over with leader epoch %d"
                                .formatted(member.getMemberId(), newLoop.getLeaderEpoch()));
            }
        }
        List<StateRecord> retainedRecords = getState().getRecordsAfter(0);
        List<StateRecord> undeliveredRecords = new ArrayList<>(retainedRecords);
        schedulerThread =
                createThread("scheduler", () -> runScheduler(newLoop, undeliveredRecords));
        schedulerThread.start();
        workerEndpoint.setTaskLogWriter(taskLogs);
        workerEndpoint.setLoop(newLoop);
        finisher.handleRecords(retainedRecords);
        notifyAll();
    }

    /** Returns true once the scheduler has started, or false if the store is unreachable first. */
    synchronized boolean awaitSchedulerStart() throws IOException, InterruptedException {
        while (!isClosed && loop == null && storeProbe.isReachable()) {
            wait();
        }
        if (isClosed) {
            throw Futures.createTenureEndedException();
        }
        return loop != null;
    }

    private void runScheduler(SchedulerLoop newLoop, List<StateRecord> retainedRecords)
            throws InterruptedException {
        try {
            newLoop.runLoop(retainedRecords);
        } catch (RuntimeException | AssertionError | StackOverflowError e) {
            LOG.error("the scheduler failed; recreating it from the replicated records", e);
            for (JobMetadata job : getState().getJobs()) {
                if (!job.isEnded()) {
                    appender.proposeLogMessage(job.getJobId(), "the scheduler failed: " + e);
                }
            }
            context.schedulerFailures().recordFailure(e.toString(), listUndecidedJobIds());
            Thread.sleep(SCHEDULER_RESTART_DELAY);
            throw new IllegalStateException("the scheduler failed: " + e);
        }
    }

    /**
     * Fails the job that has made earlier schedulers throw, and readmits the other excluded ones.
     */
    private void awaitStableRun(SchedulerLoop newLoop, boolean hasExcludedJobs)
            throws IOException, InterruptedException {
        Thread.sleep(context.workerTimeout().multipliedBy(2).plus(STABLE_RUN_DURATION));
        if (newLoop.isStopped()) {
            return;
        }
        SchedulerFailures failures = context.schedulerFailures();
        OptionalLong jobId = failures.recordStableRun(listUndecidedJobIds());
        if (jobId.isPresent() && getState().isJobUnfinished(jobId.getAsLong())) {
            JobReport.Builder report = reporter.createReport(jobId.getAsLong()).toBuilder();
            report.setState(JobStates.FAILED)
                    .clearStallReason()
                    .getFailureBuilder()
                    .setMessage(
                            "the scheduler fails with this job, and runs without it: "
                                    + failures.getLastFailure());
            outputFinder.commitEnd(
                    jobId.getAsLong(),
                    () -> clock.createRecord(jobId.getAsLong()).setJobEnded(report));
        }
        if (hasExcludedJobs) {
            throw new IllegalStateException("the scheduler lacks the jobs that were excluded");
        }
    }

    private Stream<JobMetadata> streamUndecidedJobs() {
        return getState().getJobs().stream()
                .filter(
                        job ->
                                !job.isEnded()
                                        && job.findRecord(RecordCase.COMMIT_DECIDED).isEmpty());
    }

    private List<Long> listUndecidedJobIds() {
        return streamUndecidedJobs().map(JobMetadata::getJobId).toList();
    }

    /** Returns whether a job would run, or have over twice the workers, with {@code otherCount}. */
    private boolean needsWorkers(IntSupplier otherCount) {
        if (streamUndecidedJobs().findAny().isEmpty()) {
            return false;
        }
        int workerCount = otherCount.getAsInt();
        int ownCount = workerEndpoint.countConnectedWorkers();
        return workerCount > 2 * ownCount
                || streamUndecidedJobs()
                        .mapToInt(this::getMinWorkerCount)
                        .anyMatch(minCount -> ownCount < minCount && minCount <= workerCount);
    }

    private int getMinWorkerCount(JobMetadata job) {
        return Outages.getMinWorkerCount(
                job.getSubmission().getJobSubmitted().getOptions(), context.minWorkerCount());
    }

    /** The scheduler learns of a silent worker late if this process lacks CPU time. */
    Optional<String> findWorkerShortage(JobMetadata job) {
        int workerCount = workerEndpoint.countResponsiveWorkers();
        int minCount = getMinWorkerCount(job);
        return workerCount < minCount
                ? Optional.of(Outages.describeShortage(workerCount, minCount))
                : Optional.empty();
    }

    private synchronized void handleCommit(List<StateRecord> records) {
        SchedulerLoop currentLoop = loop;
        if (currentLoop != null && !records.isEmpty()) {
            List<StateRecord> completedRecords =
                    records.stream().map(getState()::completeRecord).toList();
            currentLoop.postRecords(completedRecords);
            finisher.handleRecords(completedRecords);
            notifyAll();
        }
    }

    private synchronized void handleStoreReachability(boolean isReachable) {
        notifyAll();
        postEvent(new SchedulerEvent.StoreReachabilityChanged(isReachable));
    }

    @Override
    public void postEvent(SchedulerEvent event) {
        SchedulerLoop currentLoop = loop;
        if (currentLoop != null) {
            currentLoop.postEvent(event);
        }
    }

    /** Returns when the job has ended, the tenure has ended, or {@code timeout} has passed. */
    void awaitJobEnd(long jobId, Duration timeout) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        synchronized (this) {
            while (!isClosed
                    && getState().isJobUnfinished(jobId)
                    && System.nanoTime() - deadlineNanos < 0) {
                TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
            }
        }
    }

    /**
     * Returns false if the record is not in the decision log in time, or the store is unreachable.
     */
    boolean awaitLogged(long sequence, Duration timeout) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (boolean isWaiting = true; isWaiting && sequence > decisions.getLoggedSequence(); ) {
            Futures.awaitResult(
                    decisions
                            .flushAsync()
                            .completeOnTimeout(
                                    false,
                                    Math.min(FLUSH_POLL_MILLIS, timeout.toMillis()),
                                    TimeUnit.MILLISECONDS));
            isWaiting = isStoreReachable() && System.nanoTime() - deadlineNanos < 0;
        }
        return sequence <= decisions.getLoggedSequence();
    }

    boolean hasScheduler() {
        return loop != null;
    }

    /** Returns {@code fallback} while no scheduler runs. */
    <T> T queryScheduler(BiFunction<Scheduler, Long, T> query, T fallback)
            throws IOException, InterruptedException {
        SchedulerLoop currentLoop = loop;
        return currentLoop == null ? fallback : currentLoop.queryScheduler(query, fallback);
    }

    @Override
    public void startTask(Task task) {
        executeTask(tasks, task);
    }

    @Override
    public void startVirtualTask(Task task) {
        executeTask(virtualTasks, task);
    }

    private void executeTask(ExecutorService executor, Task task) {
        try {
            executor.execute(() -> runGuarded(task));
        } catch (RejectedExecutionException e) {
            LOG.debug("the next leader will start the task", e);
        }
    }

    private Thread createThread(String name, Task task) {
        return Thread.ofPlatform().daemon().name(name).unstarted(() -> runGuarded(task));
    }

    private void runGuarded(Task task) {
        try {
            task.runTask();
        } catch (IOException | InterruptedException | RuntimeException | Error e) {
            if (!isClosed) {
                failureListener.accept(e);
            }
        }
    }

    @Override
    public boolean isRecovered(JobSubmitted submission) {
        return submission.getGroupEpoch() < member.getGroup().getGroupEpoch();
    }

    RaftMember getMember() {
        return member;
    }

    @Override
    public MetadataState getState() {
        return member.getState();
    }

    @Override
    public LeaderClock getClock() {
        return clock;
    }

    @Override
    public RecordAppender getAppender() {
        return appender;
    }

    @Override
    public DecisionWriter getDecisions() {
        return decisions;
    }

    @Override
    public JobPublisher getPublisher() {
        return publisher;
    }

    CacheCatalog getCaches() {
        return caches;
    }

    @Override
    public OutputFinder getOutputFinder() {
        return outputFinder;
    }

    @Override
    public TaskLogWriter getTaskLogs() {
        return taskLogs;
    }

    @Override
    public JobReport createReport(long jobId) throws IOException, InterruptedException {
        return reporter.createReport(jobId);
    }

    @Override
    public void raiseWallTime(long jobId, JobReport.Builder finalReport) {
        reporter.raiseWallTime(jobId, finalReport);
    }

    JobReporter getReporter() {
        return reporter;
    }

    String getSchedulerStallReason() {
        return context.schedulerFailures().getStallReason();
    }

    @Override
    public boolean isStoreReachable() {
        return storeProbe.isReachable();
    }

    /** Returns once no proposal of this tenure is in flight, so that the next can start. */
    void close() throws InterruptedException {
        synchronized (this) {
            isClosed = true;
            member.setLeaderClock(() -> 0);
            workerEndpoint.setLoop(null);
            if (schedulerThread != null) {
                schedulerThread.interrupt();
            }
            notifyAll();
        }
        appender.close();
        decisions.close();

        tasks.shutdownNow();
        virtualTasks.shutdownNow();
        appenderThread.join();
    }
}
