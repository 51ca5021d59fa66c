package io.spotline.coordinator;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.spotline.format.source.PlannedListings;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.SqlQuery;
import io.spotline.protocol.message.SubmitRequest;
import io.spotline.storage.ObjectStores;
import io.spotline.storage.directory.LocalInputs;
import io.spotline.storage.object.ObjectStore;
import io.spotline.storage.object.StorageUris;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query's job reads the files that its planner saw, and no others. */
class PlannedListingTest extends SingleMemberFixture {
    @TempDir private Path inputDirectory;
    private ScriptedWorker worker;

    /** Returns the reply of a planner that has seen only the present version of {@code file}. */
    private PlanningReply.Builder createReply(Path file) throws Exception {
        SubmitRequest planned =
                group.createRequestWithInputs("unused", List.of(inputDirectory.resolve("*")))
                        .build();
        Path jar =
                StorageUris.getPath(group.getStoreUri())
                        .resolve("jars/0/" + planned.getJarSha256() + ".jar");
        PlanningReply.Builder reply =
                PlanningReply.newBuilder()
                        .setGraph(planned.getGraph())
                        .setClassName(planned.getClassName())
                        .setJar(ByteString.copyFrom(Files.readAllBytes(jar)));
        try (ObjectStore store = ObjectStores.createDefault()) {
            reply.getGraphBuilder()
                    .addPlannedListings(
                            PlannedListings.describeListing(
                                    planned.getGraph().getStages(0).getSource().getGlob(),
                                    List.of(
                                            new LocalInputs(store, /* addsDigests= */ false)
                                                    .pinFile(file))));
        }
        return reply;
    }

    @BeforeEach
    void connectPlanner() throws Exception {
        worker =
                ScriptedWorker.connectToLeader(
                        group, ScriptedWorker.createRegistration(1).setHasPlanner(true));
    }

    @AfterEach
    void closePlanner() {
        worker.close();
    }

    private HttpResponse<String> submitQuery(List<PlanningReply.Builder> replies) throws Exception {
        SubmitRequest.Builder request =
                SubmitRequest.newBuilder()
                        .setIdempotencyKey("key")
                        .setOutputUri(group.createRequest("output").getOutputUri())
                        .setSql(SqlQuery.newBuilder().setText("COPY (SELECT 1) TO 'rows'"));
        FutureTask<Void> planner =
                new FutureTask<>(
                        () -> {
                            for (PlanningReply.Builder reply : replies) {
                                worker.replyToPlanningOrder(reply);
                            }
                            return null;
                        });
        Thread.startVirtualThread(planner);
        HttpResponse<String> response;
        do {
            response = group.postJob(request);
        } while (response.body().contains("\"planning\""));
        planner.get();
        return response;
    }

    @Test
    void omitsAFileThatArrivesDuringThePlanning() throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("b"), "1");
        PlanningReply.Builder reply = createReply(file);
        Files.writeString(inputDirectory.resolve("a"), "2");

        assertThat(submitQuery(List.of(reply)).statusCode()).isEqualTo(200);

        waitUntil("a task is leased", () -> !worker.tasks.isEmpty());
        assertThat(worker.tasks.element().getSplitsList())
                .extracting(InputSplit::getUri)
                .containsExactly(StorageUris.formatFileUri(file));
    }

    @Test
    void plansAgainAfterAFileHasChanged() throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("a"), "1");
        PlanningReply.Builder staleReply = createReply(file);
        Files.writeString(file, "22");

        assertThat(submitQuery(List.of(staleReply, createReply(file))).statusCode()).isEqualTo(200);
    }

    @Test
    void refusesAQueryWhoseFileKeepsChanging() throws Exception {
        Path file = Files.writeString(inputDirectory.resolve("a"), "1");
        PlanningReply.Builder staleReply = createReply(file);
        Files.writeString(file, "22");

        assertError(
                submitQuery(List.of(staleReply, staleReply, staleReply)),
                "missing_input",
                "changed or removed while the query was planned");
        assertThat(group.listJobIds()).isEmpty();
    }
}
