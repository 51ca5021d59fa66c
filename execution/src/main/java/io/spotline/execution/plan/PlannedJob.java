package io.spotline.execution.plan;

import io.spotline.api.Job;
import io.spotline.execution.LoadedJob;
import io.spotline.execution.TaskEnvironment;
import io.spotline.execution.TaskFailedException;
import io.spotline.execution.task.BroadcastCache;
import io.spotline.execution.task.TaskContext;
import io.spotline.protocol.message.PartitionInfo;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.TaskSpec;
import java.util.List;
import java.util.Map;

/** A job's stages with their code. User code runs with the job's context class loader. */
public final class PlannedJob implements LoadedJob {
    private final List<PlannedStage> stages;
    private final StageGraph stageGraph;
    private final ClassLoader classLoader;
    private final Runnable releaseClasses;
    private final BroadcastCache broadcastCache = new BroadcastCache();

    private PlannedJob(Graph graph, ClassLoader classLoader, Runnable releaseClasses) {
        this.stages = Planner.planStages(graph.closeGraph());
        this.stageGraph =
                StageGraph.newBuilder()
                        .addAllStages(stages.stream().map(PlannedStage::stage).toList())
                        .setFingerprint(graph.computeFingerprint())
                        .build();
        this.classLoader = classLoader;
        this.releaseClasses = releaseClasses;
    }

    /**
     * Runs {@link Job#define}, whose exceptions pass through, and plans the graph.
     *
     * @param releaseClasses runs when the result is closed
     */
    public static LoadedJob planJob(
            Job job, Map<String, String> arguments, Runnable releaseClasses) {
        ClassLoader classLoader = job.getClass().getClassLoader();
        ClassLoader previousLoader = replaceContextClassLoader(classLoader);
        try {
            Graph graph = new Graph();
            job.define(new GraphPipeline(graph, arguments));
            return new PlannedJob(graph, classLoader, releaseClasses);
        } finally {
            replaceContextClassLoader(previousLoader);
        }
    }

    @Override
    public StageGraph getStageGraph() {
        return stageGraph;
    }

    @Override
    public PartitionInfo runTask(TaskSpec task, TaskEnvironment environment)
            throws TaskFailedException {
        PlannedStage stage = stages.get(task.getKey().getStageIndex());
        TaskContext context = new TaskContext(stage.stage(), task, environment, broadcastCache);
        ClassLoader previousLoader = replaceContextClassLoader(classLoader);
        try {
            stage.runTask(context);
        } finally {
            replaceContextClassLoader(previousLoader);
        }
        return context.endTask();
    }

    @Override
    public void releaseBroadcast(int stageIndex) {
        broadcastCache.releaseTables(stageIndex);
    }

    @Override
    public void close() {
        broadcastCache.releaseAllTables();
        releaseClasses.run();
    }

    private static ClassLoader replaceContextClassLoader(ClassLoader classLoader) {
        ClassLoader previousLoader = Thread.currentThread().getContextClassLoader();
        Thread.currentThread().setContextClassLoader(classLoader);
        return previousLoader;
    }
}
