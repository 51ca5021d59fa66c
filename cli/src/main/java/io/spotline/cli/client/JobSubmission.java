package io.spotline.cli.client;

import com.google.common.base.Throwables;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.spotline.cli.error.CommandException;
import io.spotline.cli.error.ExitCode;
import io.spotline.coordinator.submission.SizeLimits;
import io.spotline.coordinator.submission.SubmissionPlanner;
import io.spotline.execution.InvalidJobException;
import io.spotline.execution.loader.LoadedJob;
import io.spotline.execution.plan.DefinitionContext;
import io.spotline.execution.plan.JobLoader;
import io.spotline.plan.GraphSources;
import io.spotline.protocol.CacheEntries;
import io.spotline.protocol.Releases;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.Source;
import io.spotline.protocol.message.StageGraph;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** A planned job with its jar. Submitting it twice yields the same job. */
public record JobSubmission(Path jar, SubmitRequest request) {
    /** Plans a job that loads its files, if any, from the default store. */
    public static JobSubmission planJob(
            Path jar,
            String className,
            Map<String, String> arguments,
            String output,
            JobOptions options)
            throws IOException {
        try (ObjectStore store = ObjectStores.createDefault()) {
            return planJob(jar, className, arguments, output, options, store);
        }
    }

    /** Like the next method, for a request with these fields. */
    public static JobSubmission planJob(
            Path jar,
            String className,
            Map<String, String> arguments,
            String output,
            JobOptions options,
            ObjectStore store)
            throws IOException {
        return planJob(
                jar,
                SubmitRequest.newBuilder()
                        .setClassName(className)
                        .putAllArguments(arguments)
                        .setOutputUri(output)
                        .setOptions(options)
                        .build(),
                store);
    }

    /**
     * Completes {@code request} with a graph from this process, and resolves relative paths against
     * the working directory.
     *
     * @param store holds the files that the job's definition loads
     * @throws CommandException if the jar, the class or the graph is invalid
     */
    public static JobSubmission planJob(Path jar, SubmitRequest request, ObjectStore store)
            throws IOException {
        CommandException.checkLimit(
                "the size of " + jar + " in bytes",
                jar.toFile().length(),
                SizeLimits.MAX_JAR_BYTES);
        Path workingDirectory = Path.of("").toAbsolutePath();
        DefinitionContext.Client context =
                new DefinitionContext.Client(
                        request.getArgumentsMap(),
                        store,
                        CacheEntries.needsBranchIdentities(request.getOptions()));
        return new JobSubmission(
                jar,
                request.toBuilder()
                        .setIdempotencyKey(UUID.randomUUID().toString())
                        .setName(
                                request.getName().isEmpty()
                                        ? SubmissionPlanner.getDefaultName(request.getClassName())
                                        : request.getName())
                        .setGraph(planGraph(jar, request.getClassName(), context, workingDirectory))
                        .setJarSha256(MoreFiles.asByteSource(jar).hash(Hashing.sha256()).toString())
                        .setOutputUri(
                                StorageUris.resolveUri(request.getOutputUri(), workingDirectory))
                        .setRelease(Releases.CURRENT)
                        .build());
    }

    /** Runs the job's definition, and returns its graph with absolute globs. */
    public static StageGraph planGraph(
            Path jar, String className, DefinitionContext.Client context, Path workingDirectory)
            throws CommandException {
        StageGraph.Builder graph;
        // Standard output holds only the command's result, whatever Job.define prints.
        PrintStream standardOutput = System.out;
        System.setOut(System.err);
        try (LoadedJob job = JobLoader.loadJob(jar, className, context)) {
            graph = job.getStageGraph().toBuilder();
        } catch (InvalidJobException e) {
            boolean isOutage =
                    Throwables.getCausalChain(e).stream()
                            .anyMatch(StoreUnavailableException.class::isInstance);
            throw new CommandException(isOutage ? ExitCode.UNAVAILABLE : ExitCode.REFUSED, e);
        } finally {
            System.setOut(standardOutput);
        }
        GraphSources.updateSources(graph, source -> resolveGlobs(source, workingDirectory));
        return graph.build();
    }

    private static Source resolveGlobs(Source source, Path workingDirectory) {
        UnaryOperator<String> resolveGlob =
                glob -> glob.isEmpty() ? glob : StorageUris.resolveGlob(glob, workingDirectory);
        return source.toBuilder()
                .setGlob(resolveGlob.apply(source.getGlob()))
                .setMateGlob(resolveGlob.apply(source.getMateGlob()))
                .build();
    }

    /** Returns a copy whose request has the changes that {@code edit} makes. */
    public JobSubmission editRequest(Consumer<SubmitRequest.Builder> edit) {
        SubmitRequest.Builder builder = request.toBuilder();
        edit.accept(builder);
        return new JobSubmission(jar, builder.build());
    }

    /** Uploads the jar and submits the job. */
    public JobReport submitJob(ApiClient client) throws IOException, InterruptedException {
        client.uploadJar(jar, request.getJarSha256());
        return client.submitJob(request);
    }
}
