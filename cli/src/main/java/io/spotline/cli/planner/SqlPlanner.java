package io.spotline.cli.planner;

import com.google.protobuf.ByteString;
import io.spotline.cli.sql.QueryJob;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.QueryExplanation;
import io.spotline.storage.object.ObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Compiles SQL to a jar, and runs its definition. */
public final class SqlPlanner {
    private SqlPlanner() {}

    public static PlanningReply planOrder(PlanningOrder order, ObjectStore store)
            throws IOException {
        try (QueryJob job =
                new QueryJob(order.getSql(), store, Path.of(order.getWorkingDirectory()))) {
            QueryExplanation.Builder explanation =
                    QueryExplanation.newBuilder().addAllResultColumns(job.getResultColumns());
            if (order.getExplains()) {
                return PlanningReply.newBuilder()
                        .setExplanation(explanation.setPlan(job.explainPlans()))
                        .build();
            }
            PlanningReply.Builder reply =
                    JarPlanner.planJar(
                            job.getJar(),
                            order.toBuilder().setClassName(job.getClassName()).build(),
                            store);
            job.addListings(reply.getGraphBuilder());
            return reply.setJar(ByteString.copyFrom(Files.readAllBytes(job.getJar())))
                    .setExplanation(explanation)
                    .setIsDirectoryIndependent(!job.hasRelativePath())
                    .build();
        }
    }
}
