package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.Installation;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.coordinator.Coordinator;
import io.spotline.examples.WordCount;
import io.spotline.protocol.FreePorts;
import io.spotline.storage.manifest.OutputLayout;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.StorageUris;
import io.spotline.storage.s3.S3Config;
import io.spotline.system.Launcher.RunningCommand;
import io.spotline.system.jobs.GatedJob;
import io.spotline.testbed.store.StoreConfig;
import io.spotline.testbed.store.StoreServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The state directory of a local cluster: saved options, copies, locking and deletion. */
class ClusterDirectoryIT {
    @TempDir private Path directory;
    private Launcher launcher;
    private Object[] upArguments;

    @BeforeEach
    void createLauncher() throws Exception {
        launcher = new Launcher(directory);
        upArguments =
                new Object[] {
                    "cluster",
                    "up",
                    "--workers=0",
                    "--coordinator-count=1",
                    "--port=" + FreePorts.findPorts(4)
                };
    }

    @AfterEach
    void deleteClusters() throws Exception {
        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");
        launcher.checkCommand("cluster", "down", "--delete");
        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    private Launcher.Result startCluster(String... options) throws Exception {
        return launcher.runCommand(
                Stream.concat(Stream.of(upArguments), Stream.of(options)).toArray());
    }

    private void copyClusterDirectory() throws Exception {
        // A file of a running cluster can vanish during the copy, so the exit code is ignored.
        new ProcessBuilder("cp", "-a", "cluster", "copy")
                .directory(directory.toFile())
                .start()
                .waitFor();
        assertThat(directory.resolve("copy/cluster.json")).exists();
    }

    @Test
    void keepsOptionsOfTheLastSuccessfulStart() throws Exception {
        Path input = Files.createDirectory(directory.resolve("input"));
        Files.writeString(input.resolve("reads.txt"), "a\n");
        startCluster(
                        "--store-option=--serve=reads=" + input,
                        "--min-workers=2",
                        "--worker-memory=512m")
                .expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        assertThat(startCluster("--store-option=--unknown").exitCode()).isNotZero();

        assertThat(launcher.checkCommand("cluster", "up", "--min-workers=3").output())
                .contains("--serve=reads=" + input, "--min-workers=3", "--workers=0")
                .doesNotContain("--min-workers=2");
        assertThat(directory.resolve("cluster/cluster.json")).content().contains(input.toString());

        launcher.checkCommand("cluster", "down");
        assertThat(
                        launcher.checkCommand(
                                        "cluster",
                                        "up",
                                        "--store-option=",
                                        "--store=",
                                        "--min-workers=",
                                        "--worker-memory",
                                        "")
                                .output())
                .contains("--workers=0")
                .doesNotContain("--store", "--min-workers", "--worker-memory");
        assertThat(directory.resolve("cluster/cluster.json"))
                .content()
                .doesNotContain(input.toString());
    }

    @Test
    void refusesToActOnTheOriginalThroughACopy() throws Exception {
        startCluster().expectExitCode(0);
        copyClusterDirectory();
        Files.writeString(directory.resolve("words.txt"), "a\n");

        assertThat(
                        launcher.runCommand("cluster", "up", "--cluster=copy")
                                .expectExitCode(3)
                                .errors())
                .contains("cannot be bound");
        launcher.runCommand("put", "words.txt", "s3://spotline/input", "--cluster=copy")
                .expectExitCode(5);
        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");

        assertThat(
                        LocalCluster.attachCluster(directory.resolve("cluster"))
                                .getProcesses()
                                .listRunningNames())
                .containsExactly("coordinator-0", "store");
    }

    @Test
    void startsOnceForConcurrentCommandsAndIgnoresEmptyPidFile() throws Exception {
        RunningCommand first = launcher.startCommand(upArguments);
        RunningCommand second = launcher.startCommand(upArguments);

        assertThat(List.of(first.awaitResult().exitCode(), second.awaitResult().exitCode()))
                .containsExactlyInAnyOrder(0, 3);
        Files.createFile(directory.resolve("cluster/pids/worker-0"));
        launcher.checkCommand("jobs");
    }

    @Test
    void deletesItsObjectsInAnExternalStoreButNotThroughACopyOrAnotherCluster() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        List<Path> foreignFiles =
                Stream.of(
                                "notes.txt",
                                "jars/picard.jar",
                                "jars/0/tool.jar",
                                "checkpoints/model/1.ckpt",
                                "groups/0/reads.fastq",
                                "decisions/minutes.txt",
                                "task-logs/night.log")
                        .map(store::resolve)
                        .toList();
        for (Path file : foreignFiles) {
            Files.createDirectories(file.getParent());
            Files.createFile(file);
        }
        startCluster("--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        copyClusterDirectory();

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");
        launcher.runCommand(
                        "cluster",
                        "up",
                        "--cluster=copy",
                        "--workers=0",
                        "--coordinator-count=1",
                        "--store=store")
                .expectExitCode(8);
        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");
        assertThat(store.resolve("groups/0/descriptor")).exists();

        launcher.checkCommand("cluster", "down", "--delete");
        try (Stream<Path> paths = Files.walk(store)) {
            assertThat(paths.filter(Files::isRegularFile))
                    .containsExactlyInAnyOrderElementsOf(foreignFiles);
        }
    }

    /** Starts a store with the bucket "results", which the launcher's commands then use. */
    private StoreServer startExternalStore() throws Exception {
        var accessKey = new S3Config.AccessKey("test", "test-secret");
        StoreServer server =
                StoreServer.start(
                        StoreConfig.createBuilder(directory.resolve("buckets"), accessKey)
                                .addBucket("results")
                                .buildConfig());
        launcher.setVariable("AWS_ENDPOINT_URL", server.getEndpoint().toString())
                .setVariable("AWS_ACCESS_KEY_ID", accessKey.id())
                .setVariable("AWS_SECRET_ACCESS_KEY", accessKey.secret());
        return server;
    }

    @Test
    void deletesAClusterWhoseStoreBucketIsAbsent() throws Exception {
        try (StoreServer _ = startExternalStore()) {
            assertThat(startCluster("--store=s3://absent/store").exitCode()).isNotZero();

            launcher.checkCommand("cluster", "down", "--delete");
        }

        assertThat(directory.resolve("cluster")).doesNotExist();
    }

    @Test
    void deletesAClusterWhoseOutputBucketIsAbsent() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        try (StoreServer _ = startExternalStore()) {
            startCluster("--store=store").expectExitCode(0);
            launcher.checkCommand(
                    "submit",
                    TestFiles.createJobsJar(directory),
                    GatedJob.class.getName(),
                    "--arg=control=" + directory,
                    "--output=s3://results/totals");
            LocalFiles.deleteTree(directory.resolve("buckets/results"));

            launcher.checkCommand("cluster", "down", "--delete");
        }

        assertThat(store.resolve("decisions")).doesNotExist();
    }

