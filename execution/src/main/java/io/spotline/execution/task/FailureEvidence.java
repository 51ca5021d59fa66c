package io.spotline.execution.task;

import io.spotline.execution.trace.FaultLog;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * What the commands of a branch's task have observed of the machine. A fault that a command ignores
 * can still fail the task, as by a truncated output. Thread-safe.
 */
public final class FailureEvidence {
    private static final int NO_STAGE = -1;

    private record OperatorKey(int templateIndex, String operatorName) {}

    private final TaskContext task;
    private final Map<OperatorKey, FaultLog> lastLogsByOperator = new LinkedHashMap<>();
    private Optional<String> earlierDoubt = Optional.empty();
    private Supplier<Optional<String>> findFunctionDoubt = Optional::empty;

    FailureEvidence(TaskContext task) {
        this.task = task;
    }

    /** Call before the task runs a function, if the reads of its job are observed. */
    public synchronized void observeFunctions(Supplier<Optional<String>> findFunctionDoubt) {
        this.findFunctionDoubt = findFunctionDoubt;
    }

    /** Call for each process that the task starts or takes over. */
    public synchronized void addCommand(String operatorName, FaultLog log) {
        OperatorKey key =
                new OperatorKey(task.getTask().getBranch().getTemplateIndex(), operatorName);
        FaultLog earlierLog = lastLogsByOperator.put(key, log);
        if (earlierLog != null && earlierLog.observesResults() && earlierDoubt.isEmpty()) {
            earlierDoubt = findDoubt(key, earlierLog);
        }
    }

    /** Returns what else than the task's input or code can have made it fail. */
    synchronized Optional<String> findDoubt() {
        return earlierDoubt
                .or(
                        () ->
                                lastLogsByOperator.entrySet().stream()
                                        .flatMap(
                                                entry ->
                                                        findDoubt(entry.getKey(), entry.getValue())
                                                                .stream())
                                        .findFirst())
                .or(findFunctionDoubt);
    }

    private Optional<String> findDoubt(OperatorKey key, FaultLog log) {
        return log.findDoubt(getControl(key))
                .or(() -> log.findTruncation(task.getTask().getControlFilesList()));
    }

    synchronized void recordSuccess() {
        if (task.getTask().getReportsControlFiles()) {
            task.getEnvironment()
                    .recordControlFiles(
                            lastLogsByOperator.values().stream()
                                    .flatMap(log -> log.listControlFiles().stream())
                                    .toList());
        }
        lastLogsByOperator.forEach(
                (key, log) -> getControls().put(key, log.createBaseline(getControl(key))));
    }

    private FaultLog.Baseline getControl(OperatorKey key) {
        return getControls().getOrDefault(key, FaultLog.Baseline.EMPTY);
    }

    /** Returns the last successful run of each operator of the job on this worker. */
    private Map<OperatorKey, FaultLog.Baseline> getControls() {
        return task.getBroadcastCache()
                .getTable(NO_STAGE, FailureEvidence.class, ConcurrentHashMap::new);
    }
}
