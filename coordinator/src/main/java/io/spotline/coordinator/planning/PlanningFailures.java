package io.spotline.coordinator.planning;

import io.spotline.protocol.message.PlanningError;
import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.ProcessCrash;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The errors that workers have reported for one order, and whether they end its planning. Neither
 * the loss of workers nor the error of one misconfigured worker does.
 */
final class PlanningFailures {
    private static final int MAX_REFUSAL_COUNT = 3;
    private static final int MIN_FAULT_COUNT = 5;

    private final Map<Long, PlanningError> refusalsByWorkerId = new LinkedHashMap<>();

    /** The workers whose planner has crashed, or could not reach the store. */
    private final Set<Long> faultyWorkerIds = new HashSet<>();

    /** The workers that have been given the order. */
    private final Set<Long> triedWorkerIds = new HashSet<>();

    private final List<ProcessCrash> kills = new ArrayList<>();
    private int faultCount;

    void addAttempt(long workerId) {
        triedWorkerIds.add(workerId);
    }

    /**
     * Unlike a revoked worker, one that the planner has killed gets a successor that reports it.
     */
    void addCrash(ProcessCrash crash) {
        if (crash.getIsKilled() && triedWorkerIds.remove(crash.getPreviousWorkerId())) {
            kills.add(crash);
        }
    }

    /** Returns the order's final error, if it keeps killing its workers. */
    Optional<PlanningError> findKillError() {
        return kills.size() < MIN_FAULT_COUNT
                ? Optional.empty()
                : Optional.of(
                        PlanningError.newBuilder()
                                .setKind(Kind.KIND_PLANNER_LOST)
                                .setMessage(
                                        "%d workers were killed while they planned the job, the last by %s"
                                                .formatted(
                                                        kills.size(), kills.getLast().getCause()))
                                .build());
    }

    /** Returns the order's final error, if {@code error} decides it. */
    Optional<PlanningError> addError(long workerId, PlanningError error) {
        if (error.getKind() != Kind.KIND_PLANNER_LOST
                && error.getKind() != Kind.KIND_STORE_UNREACHABLE) {
            refusalsByWorkerId.put(workerId, error);
            return Collections.frequency(refusalsByWorkerId.values(), error) > 1
                            || refusalsByWorkerId.size() == MAX_REFUSAL_COUNT
                    ? Optional.of(error)
                    : Optional.empty();
        }
        // A machine that shuts down kills its planner too, but only once.
        boolean isRepeated = !faultyWorkerIds.add(workerId);
        if (++faultCount < MIN_FAULT_COUNT || !isRepeated) {
            return Optional.empty();
        }
        String message =
                "planning failed %d times; the last cause: %s"
                        .formatted(faultCount, error.getMessage());
        return findRefusal().or(() -> Optional.of(error.toBuilder().setMessage(message).build()));
    }

    /** Returns the first refusal, which is final if no other worker can confirm it. */
    Optional<PlanningError> findRefusal() {
        return refusalsByWorkerId.values().stream().findFirst();
    }

    boolean hasRefused(long workerId) {
        return refusalsByWorkerId.containsKey(workerId);
    }

    boolean hasFailed(long workerId) {
        return hasRefused(workerId) || faultyWorkerIds.contains(workerId);
    }

    /** Returns whether other workers should be tried before {@code workerId}. */
    boolean isDeferred(long workerId) {
        return faultyWorkerIds.contains(workerId) == (faultCount < MIN_FAULT_COUNT);
    }
}
