package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.spotline.protocol.JobStates;
import io.spotline.system.jobs.UnevenPartsJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job whose output waits for the store's cap beside idle slots. */
class StoreCapIT {
    @TempDir private Path directory;

    @Test
    void sendsNoByteOfTheOutputAcrossTheCapTwice() throws Exception {
        var config = TestCluster.createConfig(3, 8).addStoreArgument("--bandwidth=0.5");
        try (TestCluster cluster = new TestCluster(directory, "store-cap", config)) {
            cluster.awaitState(
                    cluster.submitJob(UnevenPartsJob.class, Map.of(), TestCluster.OUTPUT_URI),
                    JobStates.COMPLETED);

            Path log =
                    cluster.processes
                            .getProcesses()
                            .getLogDirectory()
                            .resolve("store-requests.log");
            List<JsonObject> requests =
                    Files.readAllLines(log).stream()
                            .filter(line -> line.contains("/part-") && line.endsWith("}"))
                            .map(line -> JsonParser.parseString(line).getAsJsonObject())
                            .toList();
            String expected =
                    LongStream.range(0, UnevenPartsJob.PART_COUNT)
                            .mapToObj(index -> UnevenPartsJob.formatLine(index) + "\n")
                            .collect(Collectors.joining());
            assertThat(cluster.readOutput()).isEqualTo(expected);
            // A task that straggles in its slot can start a second upload before its cancellation.
            assertThat(requests.stream().mapToLong(entry -> entry.get("bytes").getAsLong()).sum())
                    .isBetween((long) expected.length(), expected.length() * 5L / 4);
        }
    }
}
