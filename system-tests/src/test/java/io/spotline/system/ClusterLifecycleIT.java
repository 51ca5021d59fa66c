package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.examples.WordCount;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.FreePorts;
import io.spotline.protocol.Releases;
import io.spotline.storage.directory.DirectoryListing;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.system.Launcher.RunningCommand;
import io.spotline.system.jobs.GatedJob;
import io.spotline.system.jobs.SleepingJob;
import io.spotline.testsupport.Conditions;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starting and stopping clusters from the command line. */
class ClusterLifecycleIT {
    @TempDir private Path directory;
    private Launcher launcher;

    @BeforeEach
    void createLauncher() {
        launcher = new Launcher(directory);
    }

    @AfterEach
    void deleteCluster() throws Exception {
        launcher.checkCommand("cluster", "down", "--delete");
        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    @Test
    void keepsJobsAndStoreAcrossRestart() throws Exception {
        launcher.runCommand("jobs").expectExitCode(5);
        // This process keeps the ports reserved while the cluster is down.
        launcher.checkCommand("cluster", "up", "--workers=1", "--port=" + reservePorts());
        launcher.runCommand("cluster", "up").expectExitCode(3);
        Files.writeString(directory.resolve("words.txt"), "b a b\n");
        launcher.checkCommand("put", "words.txt", "s3://spotline/input");
        launcher.checkCommand("cluster", "down");
        launcher.checkCommand("cluster", "up", "--workers=0");
        String jobId =
                launcher.checkCommand(
                                "submit",
                                Installation.getExamplesJar(),
                                WordCount.class.getName(),
                                "--input=s3://spotline/input/*.txt",
                                "--output=s3://spotline/counts")
                        .output()
                        .strip();

        launcher.checkCommand("cluster", "down");
        launcher.runCommand("jobs").expectExitCode(5);
        launcher.checkCommand("cluster", "up", "--workers=1");

        String release = Releases.CURRENT.getName();
        waitUntil(
                "each coordinator and the worker have a release",
                () ->
                        launcher.checkCommand("cluster", "status")
                                        .output()
                                        .lines()
                                        .filter(
                                                line ->
                                                        line.matches(
                                                                ".* \\Q"
                                                                        + release
                                                                        + "\\E +(leader|follower|up)"))
                                        .count()
                                == 4);
        assertThat(launcher.checkCommand("cluster", "status").output())
                .contains("the leader has release " + release);
        launcher.checkCommand("status", jobId, "--wait");
        launcher.checkCommand("get", jobId, "output");
        assertThat(TestFiles.concatenateParts(directory.resolve("output")))
                .isEqualTo("b\t2\na\t1\n");
    }

    @Test
    void listensOnRequestedPortsAndKeepsThem() throws Exception {
        int port = reservePorts();

        assertThat(launcher.checkCommand("cluster", "up", "--workers=0", "--port=" + port).output())
                .contains(
                        "127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
                                .formatted(port, port + 3, port + 6),
                        "s3://spotline at http://127.0.0.1:" + (port + 9));
        launcher.checkCommand(
                "jobs", "--coordinators=127.0.0.1:" + port, "--credentials=cluster/credentials");

        launcher.checkCommand("cluster", "down");
        assertThat(
                        launcher.runCommand("cluster", "up", "--port=" + (port + 1))
                                .expectExitCode(2)
                                .errors())
                .contains("has --port=" + port);
        launcher.checkCommand("cluster", "up", "--workers=0", "--port=" + port);
    }

    @Test
    void givesWorkersConsecutivePorts() throws Exception {
        int port = reservePorts();

        launcher.checkCommand(
                "cluster",
                "up",
                "--coordinator-count=1",
                "--workers=2",
                "--worker-option=--port=" + port);

        for (int workerPort : new int[] {port, port + 1}) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), workerPort)) {
                assertThat(socket.isConnected()).isTrue();
            }
        }
    }

    @Test
    void refusesPortThatIsInUseOrOutOfRange() throws Exception {
        int port = reservePorts();
        try (var server = new ServerSocket(port + 4, 1, InetAddress.getLoopbackAddress())) {
            assertThat(
                            launcher.runCommand("cluster", "up", "--port=" + port)
                                    .expectExitCode(3)
                                    .errors())
                    .contains("port " + server.getLocalPort() + " cannot be bound");
        }
        for (String option : List.of("--port=0", "--port=65527")) {
            assertThat(launcher.runCommand("cluster", "up", option).expectExitCode(2).errors())
                    .contains(option + " must be from 1 to 65526");
        }

        // A refusal leaves nothing that prevents the next start.
        launcher.checkCommand("cluster", "up", "--workers=0", "--coordinator-count=1");
    }

    @Test
    void autoscalerFollowsUsableWorkerCountAndStatusWarnsOfDeadline() throws Exception {
        launcher.checkCommand(
                "cluster",
                "up",
                "--workers=2",
                "--cores=1",
                "--coordinator-count=1",
                "--autoscale");
        LocalCluster cluster = LocalCluster.attachCluster(directory.resolve("cluster"));
        Path control = Files.createDirectory(directory.resolve("control"));
        Path gate = Files.createFile(control.resolve("hold-1"));
        try (ApiClient client = cluster.createClient(Conditions.TIMEOUT)) {
            waitUntil(
                    "an idle worker is released",
                    () -> client.getClusterStatus().getWorkersCount() == 1);
            assertThat(client.getClusterStatus().getUsableWorkerCount()).isEqualTo(1);

            launcher.checkCommand(
                    "submit",
                    TestFiles.createJobsJar(directory),
                    GatedJob.class.getName(),
                    "--arg=control=" + control,
                    "--output=totals",
                    "--deadline=1s",
                    "--max-bill-ratio=0.33");

            waitUntil(
                    "a worker is started", () -> client.getClusterStatus().getWorkersCount() == 2);
        }
        waitUntil(
                "the status warns",
                () ->
                        launcher.checkCommand("status")
                                .output()
                                .contains("warning: the deadline of 1.0 s has passed"));
        assertThat(launcher.checkCommand("status").output())
                .contains(
                        "forecast (extrapolated)",
                        "warning: the maximum bill ratio of 0.330 is at risk");
        Files.delete(gate);
        JsonObject report = launcher.checkCommand("status", "--wait", "--json").parseJson();
        assertThat(report.get("revocation_count").getAsInt()).isZero();
        assertThat(TestFiles.concatenateParts(directory.resolve("totals")))
                .isEqualTo(GatedJob.computeExpectedOutput());
    }

    @Test
    void chaosRunsItsOwnSlotsAgainstRemoteCoordinators() throws Exception {
        launcher.checkCommand("cluster", "up", "--workers=0", "--coordinator-count=1");
        LocalCluster cluster = LocalCluster.attachCluster(directory.resolve("cluster"));
        Files.writeString(
                directory.resolve("trace.csv"),
                "time_s,event,target,value\n1,revoke,3,0\n1,revoke,10,0\n");

        RunningCommand chaos =
                launcher.startCommand(
                        "chaos",
                        "--trace=trace.csv",
                        "--slots=10-11",
                        "--fault-log=faults.csv",
                        "--work-directory=work",
                        "--coordinators=" + cluster.formatCoordinatorAddresses(),
                        "--credentials=" + cluster.loadCredentials().getDirectory());
        try (var client = cluster.createClient(Conditions.TIMEOUT)) {
            waitUntil(
                    "only the worker of slot 11, in pool 3, is left",
                    () ->
                            Files.readString(chaos.errorFile()).contains("the trace has ended")
                                    && client.getClusterStatus().getWorkersList().stream()
                                            .map(worker -> worker.getPool())
                                            .toList()
                                            .equals(List.of("3")));
            assertThat(directory.resolve("faults.csv"))
                    .content()
                    .hasLineCount(2)
                    .contains("revoke,10");
        } finally {
            chaos.process().destroy();
        }
        chaos.awaitResult();
        assertThat(directory.resolve("work")).isEmptyDirectory();
    }

    @Test
    void chaosKeepsTheQuorumWhenTheTimeScaleCompressesLeaderKills() throws Exception {
        launcher.checkCommand("cluster", "up", "--workers=0", "--port=" + reservePorts());
        Files.writeString(
                directory.resolve("trace.csv"),
                "time_s,event,target,value\n0,kill_leader,,300\n3600,kill_leader,,300\n");

        launcher.checkCommand("chaos", "--trace=trace.csv", "--time-scale=100000");

        launcher.checkCommand("jobs");
        assertThat(Files.readAllLines(directory.resolve("cluster/logs/faults.csv")))
                .filteredOn(row -> row.matches(".*,kill_leader,.*,ok"))
                .hasSize(2);
    }

    @Test
    void chaosRecoversTheGroupAfterOverlappingLeaderKills() throws Exception {
        launcher.checkCommand("cluster", "up", "--workers=0", "--port=" + reservePorts());
        Files.writeString(
                directory.resolve("trace.csv"),
                "time_s,event,target,value\n0,kill_leader,,10\n1,kill_leader,,10\n2,kill_leader,,10\n20,kill_leader,,1\n");

        Launcher.Result result =
                launcher.checkCommand("chaos", "--trace=trace.csv", "--time-scale=100000");

        assertThat(result.errors()).containsOnlyOnce("coordinator recover");
        launcher.checkCommand("jobs");
    }

    @ParameterizedTest(name = "SIGKILL={0} afterPart={1}")
    @CsvSource({"false, false", "true, false", "true, true"})
    void temporaryClusterEndsWithItsLauncher(boolean isForced, boolean isAfterPart)
            throws Exception {
        Path results = Files.createDirectory(directory.resolve("results"));
        RunningCommand run =
                launcher.startCommand(
                        "run",
                        TestFiles.createJobsJar(directory),
                        SleepingJob.class.getName(),
                        "--arg=count=1000",
                        "--arg=millis=500",
                        "--output=results/output",
                        "--workers=1",
                        "--work-directory=work");
        List<ProcessHandle> children;
        try {
            waitUntil(
                    "the attempts directory exists",
                    () -> !LocalFiles.listChildren(results).isEmpty());
            if (isAfterPart) {
                waitUntil(
                        "a task has written a part",
                        () ->
                                DirectoryListing.listPage(
                                                StorageUris.formatFileUri(results) + "/",
                                                true,
                                                "",
                                                10)
                                        .objects()
                                        .stream()
                                        .anyMatch(file -> file.uri().contains("/part-")));
            }
            children = run.process().descendants().toList();
        } finally {
            if (isForced) {
                run.process().destroyForcibly();
            } else {
                run.process().destroy();
            }
        }
        run.awaitResult();

        assertThat(children).hasSizeGreaterThanOrEqualTo(2);
        // A process that nobody has reaped is alive, but has no command.
        waitUntil(
                "all processes have exited",
                () -> children.stream().allMatch(child -> child.info().command().isEmpty()));
        assertThat(directory.resolve("work")).isEmptyDirectory();
        assertThat(results).isEmptyDirectory();
    }

    @Test
    void leavesUnrelatedDirectoryAlone() throws Exception {
        Path file = Files.createDirectory(directory.resolve("notes")).resolve("file");
        Files.writeString(file, "keep");

        launcher.runCommand("cluster", "up", "--cluster=notes").expectExitCode(2);
        launcher.checkCommand("cluster", "down", "--delete", "--cluster=notes");

        assertThat(TestFiles.listFiles(directory.resolve("notes"))).containsExactly(file);
    }

    @Test
    void deletesOnlyItsOwnFilesInTheClusterDirectory() throws Exception {
        launcher.checkCommand("cluster", "up", "--workers=1", "--cluster=mixed");
        Path file = Files.writeString(directory.resolve("mixed/results.tsv"), "keep");
        launcher.checkCommand("cluster", "down", "--delete", "--cluster=mixed");
        assertThat(directory.resolve("mixed").toFile().list()).containsExactly("results.tsv");

        Path foreignFile =
                Files.writeString(file.resolveSibling("cluster.json"), "{\"version\": 1}");
        assertThat(launcher.runCommand("cluster", "down", "--delete", "--cluster=mixed").errors())
                .contains("does not describe a Spotline cluster");
        assertThat(foreignFile).exists();
    }

    @Test
    void reportsProcessThatFailsToStart() throws Exception {
        Launcher.Result result =
                launcher.runCommand(
                        "cluster", "up", "--workers=1", "--worker-option=--disk-budget=lots");

        assertThat(result.expectExitCode(8).errors()).contains("worker-0", "'lots' is not a size");
        LocalCluster cluster = LocalCluster.attachCluster(directory.resolve("cluster"));
        assertThat(cluster.getProcesses().listRunningNames()).isEmpty();
    }

    /** Returns the first of the ports for three coordinators and a store. */
    private static int reservePorts() throws Exception {
        return FreePorts.findPorts(3 * CoordinatorAddress.PORT_COUNT + 1);
    }
}
