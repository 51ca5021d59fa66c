package io.spotline.execution;

import io.spotline.api.Job;
import io.spotline.api.Pipeline;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.JobLoader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;

/** Moves all operators of a job into one branch. */
final class BranchJobs {
    static final String BRANCH_NAME = "only-branch";

    private BranchJobs() {}

    /** Returns empty if {@code job} has branches, which cannot be nested. */
    static Optional<Job> wrapInBranch(Job job) throws Exception {
        AtomicLong limit = new AtomicLong(-1);
        Job recordingJob = pipeline -> job.define(interceptBroadcastLimit(pipeline, limit::set));
        try (LoadedJob loadedJob = JobLoader.loadJob(recordingJob, Map.of())) {
            if (loadedJob.getStageGraph().getScattersCount() > 0) {
                return Optional.empty();
            }
        }
        long limitBytes = limit.get();
        return Optional.of(
                pipeline -> {
                    if (limitBytes >= 0) {
                        pipeline.setBroadcastLimit(limitBytes);
                    }
                    var _ =
                            pipeline.scatter(
                                    List.of(BRANCH_NAME),
                                    name -> name,
                                    _ -> {
                                        job.define(interceptBroadcastLimit(pipeline, _ -> {}));
                                        return null;
                                    });
                });
    }

    /** A branch cannot set the limit, so {@code listener} gets it instead of {@code pipeline}. */
    private static Pipeline interceptBroadcastLimit(Pipeline pipeline, LongConsumer listener) {
        InvocationHandler handler =
                (_, method, arguments) -> {
                    if (!method.getName().equals("setBroadcastLimit")) {
                        return method.invoke(pipeline, arguments);
                    }
                    listener.accept((long) arguments[0]);
                    return null;
                };
        return (Pipeline)
                Proxy.newProxyInstance(
                        Pipeline.class.getClassLoader(), new Class<?>[] {Pipeline.class}, handler);
    }
}
