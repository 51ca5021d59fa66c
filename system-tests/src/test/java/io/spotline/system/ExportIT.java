package io.spotline.system;

import static io.spotline.testsupport.Conditions.TIMEOUT;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.ObservedJob;
import io.spotline.testbed.store.FaultRule;
import io.spotline.testbed.store.FaultRule.Action;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** {@code ls}, {@code get --only} and {@code export}, through the command line and the REST API. */
class ExportIT extends WorkerFaultFixture {
    private static final String BUCKET_URI = "s3://" + LocalCluster.BUCKET_NAME;

    private Launcher launcher;
    private String jobId;

    @BeforeEach
    void runJob() throws Exception {
        startCluster();
        launcher = new Launcher(directory, cluster.processes.getDirectory());
        Path input = Files.writeString(directory.resolve("rows.tsv"), "1\ta\nbad\n2\tb\n");
        jobId =
                cluster.submitJob(
                        ObservedJob.class,
                        Map.of("input", input.toString(), "max_bad", "1"),
                        TestCluster.OUTPUT_URI);
        cluster.awaitState(jobId, JobStates.COMPLETED);
    }

    private void holdCopyOfRows() throws Exception {
        cluster.storeFaults.addRule(
                FaultRule.createRule("PUT", "/plain/rows/", Action.HOLD_BEFORE));
    }

    private void awaitPartialExport() throws Exception {
        cluster.storeFaults.awaitHeldRequest(TIMEOUT);
        waitUntil(
                "one file is copied",
                () ->
                        cluster.store
                                .findObject(BUCKET_URI + "/plain/rejects/part-00000.tsv")
                                .isPresent());
        assertThat(cluster.store.findObject(BUCKET_URI + "/plain/_SUCCESS")).isEmpty();
    }

    private void assertCompleteExport() throws Exception {
        cluster.storeFaults.releaseAllRequests();
        assertThat(cluster.store.findObject(BUCKET_URI + "/plain/_SUCCESS")).isPresent();
        assertThat(cluster.store.readBytes(BUCKET_URI + "/plain/rows/part-00000.txt"))
                .asString()
                .isEqualTo("1\n2\n");
    }

    @Test
    void commandContinuesAfterItWasKilled() throws Exception {
        List<String> uris = launcher.checkCommand("ls", jobId).output().lines().toList();
        assertThat(uris).hasSize(2);
        assertThat(cluster.store.readBytes(uris.getFirst())).asString().isEqualTo("1\n2\n");
        assertThat(
                        launcher.checkCommand("ls", TestCluster.OUTPUT_URI, "--only=rejects")
                                .output()
                                .lines())
                .containsExactly(uris.getLast());
        launcher.checkCommand("get", jobId, "copy", "--only=rows");
        assertThat(directory.resolve("copy").toFile().list())
                .containsExactlyInAnyOrder("rows", "_manifest.json");
        assertThat(
                        launcher.runCommand("get", jobId, "other", "--only=row")
                                .expectExitCode(2)
                                .errors())
                .contains("[rows, rejects]");

        holdCopyOfRows();
        Process export = launcher.startCommand("export", jobId, BUCKET_URI + "/plain").process();
        awaitPartialExport();
        export.descendants().forEach(ProcessHandle::destroyForcibly);
        export.destroyForcibly().waitFor();
        cluster.storeFaults.addRule(FaultRule.createRule("PUT", "/plain/rows/", Action.DROP_REPLY));

        assertThat(launcher.checkCommand("export", jobId, BUCKET_URI + "/plain").output())
                .contains("2 files", "1 were there already");
        assertCompleteExport();
        launcher.runCommand("export", jobId, BUCKET_URI + "/plain", "--only=rows")
                .expectExitCode(3);
    }

    @Test
    void requestContinuesUnderTheNextLeader() throws Exception {
        assertThat(sendRequest("GET", "/files?output_name=rejects", "").body())
                .contains("rejects/part-00000.tsv")
                .doesNotContain("rows/");
        assertThat(sendRequest("GET", "/files?output_name=other", "").statusCode()).isEqualTo(404);
        assertThat(requestExport("file:///plain").statusCode()).isEqualTo(400);
        assertThat(
                        requestExport(
                                        cluster.client.getClusterStatus().getStoreUri()
                                                + "/jars/plain")
                                .statusCode())
                .isEqualTo(409);

        holdCopyOfRows();
        assertThat(requestExport(BUCKET_URI + "/plain").body()).contains("\"is_complete\": false");
        awaitPartialExport();
        cluster.revokeLeader(List.of());

        waitUntil(
                "the export is complete",
                () ->
                        requestExport(BUCKET_URI + "/plain")
                                .body()
                                .contains("\"is_complete\": true"));
        assertCompleteExport();
    }

