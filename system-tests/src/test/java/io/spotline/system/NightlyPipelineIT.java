package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.cli.cluster.Installation;
import io.spotline.examples.nightly.GenerateReads;
import io.spotline.examples.nightly.NightlyDigests;
import io.spotline.examples.nightly.NightlyDigests.InputId;
import io.spotline.examples.nightly.NightlyPipeline;
import io.spotline.examples.nightly.Scale;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The nightly pipeline at the tiny scale, through {@code demo} and {@code run}. */
class NightlyPipelineIT {
    @TempDir private static Path inputDirectory;
    @TempDir private Path directory;
    private Launcher launcher;

    @BeforeAll
    static void generateInput() throws Exception {
        GenerateReads.writeInputs(inputDirectory, Scale.TINY.getPairCount(), 1, true);
    }

    @BeforeEach
    void createLauncher() {
        launcher = new Launcher(directory);
    }

    @Test
    void demoVerifiesDigestsAndWritesReport() throws Exception {
        // The other tests have the default compression of loopback, which uses no columns.
        JsonObject report =
                runDemo(
                        "--scale=tiny",
                        "--trace=none",
                        "--save-history=history.json",
                        "--worker-option=--compression=adaptive");

        assertThat(report.keySet())
                .contains(
                        "wall_seconds",
                        "compute_seconds",
                        "recomputed_seconds",
                        "billed_worker_seconds",
                        "price_weighted_worker_seconds",
                        "revocation_count",
                        "saved_checkpoint_count");
        assertThat(directory.resolve("history.json")).content().contains("observed_seconds");
        assertThat(directory.resolve("work")).isEmptyDirectory();
        assertThat(directory.resolve("output").toFile().list())
                .containsExactlyInAnyOrder("coverage", "fragments", "metrics", "variants");
    }

    @Test
    void demoSurvivesEveryKindOfTraceEvent() throws Exception {
        Files.writeString(
                directory.resolve("trace.csv"),
                """
                time_s,event,target,value
                0,price,0,0.25
                0,price,1,0.25
                2,revoke,0,0
                3,pause,1,2
                4,restore,0,
                5,kill_leader,,5
                6,price,1,0.45
                8,revoke,1,2
                12,restore,1,
                """);

        JsonObject report =
                runDemo(
                        "--input=" + inputDirectory,
                        "--trace=trace.csv",
                        "--time-scale=10",
                        "--store-bandwidth=20",
                        "--keep-logs=logs");

        assertThat(report.get("revocation_count").getAsInt()).isPositive();
        assertThat(report.get("leader_change_count").getAsInt()).isPositive();
        assertThat(report.get("failed_fault_count").getAsInt()).isZero();
        assertThat(report.get("price_weighted_worker_seconds").getAsDouble())
                .isLessThan(0.46 * report.get("billed_worker_seconds").getAsDouble());
        assertThat(directory.resolve("logs/faults.csv"))
                .content()
                .contains(",revoke,0,", ",pause,1,", ",notice,1,", ",kill_leader,");
        assertThat(directory.resolve("logs/store-requests.log")).isNotEmptyFile();
    }

    @Test
    void outputFilesDoNotDependOnWorkersOrMemory() throws Exception {
        runPipeline("one", "--workers=1", "--cores=2");
        assertThat(runPipeline("four", "--workers=4").get("policy").getAsString())
                .isEqualTo("none");
        JsonObject spillReport =
                runPipeline(
                        "spill",
                        "--workers=2",
                        "--worker-option=--memory-budget=256k",
                        "--worker-option=--fetch-budget=64k");

        assertThat(spillReport.getAsJsonArray("stages"))
                .anyMatch(stage -> stage.getAsJsonObject().get("spilled_bytes").getAsDouble() > 0);
        checkDigests(directory.resolve("one"));
        var expectedParts = TestFiles.readParts(directory.resolve("one"));
        assertThat(TestFiles.readParts(directory.resolve("four"))).isEqualTo(expectedParts);
        assertThat(TestFiles.readParts(directory.resolve("spill"))).isEqualTo(expectedParts);
    }

    @Test
    void partitionedTablesSurviveRevocationsAndLeaderChange() throws Exception {
        Files.writeString(
                directory.resolve("trace.csv"),
                """
                time_s,event,target,value
                2,revoke,0,0
                3,restore,0,
                4,kill_leader,,5
                6,revoke,1,0
                7,restore,1,
                """);

        JsonObject report =
                runPipeline(
                        "partitioned",
                        "--workers=3",
                        "--trace=trace.csv",
                        "--arg=broadcast_limit_bytes=0");

        checkDigests(directory.resolve("partitioned"));
        assertThat(report.get("policy").getAsString()).isEqualTo("adaptive");
        assertThat(report.get("revocation_count").getAsInt()).isPositive();
        assertThat(report.getAsJsonArray("stages"))
                .noneMatch(stage -> stage.getAsJsonObject().get("unused").getAsBoolean());
    }

    /** The seeds read the unique pairs on their holders, and the placements through a shuffle. */
    @Test
    void stripesAStageWithNarrowAndShuffleReaders() throws Exception {
        Files.writeString(
                directory.resolve("trace.csv"),
                """
                time_s,event,target,value
                2,revoke,0,0
                3,restore,0,
                5,revoke,1,0
                6,restore,1,
                """);

        JsonObject report =
                runPipeline(
                        "striped", "--workers=4", "--policy=adaptive-grid", "--trace=trace.csv");

        checkDigests(directory.resolve("striped"));
        assertThat(report.get("revocation_count").getAsInt()).isPositive();
        assertThat(report.getAsJsonArray("stages"))
                .map(JsonElement::getAsJsonObject)
                .filteredOn(stage -> stage.get("name").getAsString().endsWith("unique_pairs"))
                .singleElement()
                .matches(stage -> stage.get("stripe_count").getAsInt() > 0, "is striped");
    }

    private JsonObject runDemo(Object... options) throws Exception {
        Stream<Object> arguments =
                Stream.of(
                        "demo",
                        "--workers=2",
                        "--output=output",
                        "--report=report.json",
                        "--work-directory=work");
        launcher.checkCommand(Stream.concat(arguments, Stream.of(options)).toArray());
        checkDigests(directory.resolve("output"));
        String json = Files.readString(directory.resolve("report.json"));
        JsonObject report = JsonParser.parseString(json).getAsJsonObject();
        assertThat(report.get("state").getAsString()).isEqualTo("completed");
        assertThat(report.get("digest_check").getAsString()).isEqualTo("match");
        return report;
    }

    private JsonObject runPipeline(String output, Object... options) throws Exception {
        Stream<Object> arguments =
                Stream.of(
                        "run",
                        Installation.getExamplesJar(),
                        NightlyPipeline.class.getName(),
                        "--input=" + inputDirectory,
                        "--output=" + output,
                        "--worker-memory=512m",
                        "--json");
        return launcher.checkCommand(Stream.concat(arguments, Stream.of(options)).toArray())
                .parseJson();
    }

    private static void checkDigests(Path outputDirectory) throws Exception {
        assertThat(NightlyDigests.computeDigests(outputDirectory))
                .isEqualTo(NightlyDigests.getExpectedDigests(new InputId(Scale.TINY, 1)));
    }
}
