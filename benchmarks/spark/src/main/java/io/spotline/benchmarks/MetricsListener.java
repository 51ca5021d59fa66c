package io.spotline.benchmarks;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.apache.spark.Resubmitted$;
import org.apache.spark.executor.TaskMetrics;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.SparkListenerStageSubmitted;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.StageInfo;

/** Totals all task attempts, and prints one STAGE line per stage attempt. */
final class MetricsListener extends SparkListener {
    /** The local property that names the dataset of a stage. */
    static final String DATASET_PROPERTY = "benchmark.dataset";

    private final Map<Integer, String> datasetByStageId = new HashMap<>();
    private final long startMillis = System.currentTimeMillis();
    private long busyMillis;
    private long taskCount;
    private long failedTaskCount;
    private long failedStageCount;
    private long shuffleBytes;

    @Override
    public synchronized void onStageSubmitted(SparkListenerStageSubmitted event) {
        datasetByStageId.put(
                event.stageInfo().stageId(), event.properties().getProperty(DATASET_PROPERTY));
    }

    @Override
    public synchronized void onTaskEnd(SparkListenerTaskEnd event) {
        if (event.reason() == Resubmitted$.MODULE$) {
            return; // Reports the lost output of a task attempt that was already counted.
        }
        busyMillis += event.taskInfo().duration();
        taskCount++;
        failedTaskCount += event.taskInfo().successful() ? 0 : 1;
        if (event.taskMetrics() != null) {
            shuffleBytes += event.taskMetrics().shuffleWriteMetrics().bytesWritten();
        }
    }

    @Override
    public synchronized void onStageCompleted(SparkListenerStageCompleted event) {
        StageInfo stage = event.stageInfo();
        TaskMetrics metrics = stage.taskMetrics();
        boolean hasFailed = stage.failureReason().isDefined();
        failedStageCount += hasFailed ? 1 : 0;
        System.out.printf(
                Locale.ROOT,
                "STAGE end_s=%.1f dataset=%s id=%d attempt=%d failed=%b tasks=%d run_s=%.1f gc_s=%.1f shuffle_rows=%d shuffle_mb=%d%n",
                (System.currentTimeMillis() - startMillis) / 1e3,
                datasetByStageId.get(stage.stageId()),
                stage.stageId(),
                stage.attemptNumber(),
                hasFailed,
                stage.numTasks(),
                metrics.executorRunTime() / 1e3,
                metrics.jvmGCTime() / 1e3,
                metrics.shuffleWriteMetrics().recordsWritten(),
                metrics.shuffleWriteMetrics().bytesWritten() / 1_000_000);
    }

    synchronized String formatJson() {
        return String.format(
                Locale.ROOT,
                "{\"busy_task_s\": %.1f, \"task_attempts\": %d, \"failed_task_attempts\": %d,"
                        + " \"failed_stage_attempts\": %d, \"shuffle_write_bytes\": %d}",
                busyMillis / 1e3,
                taskCount,
                failedTaskCount,
                failedStageCount,
                shuffleBytes);
    }
}
