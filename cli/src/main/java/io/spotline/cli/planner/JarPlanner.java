package io.spotline.cli.planner;

import io.spotline.cli.client.JobSubmission;
import io.spotline.execution.plan.DefinitionContext;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.storage.object.ObjectStore;
import io.spotline.worker.job.JarDownload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Runs the definition of a job whose jar is in the store. */
public final class JarPlanner {
    private JarPlanner() {}

    public static PlanningReply planOrder(PlanningOrder order, ObjectStore store)
            throws IOException {
        // The worker deletes this process's temporary directory.
        Path jar = Files.createTempDirectory("job").resolve("job.jar");
        store.downloadContentAddressedFile(order.getJarUri(), jar);
        if (!JarDownload.computeSha256(jar).equals(order.getJarSha256())) {
            throw new IOException(
                    "the jar %s does not have sha256=%s"
                            .formatted(order.getJarUri(), order.getJarSha256()));
        }
        return planJar(jar, order, store).build();
    }

    static PlanningReply.Builder planJar(Path jar, PlanningOrder order, ObjectStore store)
            throws IOException {
        return PlanningReply.newBuilder()
                .setClassName(order.getClassName())
                .setGraph(
                        JobSubmission.planGraph(
                                jar,
                                order.getClassName(),
                                new DefinitionContext.Client(
                                        order.getArgumentsMap(),
                                        store,
                                        order.getIdentifiesBranches()),
                                Path.of(order.getWorkingDirectory())));
    }
}