    @Test
    void deletesNothingOfASuccessorOnTheSamePort() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        startCluster("--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        Coordinator.recoverGroup(StorageUris.formatFileUri(store));
        startCluster("--cluster=copy", "--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down", "--cluster=copy");

        launcher.checkCommand("cluster", "down", "--delete");

        assertThat(store.resolve("groups/1/descriptor")).exists();
    }

    @Test
    void refusesToDeleteUntilTheOwnerOfTheStoreIsKnown() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        startCluster("--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        Coordinator.recoverGroup(StorageUris.formatFileUri(store));

        assertThat(launcher.runCommand("cluster", "down", "--delete").expectExitCode(3).errors())
                .contains(store.toString());

        startCluster().expectExitCode(0);
        launcher.checkCommand("cluster", "down", "--delete");
        assertThat(store).isEmptyDirectory();
    }

    @ParameterizedTest
    @CsvSource({"copy, cluster", "cluster, copy"})
    void keepsTheStoreUntilOriginalAndStartedCopyAreDeleted(String firstName, String secondName)
            throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        startCluster("--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        copyClusterDirectory();
        startCluster("--cluster=copy").expectExitCode(0);
        launcher.checkCommand("cluster", "down", "--cluster=copy");

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=" + firstName);
        assertThat(store.resolve("groups/0/descriptor")).exists();

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=" + secondName);
        assertThat(store).isEmptyDirectory();
    }

    @Test
    void keepsTheAttemptsOfAStartedCopyWithTheBuiltInStore() throws Exception {
        startCluster().expectExitCode(0);
        Path results = Files.createDirectory(directory.resolve("results"));
        launcher.checkCommand(
                "submit",
                TestFiles.createJobsJar(directory),
                GatedJob.class.getName(),
                "--arg=control=" + directory,
                "--output=" + results.resolve("totals"));
        launcher.checkCommand("cluster", "down");
        copyClusterDirectory();
        startCluster("--cluster=copy").expectExitCode(0);
        launcher.checkCommand("cluster", "down", "--cluster=copy");

        launcher.checkCommand("cluster", "down", "--delete");
        assertThat(results).isDirectoryRecursivelyContaining("glob:**/.marker");

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");
        assertThat(results).isEmptyDirectory();
    }

