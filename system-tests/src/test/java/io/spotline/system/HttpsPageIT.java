package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.client.ApiClient;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import io.spotline.testsupport.Conditions;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The page and named tokens at an address that is not loopback, in a private network namespace. */
class HttpsPageIT {
    private static final CoordinatorAddress ADDRESS = new CoordinatorAddress("192.0.2.1", 7400);

    @Test
    void signsInOverHttps(@TempDir Path directory) throws Exception {
        Launcher unshare = new Launcher(directory).setScript(Path.of("unshare"));
        assumeTrue(
                unshare.runCommand("--map-root-user", "--net", "true").exitCode() == 0,
                "network namespaces are not permitted");
        unshare.checkCommand(
                "--map-root-user",
                "--net",
                "sh",
                "-c",
                "PATH=$PATH:/usr/sbin:/sbin; ip link set lo up && ip address add \"$0\" dev lo && exec \"$@\"",
                ADDRESS.host(),
                Path.of(System.getProperty("java.home"), "bin/java"),
                "-cp",
                System.getProperty("java.class.path"),
                "-Dspotline.home=" + System.getProperty("spotline.home"),
                HttpsPageIT.class.getName());
    }

    /** Runs in the namespace, and in the test's directory. */
    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of("").toAbsolutePath();
        Credentials credentials = Credentials.createBundle(directory.resolve("credentials"));
        Process coordinator =
                new Launcher(directory)
                        .startCommand(
                                "coordinator",
                                "--address=" + ADDRESS,
                                "--coordinators=" + ADDRESS,
                                "--credentials=credentials",
                                "--store=store",
                                "--data-directory=coordinator")
                        .process();
        try (ApiClient client = new ApiClient(List.of(ADDRESS), credentials, Conditions.TIMEOUT);
                Browser browser = new Browser(directory.resolve("browser"), ADDRESS.host())) {
            String leaderId = client.getClusterStatus().getLeaderId();
            browser.openPage("https://" + ADDRESS);
            browser.typeText("#token", credentials.getApiToken() + "\n");
            browser.awaitText("#coordinators", leaderId);
            assertThat(browser.getRequestedUrls())
                    .isNotEmpty()
                    .allMatch(url -> url.startsWith("https://" + ADDRESS));
            checkNamedToken(directory, leaderId);
        } finally {
            coordinator.destroyForcibly().waitFor();
        }
    }

    /** The user's credentials have the CA certificate, but no node key. */
    private static void checkNamedToken(Path directory, String leaderId) throws Exception {
        Launcher admin = createClient(directory, "credentials");
        Launcher viewer = createClient(directory, "viewer");
        admin.checkCommand("token", "create", "viewer", "viewer", "--role=read");

        assertThat(viewer.checkCommand("cluster", "status").output()).contains(leaderId);
        assertThat(viewer.runCommand("token", "list").expectExitCode(9).errors())
                .contains("role admin");
        admin.checkCommand("token", "revoke", "viewer");
        assertThat(viewer.runCommand("cluster", "status").expectExitCode(9).errors())
                .contains("rejected the credentials");
    }

    private static Launcher createClient(Path directory, String credentialsName) {
        return new Launcher(directory)
                .setVariable("SPOTLINE_COORDINATORS", ADDRESS.toString())
                .setVariable("SPOTLINE_CREDENTIALS", directory.resolve(credentialsName).toString());
    }
}
