package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.gson.JsonObject;
import io.spotline.cli.cluster.Installation;
import io.spotline.examples.nightly.GenerateReads;
import io.spotline.examples.nightly.NightlyDigests;
import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.examples.nightly.NightlyPipeline;
import io.spotline.examples.nightly.Scale;
import io.spotline.protocol.FreePorts;
import io.spotline.storage.s3.S3Config.AccessKey;
import io.spotline.testsupport.MinioServer;
import java.net.URI;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The main path against an independent S3 server, set up by the standard AWS variables alone. */
class MinioIT {
    @TempDir private Path directory;

    @Test
    void runsNightlyPipelineWithCheckpoints() throws Exception {
        assumeTrue(MinioServer.isInstalled(), "minio is not on PATH");
        GenerateReads.writeInputs(directory.resolve("input"), Scale.TINY.getPairCount(), 1, true);
        URI endpoint = URI.create("http://127.0.0.1:" + FreePorts.findPorts(1));
        Launcher launcher =
                new Launcher(directory).setVariable("AWS_ENDPOINT_URL", endpoint.toString());
        var accessKey =
                new AccessKey(
                        System.getenv("AWS_ACCESS_KEY_ID"), System.getenv("AWS_SECRET_ACCESS_KEY"));
        MinioServer minio = MinioServer.startServer(directory, endpoint, accessKey, "genomes");
        try {
            waitUntil(
                    "the input is uploaded",
                    () ->
                            launcher.runCommand("put", "input", "s3://genomes/input").exitCode()
                                    == 0);
            launcher.checkCommand("cluster", "up", "--workers=2", "--store=s3://genomes/cluster");
            JsonObject report =
                    launcher.checkCommand(
                                    "submit",
                                    Installation.getExamplesJar(),
                                    NightlyPipeline.class.getName(),
                                    "--input=s3://genomes/input",
                                    "--output=s3://genomes/output",
                                    "--policy=checkpoint-all",
                                    "--wait",
                                    "--json")
                            .parseJson();
            launcher.checkCommand("export", "s3://genomes/output", "s3://genomes/plain");
            launcher.checkCommand("get", "s3://genomes/plain", "output");

            assertThat(report.get("saved_checkpoint_count").getAsInt()).isPositive();
            assertThat(NightlyDigests.computeDigests(directory.resolve("output")))
                    .isEqualTo(NightlyDigests.getExpectedDigests(new InputId(Scale.TINY, 1)));
        } finally {
            try (minio) {
                launcher.checkCommand("cluster", "down", "--delete");
            }
        }
    }
}