    @Test
    void requestReceivesTheResultOfAnExportThatEndedEarlier() throws Exception {
        holdCopyOfRows();
        assertThat(requestExport(BUCKET_URI + "/plain").body()).contains("\"is_complete\": false");
        cluster.storeFaults.releaseAllRequests();
        waitUntil(
                "the export has ended",
                () -> cluster.store.findObject(BUCKET_URI + "/plain/_SUCCESS").isPresent());
        cluster.storeFaults.addRule(
                FaultRule.createRule("GET", "/plain/rows/", Action.HOLD_BEFORE)
                        .withCount(Integer.MAX_VALUE));

        assertThat(requestExport(BUCKET_URI + "/plain").body()).contains("\"is_complete\": true");
    }

    private Launcher.Result submitJob(String outputUri) throws Exception {
        return launcher.runCommand(
                "submit",
                cluster.jobsJar,
                ObservedJob.class.getName(),
                "--output=" + outputUri,
                "--arg=input=" + directory.resolve("rows.tsv"),
                "--arg=max_bad=1",
                "--arg=control=" + directory,
                "--arg=prints_definition=true");
    }

    @Test
    void refusesADestinationInTheClusterDirectories() throws Exception {
        String storeUri = cluster.client.getClusterStatus().getStoreUri();

        assertThat(
                        launcher.runCommand("export", jobId, storeUri + "/jars/plain")
                                .expectExitCode(3)
                                .errors())
                .contains("the cluster's own data");
        launcher.checkCommand("export", jobId, storeUri + "/jars-plain");
    }

    @Test
    void refusesAJobInsideACommittedOutput() throws Exception {
        assertThat(submitJob(TestCluster.OUTPUT_URI + "/rows/nested").expectExitCode(3).errors())
                .contains("holds the committed output");
    }

    @Test
    void refusesTheOutputOfAnUnfinishedJobAsDestination() throws Exception {
        cluster.revokeWorkers();
        String outputUri = BUCKET_URI + "/results/next";
        submitJob(outputUri).expectExitCode(0);

        for (String uri : List.of(outputUri + "/", outputUri + "/rows", BUCKET_URI + "/results")) {
            assertThat(
                            launcher.runCommand("export", TestCluster.OUTPUT_URI, uri)
                                    .expectExitCode(3)
                                    .errors())
                    .contains("unfinished job");
        }
        launcher.runCommand("put", "rows.tsv", outputUri).expectExitCode(3);
        launcher.checkCommand("put", "rows.tsv", BUCKET_URI + "/results");
        launcher.checkCommand("export", jobId, outputUri + "-plain");
    }

    @Test
    void refusesADirectoryOutputOfAnUnfinishedJobThroughASymbolicLink() throws Exception {
        cluster.revokeWorkers();
        Path parent = Files.createDirectory(directory.resolve("real"));
        Files.createSymbolicLink(directory.resolve("alias"), parent);
        submitJob(parent.resolve("next").toString()).expectExitCode(0);

        for (String destination : List.of("alias/next", "real/next")) {
            launcher.runCommand("put", "rows.tsv", destination).expectExitCode(3);
            assertThat(launcher.runCommand("get", jobId, destination).expectExitCode(3).errors())
                    .contains("unfinished job");
        }
        Files.createFile(
                Files.createDirectories(directory.resolve("upload/alias/next")).resolve("file"));
        assertThat(launcher.runCommand("put", "upload", ".").expectExitCode(3).errors())
                .contains("unfinished job");
        launcher.checkCommand("put", "upload", "real");
        assertThat(parent.resolve("next")).doesNotExist();
        launcher.checkCommand("get", jobId, "alias/next-copy");
    }

    @Test
    void printsOnlyTheJobIdIfTheDefinitionPrints() throws Exception {
        assertThat(submitJob(BUCKET_URI + "/other").expectExitCode(0).output())
                .matches("[0-9a-f]{16}\n");
    }

    private HttpResponse<String> requestExport(String destinationUri) throws Exception {
        return sendRequest("POST", "/export", "{\"destination_uri\": \"" + destinationUri + "\"}");
    }

    private HttpResponse<String> sendRequest(String method, String path, String body)
            throws Exception {
        String address =
                cluster.client.getClusterStatus().getCoordinatorsList().stream()
                        .filter(coordinator -> coordinator.getRole().equals("leader"))
                        .findFirst()
                        .orElseThrow()
                        .getApiAddress();
        try (HttpClient client =
                HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build()) {
            return client.send(
                    HttpRequest.newBuilder(
                                    URI.create("http://" + address + "/v1/jobs/" + jobId + path))
                            .header(
                                    "Authorization",
                                    "Bearer " + cluster.processes.loadCredentials().getApiToken())
                            .timeout(TIMEOUT)
                            .method(method, HttpRequest.BodyPublishers.ofString(body))
                            .build(),
                    HttpResponse.BodyHandlers.ofString());
        }
    }
}
