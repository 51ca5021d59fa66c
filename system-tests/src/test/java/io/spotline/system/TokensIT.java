package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.cluster.LocalCluster;
import io.spotline.system.jobs.NumberBranchesJob;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Users with named tokens, on the command line. */
class TokensIT {
    @TempDir private Path directory;

    private Launcher createUser(TestCluster cluster, Launcher admin, String name, String role)
            throws Exception {
        admin.checkCommand("token", "create", name, name, "--role=" + role);
        return new Launcher(directory)
                .setVariable(
                        "SPOTLINE_COORDINATORS", cluster.processes.formatCoordinatorAddresses())
                .setVariable("SPOTLINE_CREDENTIALS", directory.resolve(name).toString());
    }

    @Test
    void keepsOwnersAndRevocationsThroughFailoverAndRecovery() throws Exception {
        try (TestCluster cluster = new TestCluster(directory, "TokensIT")) {
            Launcher admin = new Launcher(directory, cluster.processes.getDirectory());
            Launcher ann = createUser(cluster, admin, "ann", "submit");
            Launcher bob = createUser(cluster, admin, "bob", "submit");
            Launcher viewer = createUser(cluster, admin, "viewer", "read");
            assertThat(directory.resolve("ann").toFile().list())
                    .containsExactlyInAnyOrder("ca.pem", "api-token");
            assertThat(
                            admin.runCommand("token", "create", "ann", "second")
                                    .expectExitCode(3)
                                    .errors())
                    .contains("has a token already");
            assertThat(directory.resolve("second")).isEmptyDirectory();

            assertThat(
                            ann.checkCommand(
                                            "submit",
                                            cluster.jobsJar,
                                            NumberBranchesJob.class.getName(),
                                            "--cache=numbers",
                                            "--output=first",
                                            "--wait")
                                    .output())
                    .containsPattern("owner +ann");
            cluster.revokeLeader(List.of());
            assertThat(bob.checkCommand("sql", "--format=csv", "-c", "SELECT 1 AS a").output())
                    .isEqualTo("a\n1\n");
            assertThat(viewer.runCommand("sql", "-c", "SELECT 1").expectExitCode(9).errors())
                    .contains("needs the role submit");
            admin.checkCommand("token", "revoke", "viewer");

            cluster.processes.revokeProcesses(
                    IntStream.range(0, 3).mapToObj(LocalCluster::getCoordinatorName).toList());
            cluster.processes.recoverGroup();
            for (int index = 0; index < 3; index++) {
                cluster.processes.startCoordinator(index);
            }

            assertThat(bob.runCommand("cache", "delete", "numbers").expectExitCode(9).errors())
                    .contains("belongs to ann");
            viewer.runCommand("jobs").expectExitCode(9);
            assertThat(admin.checkCommand("token", "list").output())
                    .contains("ann", "bob")
                    .doesNotContain("viewer");
            ann.checkCommand("cache", "delete", "numbers");
            bob.checkCommand(
                    "submit",
                    cluster.jobsJar,
                    NumberBranchesJob.class.getName(),
                    "--cache=numbers",
                    "--output=again",
                    "--wait");
            assertThat(ann.runCommand("cache", "delete", "numbers").expectExitCode(9).errors())
                    .contains("belongs to bob");

            ann.checkCommand(
                    "submit",
                    cluster.jobsJar,
                    NumberBranchesJob.class.getName(),
                    "--cache=numbers",
                    "--output=shared",
                    "--wait");
            assertThat(ann.runCommand("cache", "delete", "numbers").expectExitCode(9).errors())
                    .as("a later user does not become the owner")
                    .contains("belongs to bob");
            admin.checkCommand("cache", "delete", "numbers");
        }
    }
}
