package io.spotline.system;

import static io.spotline.system.TestCluster.OUTPUT_URI;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import io.spotline.storage.output.OutputReader;
import io.spotline.system.jobs.NamedFilesJob;
import io.spotline.system.jobs.ShellPipeJob;
import io.spotline.testbed.store.FaultRule;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * What {@code spotline run} leaves outside its directory. The test's cluster provides the store.
 */
class RunCleanupIT extends WorkerFaultFixture {
    @Test
    void killsCommandsAndDeletesS3PartsAfterSigterm() throws Exception {
        startCluster();
        Launcher.RunningCommand run =
                startRun(
                        "mkdir \"$0/first\" && exec cat; timeout 600 sh -c 'echo $$ >\"$0/pid\"; exec sleep 600' \"$0\"");
        try {
            waitUntil("the command runs", () -> getControlFile("pid").toFile().length() > 0);
            waitUntil(
                    "a part exists", () -> !cluster.store.listObjects(OUTPUT_URI + "/").isEmpty());
        } finally {
            run.process().destroy();
        }

        run.awaitResult();
        awaitExit(Long.parseLong(Files.readString(getControlFile("pid")).strip()));
        assertThat(cluster.store.listObjects(OUTPUT_URI + "/")).isEmpty();
    }

    @Test
    void keepsTheS3PartsOfAJobWhoseCommandsSignalTheirProcessGroup() throws Exception {
        startCluster();

        startRun("trap 'trap \"\" TERM; kill 0' EXIT; cat").awaitResult().expectExitCode(0);

        assertThat(cluster.readOutput().lines()).containsExactly("0", "1");
    }

    @Test
    void deletesTheSegmentsThatItsLeaderHasNotDeleted() throws Exception {
        startCluster();
        cluster.storeFaults.addRule(
                FaultRule.createRule("DELETE", "/segments/", FaultRule.Action.HOLD_BEFORE));
        Launcher launcher = new Launcher(directory);
        cluster.getStoreVariables().forEach(launcher::setVariable);

        launcher.checkCommand(
                "run",
                cluster.jobsJar,
                NamedFilesJob.class.getName(),
                "--output=" + OUTPUT_URI,
                "--workers=2");

        assertThat(cluster.store.listObjects(OUTPUT_URI + "/"))
                .extracting(ObjectInfo::uri)
                .noneMatch(uri -> uri.contains("/segments/"));
        assertThat(
                        new OutputReader(cluster.store)
                                .downloadOutput(OUTPUT_URI, directory.resolve("download"))
                                .files())
                .isNotEmpty();
    }

    @Test
    void runsNoTaskOfAnInterruptedJob() throws Exception {
        startCluster();
        String state = "--state-directory=" + directory.resolve("state");
        Launcher.RunningCommand run =
                startRun(
                        "test -e \"$0/interrupted\" && touch \"$0/repeated\" && exec cat; touch \"$0/started\"; exec sleep 600",
                        state);
        try {
            waitUntil("the command runs", () -> Files.exists(getControlFile("started")));
        } finally {
            run.process().destroy();
        }
        run.awaitResult();
        Files.createFile(getControlFile("interrupted"));

        startRun("sed s/^/new/", state).awaitResult().expectExitCode(0);

        assertThat(getControlFile("repeated")).doesNotExist();
        assertThat(cluster.readOutput().lines()).containsExactly("new0", "new1");
    }

    /** Returns the option of the state directory, after deleting the parent of {@code output}. */
    private String interruptRunAndDeleteParent(Path output) throws Exception {
        startCluster();
        String state = "--state-directory=" + directory.resolve("state");
        Launcher.RunningCommand run =
                startRunWithOutput(
                        output.toString(), "touch \"$0/started\"; exec sleep 600", state);
        try {
            waitUntil("the command runs", () -> Files.exists(getControlFile("started")));
        } finally {
            run.process().destroy();
        }
        run.awaitResult();
        LocalFiles.deleteTree(output.getParent());
        return state;
    }

    @Test
    void runsBesideAnInterruptedJobWhoseOutputParentCannotBeCreated() throws Exception {
        String state = interruptRunAndDeleteParent(directory.resolve("results/first"));
        Files.createSymbolicLink(directory.resolve("results"), directory.resolve("absent"));

        startRun("cat", state).awaitResult().expectExitCode(0);

        assertThat(cluster.readOutput().lines()).containsExactly("0", "1");
    }

    @Test
    void repeatsAnInterruptedJobWhoseOutputParentWasDeleted() throws Exception {
        Path output = directory.resolve("results/first");
        String state = interruptRunAndDeleteParent(output);

        startRunWithOutput(output.toString(), "cat", state).awaitResult().expectExitCode(0);

        assertThat(directory.resolve("results").toFile().list()).containsExactly("first");
        assertThat(output.resolve("_manifest.json")).exists();
    }

    @Test
    void continuesAStateDirectoryWithoutADecisionLog() throws Exception {
        startCluster();
        String state = "--state-directory=" + directory.resolve("state");
        Launcher.RunningCommand run = startRun("exec sleep 600", state);
        try {
            waitUntil(
                    "the group exists",
                    () -> Files.exists(directory.resolve("state/store/groups/0/descriptor")));
        } finally {
            run.process().destroy();
        }
        run.awaitResult();
        // The signal can arrive after the first election.
        LocalFiles.deleteTree(directory.resolve("state/store/decisions"));

        startRun("cat", state).awaitResult().expectExitCode(0);

        assertThat(cluster.readOutput().lines()).containsExactly("0", "1");
    }

    private Launcher.RunningCommand startRun(String script, String... options) throws Exception {
        return startRunWithOutput(OUTPUT_URI, script, options);
    }

    private Launcher.RunningCommand startRunWithOutput(
            String output, String script, String... options) throws Exception {
        Launcher launcher = new Launcher(directory);
        cluster.getStoreVariables().forEach(launcher::setVariable);
        return launcher.startCommand(
                Stream.concat(
                                Stream.of(
                                        "run",
                                        cluster.jobsJar,
                                        ShellPipeJob.class.getName(),
                                        "--arg=count=2",
                                        "--arg=script=" + script,
                                        "--arg=control=" + getControlFile(""),
                                        "--output=" + output,
                                        "--workers=2",
                                        "--worker-memory=512m",
                                        "--timeout=120s"),
                                Stream.of(options))
                        .toArray());
    }
}
