package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.spotline.protocol.Releases;
import io.spotline.system.jobs.GatedJob;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Follows the manual's upgrade with the processes of an earlier release. It needs that release's
 * unpacked archive; {@link FrozenReleaseIT} needs only its stored data, and always runs.
 */
@EnabledIfSystemProperty(named = UpgradeIT.INSTALLATION_PROPERTY, matches = ".+")
class UpgradeIT {
    static final String INSTALLATION_PROPERTY = "spotline.earlierInstallation";

    @TempDir private Path directory;

    @Test
    void finishesInterruptedJobAndRefusesEarlierProcesses() throws Exception {
        // Creating the earlier release's ahead-of-time cache can take minutes.
        Launcher earlier =
                new Launcher(directory)
                        .setVariable("SPOTLINE_AOT", "off")
                        .setScript(
                                Path.of(System.getProperty(INSTALLATION_PROPERTY), "bin/spotline"));
        Launcher current = new Launcher(directory);
        String earlierName = earlier.checkCommand("--version").output().strip().split(" ", -1)[1];
        // Other jobs use features for which any job of their jar would start again.
        Path jar = TestFiles.createJobsJar(directory, GatedJob.class.getSimpleName());
        Path holdFile = Files.createDirectory(directory.resolve("control")).resolve("hold-2");
        Launcher.RunningCommand earlierWorker = null;
        try {
            earlier.checkCommand("cluster", "up", "--workers=2", "--worker-memory=512m");
            String completedId =
                    submitJob(earlier, jar, "completed").expectExitCode(0).output().strip();
            earlier.checkCommand("status", completedId, "--wait");
            Files.createFile(holdFile);
            String interruptedId =
                    submitJob(earlier, jar, "interrupted").expectExitCode(0).output().strip();
            waitUntil(
                    "two stages have checkpoints",
                    () ->
                            earlier.checkCommand("status", interruptedId, "--json")
                                            .parseJson()
                                            .get("saved_checkpoint_count")
                                            .getAsInt()
                                    >= 2);
            earlier.checkCommand("cluster", "down");
            Files.delete(holdFile);

            current.checkCommand("cluster", "up", "--workers=2", "--worker-memory=512m");
            earlierWorker =
                    earlier.startCommand(
                            "worker",
                            "--coordinators=" + getCoordinatorAddresses(current),
                            "--credentials=cluster/credentials",
                            "--data-directory=earlier-worker",
                            "--cores=1",
                            "--memory=512m");

            JsonObject report =
                    current.checkCommand("status", interruptedId, "--wait", "--json").parseJson();
            assertThat(report.get("restored_partition_count").getAsInt()).isPositive();
            for (String jobId : new String[] {completedId, interruptedId}) {
                current.checkCommand("get", jobId, jobId);
                assertThat(TestFiles.concatenateParts(directory.resolve(jobId)))
                        .isEqualTo(GatedJob.computeExpectedOutput());
            }
            waitUntil(
                    "the status lists the earlier worker as refused",
                    () ->
                            current.checkCommand("cluster", "status")
                                    .output()
                                    .lines()
                                    .anyMatch(
                                            line ->
                                                    line.startsWith("worker ")
                                                            && line.contains(
                                                                    " " + earlierName + " ")));
            assertThat(submitJob(earlier, jar, "refused").errors())
                    .contains("release " + earlierName, "release " + Releases.CURRENT.getName());
            assertThat(earlier.checkCommand("jobs").output()).contains(completedId, interruptedId);
        } finally {
            if (earlierWorker != null) {
                earlierWorker.process().destroy();
                earlierWorker.awaitResult();
            }
            current.checkCommand("cluster", "down", "--delete");
        }
    }

    private Launcher.Result submitJob(Launcher launcher, Path jar, String outputName)
            throws Exception {
        return launcher.runCommand(
                "submit",
                jar,
                GatedJob.class.getName(),
                "--policy=checkpoint-all",
                "--arg=control=" + directory.resolve("control"),
                "--output=s3://spotline/" + outputName);
    }

    private static String getCoordinatorAddresses(Launcher launcher) throws Exception {
        return launcher
                .checkCommand("cluster", "status", "--json")
                .parseJson()
                .getAsJsonArray("coordinators")
                .asList()
                .stream()
                .map(member -> member.getAsJsonObject().get("api_address").getAsString())
                .collect(Collectors.joining(","));
    }
}
