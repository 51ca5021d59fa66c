package io.spotline.cli.simulate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.gson.JsonArray;
import com.google.gson.JsonParser;
import io.spotline.cli.command.CommandLines;
import io.spotline.cli.error.ExitCode;
import io.spotline.cli.option.ExperimentFiles;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.TimeBreakdown;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SimulateCommandTest {
    /** The full-size job, reduced to 25 tasks per stage. */
    private static final String SMALL_JOB = "--data-scale=1e-6 --workers=8 --cores=1";

    @TempDir Path directory;

    @Test
    void writesAReportThatServesAsAProfile() throws IOException {
        Path firstPath = directory.resolve("first.json");
        Path secondPath = directory.resolve("second.json");
        assertThat(runCommand("simulate --trace=none " + SMALL_JOB, "--report=" + firstPath))
                .isZero();
        assertThat(
                        runCommand(
                                "simulate --trace=none --workers=8 --cores=1",
                                "--job-report=" + firstPath,
                                "--report=" + secondPath))
                .isZero();
        JobReport first = ExperimentFiles.readReport(firstPath);
        assertThat(first.getStagesCount()).isEqualTo(45);
        assertThat(ExperimentFiles.readReport(secondPath).getWallSeconds())
                .isCloseTo(first.getWallSeconds(), withinPercentage(10));
    }

    @Test
    void breakdownAgreesWithTheWorkersOwnTimes() throws IOException {
        Path path = directory.resolve("report.json");
        assertThat(
                        runCommand(
                                "simulate --trace=none --data-scale=1e-4 --workers=8 --cores=1",
                                "--report=" + path))
                .isZero();

        JobReport report = ExperimentFiles.readReport(path);
        TimeBreakdown times = report.getBreakdown().getTimes();
        assertThat(report.getBreakdown().getStagesCount()).isEqualTo(45);
        assertThat(times.getSlotCount() * times.getComputingSeconds())
                .isCloseTo(report.getComputeSeconds(), withinPercentage(3));
    }

    @Test
    void exitsWithTimeoutIfTheJobDoesNotEnd() throws IOException {
        Path tracePath =
                Files.writeString(
                        directory.resolve("trace.csv"),
                        "time_s,event,target,value\n1,revoke,0,0\n");
        assertThat(runCommand("simulate --data-scale=1e-6 --workers=1", "--trace=" + tracePath))
                .isEqualTo(ExitCode.TIMEOUT.getNumber());
    }

    @Test
    void sweepWritesOneSummaryPerTraceAndPolicy() throws IOException {
        Path reportPath = directory.resolve("sweep.json");
        assertThat(
                        runCommand(
                                "simulate-sweep --traces=calm,none --policies=lineage,copies-2 --seeds=2 "
                                        + SMALL_JOB,
                                "--report=" + reportPath))
                .isZero();
        JsonArray summaries = JsonParser.parseString(Files.readString(reportPath)).getAsJsonArray();
        assertThat(summaries)
                .hasSize(4)
                .allSatisfy(
                        summary ->
                                assertThat(summary.getAsJsonObject().getAsJsonArray("runs"))
                                        .hasSize(2));
    }

    private static int runCommand(String words, String... pathOptions) {
        return CommandLines.createCommandLine()
                .execute(
                        Stream.concat(Arrays.stream(words.split(" ")), Arrays.stream(pathOptions))
                                .toArray(String[]::new));
    }
}
