package io.spotline.worker.job;

import io.spotline.execution.jvm.JvmSettings;
import io.spotline.protocol.message.JvmRequest;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.concurrent.EventSink;
import io.spotline.worker.process.Supervisor;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which jobs' code runs in this JVM: that of all jobs that leave its global state alone, or
 * that of one owner. Only a new JVM undoes what an owner has done, so a worker without a supervisor
 * runs every job. Confined to the worker loop.
 */
public final class JvmOwnership {
    private static final String SETTINGS_CHANGE =
            "a change of the default locale, the default time zone or a system property";

    private final Supervisor supervisor;
    private final LeakMonitor leaks;
    private final EventSink events;
    private final JvmSettings initialSettings = JvmSettings.captureSettings();
    private final Set<Long> loadedJobIds = new HashSet<>();
    private final Map<Long, JvmRequest> refusedRequestsByJobId = new HashMap<>();
    private boolean hasRemovedJob;

    /** 0 while jobs share the JVM. */
    private long ownerJobId;

    public JvmOwnership(Supervisor supervisor, LeakMonitor leaks, EventSink events) {
        this.supervisor = supervisor;
        this.leaks = leaks;
        this.events = events;
        ownerJobId =
                supervisor
                        .getPredecessor()
                        .map(predecessor -> predecessor.record().getNextOwnerJobId())
                        .orElse(0L);
        updateCrashRecord();
    }

    public long getOwnerJobId() {
        return ownerJobId;
    }

    /** Returns whether a JVM has run before this one, which a job's initializers may have ended. */
    public boolean hasPredecessor() {
        return supervisor.getPredecessor().isPresent();
    }

    /** Returns whether the job's code may run here. If so, the job is a suspect of any crash. */
    boolean admitJob(long jobId) {
        JvmRequest refusedRequest = refusedRequestsByJobId.get(jobId);
        if (refusedRequest != null) {
            // A new leader has not heard of it.
            events.reportEvent(WorkerEvent.newBuilder().setJvmRequest(refusedRequest));
            return false;
        }
        if (ownerJobId != 0 && ownerJobId != jobId) {
            return false;
        }
        if (loadedJobIds.add(jobId)) {
            updateCrashRecord();
        }
        return true;
    }

    /** Call once the job has ended and none of its code runs. */
    void removeJob(long jobId) {
        refusedRequestsByJobId.remove(jobId);
        if (loadedJobIds.remove(jobId)) {
            hasRemovedJob = true;
            updateCrashRecord();
        }
    }

    /** Makes the job the owner if no other is loaded. Otherwise refuses the job from now on. */
    boolean claimJvm(long jobId, String reason) {
        if (!supervisor.isPresent() || ownerJobId == jobId) {
            return true;
        }
        JvmRequest request =
                JvmRequest.newBuilder()
                        .setJobId(jobId)
                        .setReason(reason)
                        .setIsGranted(isClaimable(jobId))
                        .build();
        if (request.getIsGranted()) {
            // An owner's settings are not compared, and a removed job's thread can have set them.
            if (hasRemovedJob && hasChangedSettings()) {
                restartJvm(SETTINGS_CHANGE);
            }
            ownerJobId = jobId;
            updateCrashRecord();
        } else {
            refusedRequestsByJobId.put(jobId, request);
        }
        events.reportEvent(WorkerEvent.newBuilder().setJvmRequest(request));
        return request.getIsGranted();
    }

    private boolean isClaimable(long jobId) {
        return ownerJobId == 0
                && !refusedRequestsByJobId.containsKey(jobId)
                && Set.of(jobId).containsAll(loadedJobIds);
    }

    /** Applies {@code LeaderMessage.next_jvm_owner_job_id}. */
    public void changeOwner(long nextOwnerJobId) {
        if (nextOwnerJobId != 0 && isClaimable(nextOwnerJobId)) {
            claimJvm(nextOwnerJobId, "the leader has assigned this JVM to it");
        } else if (leaks.isRestartAllowed()) {
            supervisor.replaceJvm(nextOwnerJobId);
        }
    }

    /**
     * Call before the job's classes are loaded again: only one loader can load a native library.
     */
    void replaceJvmIfOwnedBy(long jobId) {
        if (ownerJobId == jobId && leaks.isRestartAllowed()) {
            supervisor.replaceJvm(jobId);
        }
    }

    /**
     * Call before a result of the job is used. It detects the changes that a class file does not
     * reveal, such as a write to a private field of the JDK, and ends the JVM if another job may
     * have made them.
     */
    void verifySettings(long jobId) {
        if (!supervisor.isPresent() || ownerJobId != 0 || !hasChangedSettings()) {
            return;
        }
        if (isClaimable(jobId)) {
            claimJvm(jobId, "it has made " + SETTINGS_CHANGE);
        } else {
            restartJvm(SETTINGS_CHANGE);
        }
    }

    private boolean hasChangedSettings() {
        return !initialSettings.equals(JvmSettings.captureSettings());
    }

    /** Ends the JVM if another job may have filled the heap, so that the failure does not count. */
    public void handleOutOfMemory() {
        if (leaks.isRestartAllowed() && (loadedJobIds.size() > 1 || leaks.hasUncollectedLoader())) {
            restartJvm("an OutOfMemoryError");
        }
    }

    private void restartJvm(String cause) {
        supervisor.restartJvm(cause, /* areJobsSuspect= */ loadedJobIds.size() > 1);
    }

    private void updateCrashRecord() {
        supervisor.getCrashRecord().setJobs(loadedJobIds, ownerJobId);
    }
}
