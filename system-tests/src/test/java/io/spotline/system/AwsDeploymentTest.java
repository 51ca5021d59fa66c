package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The files in {@code deploy/aws}, with scripts in place of {@code aws} and {@code systemctl}. */
class AwsDeploymentTest {
    private static final Path DEPLOY_DIRECTORY = Path.of("../deploy/aws").toAbsolutePath();

    @TempDir private Path directory;

    private void writeProgram(String name, String body) throws IOException {
        Files.setPosixFilePermissions(
                Files.writeString(directory.resolve(name), "#!/bin/sh\n" + body + "\n"),
                PosixFilePermissions.fromString("rwx------"));
    }

    private int updateOptions(String awsScript) throws Exception {
        writeProgram("aws", awsScript);
        writeProgram("systemctl", "echo \"$*\" >>restarts");
        var builder =
                new ProcessBuilder(
                                DEPLOY_DIRECTORY.resolve("update-options.sh").toString(),
                                "name",
                                "host",
                                "options")
                        .directory(directory.toFile());
        builder.environment().put("PATH", directory + ":" + System.getenv("PATH"));
        return builder.start().waitFor();
    }

    private static String readResource(String name) throws IOException {
        return Pattern.compile("(?m)^  " + name + ":\\n(    .*\\n)+")
                .matcher(Files.readString(DEPLOY_DIRECTORY.resolve("spotline.yaml")))
                .results()
                .findFirst()
                .orElseThrow()
                .group();
    }

    @Test
    void restartsServicesOnlyWhenTheOptionsChange() throws Exception {
        String script = "printf '%s 1\\n--store s\\n--subnet n\\n\\n'";
        assertThat(updateOptions(script.formatted(8))).isZero();
        assertThat(updateOptions(script.formatted(8))).isZero();
        assertThat(updateOptions("exit 1")).isNotZero();
        assertThat(directory.resolve("restarts")).content().hasLineCount(1);

        assertThat(updateOptions(script.formatted(2))).isZero();

        assertThat(directory.resolve("restarts")).content().hasLineCount(2);
        assertThat(directory.resolve("options"))
                .content()
                .contains(
                        "--store s --autoscale 2 --max-on-demand 1", "--subnet n --max-machines 3");
        assertThat(readResource("Options")).contains("${MaxSpotWorkers} ${MaxOnDemandWorkers}");
    }

    @Test
    void keepsJobCodeFromRaftAndFromTheRoleOfTheCoordinators() throws IOException {
        assertThat(readResource("WorkerIngress")).contains("FromPort: 7001", "ToPort: 7001");
        assertThat(readResource("ClientIngress")).contains("FromPort: 7000", "ToPort: 7000");
        assertThat(readResource("Coordinator1")).contains("[!Ref CoordinatorGroup]");
        assertThat(readResource("ClientRole")).contains("JobCodePolicy").doesNotContain("ec2:");
        assertThat(readResource("CoordinatorRole")).doesNotContain("AmazonSSMManagedInstanceCore");
    }
}