    @Test
    void deletesTheStoreOfAMovedClusterWhosePreviousPathIsReused() throws Exception {
        Path store = Files.createDirectory(directory.resolve("store"));
        startCluster("--store=store").expectExitCode(0);
        launcher.checkCommand("cluster", "down");
        Path movedDirectory = Files.move(directory.resolve("cluster"), directory.resolve("copy"));
        Path link = Files.createSymbolicLink(directory.resolve("cluster"), movedDirectory);
        assertThat(launcher.runCommand("cluster", "down", "--delete").expectExitCode(3).errors())
                .contains("has been moved");
        Files.move(link, directory.resolve("link"));
        startCluster("--cluster=copy").expectExitCode(0);
        launcher.checkCommand("cluster", "down", "--cluster=copy");
        startCluster().expectExitCode(0);
        launcher.checkCommand("cluster", "down");

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=link");

        assertThat(store).isEmptyDirectory();
        assertThat(directory.resolve("link")).isEmptyDirectory();
    }

    @Test
    void deletesNoPartsThroughACopyOfTheStore() throws Exception {
        Files.createDirectory(directory.resolve("store"));
        startCluster("--store=store").expectExitCode(0);
        Path results = Files.createDirectory(directory.resolve("results"));
        launcher.checkCommand(
                "submit",
                TestFiles.createJobsJar(directory),
                GatedJob.class.getName(),
                "--arg=control=" + directory,
                "--output=" + results.resolve("totals"));
        launcher.checkCommand("cluster", "down");
        assertThat(
                        new ProcessBuilder("cp", "-a", "store", "backup")
                                .directory(directory.toFile())
                                .start()
                                .waitFor())
                .isZero();
        Coordinator.recoverGroup(StorageUris.formatFileUri(directory.resolve("backup")));
        startCluster("--cluster=copy", "--store=backup").expectExitCode(0);

        launcher.checkCommand("cluster", "down", "--delete", "--cluster=copy");

        assertThat(results).isNotEmptyDirectory();
    }

    @Test
    void deletesStagedPartsOfAnUnfinishedJob() throws Exception {
        startCluster().expectExitCode(0);
        Path output = Files.createDirectory(directory.resolve("results")).resolve("totals");
        String jobId =
                launcher.checkCommand(
                                "submit",
                                TestFiles.createJobsJar(directory),
                                GatedJob.class.getName(),
                                "--arg=control=" + directory,
                                "--output=" + output)
                        .output()
                        .strip();
        String attemptsUri =
                OutputLayout.getAttemptsUri(
                        StorageUris.formatFileUri(output), HexFormat.fromHexDigitsToLong(jobId));
        Files.createFile(Files.createDirectories(StorageUris.getPath(attemptsUri)).resolve("part"));

        launcher.checkCommand("cluster", "down", "--delete");

        assertThat(directory.resolve("results")).isEmptyDirectory();
    }

    @Test
    void deletesPartialDownloadAfterSigterm() throws Exception {
        assertThat(interruptDownload(Process::destroy)).isDirectoryNotContaining("glob:**/.*");
    }

    @Test
    void deletesPartialDownloadAfterSigkill() throws Exception {
        Path downloads = interruptDownload(Process::destroyForcibly);
        launcher.checkCommand("get", "s3://spotline/counts", downloads.resolve("again"));

        assertThat(downloads).isDirectoryNotContaining("glob:**/.*");
    }

    /** Returns the directory that holds the download's destination. */
    private Path interruptDownload(Consumer<Process> sendSignal) throws Exception {
        launcher.checkCommand(
                "cluster",
                "up",
                "--workers=1",
                "--coordinator-count=1",
                "--port=" + FreePorts.findPorts(4));
        Files.writeString(directory.resolve("words.txt"), "a\n");
        launcher.checkCommand(
                "submit",
                Installation.getExamplesJar(),
                WordCount.class.getName(),
                "--input=words.txt",
                "--output=s3://spotline/counts",
                "--wait");
        launcher.checkCommand("cluster", "down");
        launcher.checkCommand("cluster", "up", "--workers=0", "--store-option=--latency=300ms");
        Path downloads = Files.createDirectory(directory.resolve("downloads"));

        RunningCommand download =
                launcher.startCommand("get", "s3://spotline/counts", downloads.resolve("counts"));
        waitUntil("the download begins", () -> !LocalFiles.isAbsentOrEmpty(downloads));
        sendSignal.accept(download.process());
        download.awaitResult();
        return downloads;
    }
}
