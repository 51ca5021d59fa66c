package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.spotline.storage.object.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new user's first steps with an installation. */
class JobTemplateIT {
    /**
     * The template's job, which no worker can load while {@code holdFile} exists. Ungated, it can
     * end before the client has received the submission's reply and started the trace.
     */
    private static final String GATED_JOB_SOURCE =
            """
            package com.example;

            public final class GatedJob implements io.spotline.api.Job {
                @Override
                public void define(io.spotline.api.Pipeline pipeline) {
                    String holdFile = System.getProperty("holdFile");
                    while (holdFile != null && new java.io.File(holdFile).exists()) {
                        java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                    }
                    new MyJob().define(pipeline);
                }
            }
            """;

    @TempDir private Path directory;

    @Test
    void buildsAndTestsTemplateAndRunsItUnderRevocation() throws Exception {
        Launcher launcher = new Launcher(directory);
        launcher.checkCommand("new", "my job");
        launcher.runCommand("new", "my job").expectExitCode(3);
        Files.writeString(
                directory.resolve("my job/src/main/java/com/example/GatedJob.java"),
                GATED_JOB_SOURCE);
        // The user's own repository must neither supply nor receive this build's API.
        Path repository = Path.of("target", "job-repository").toAbsolutePath();
        LocalFiles.deleteTree(repository.resolve("io/spotline"));
        runProgram(
                "mvn",
                "--batch-mode",
                "--file",
                "my job/pom.xml",
                "-Dmaven.repo.local=" + repository,
                "package");
        assertThat(directory.resolve("my job/target/surefire-reports/com.example.MyJobTest.txt"))
                .content()
                .contains("Tests run: 1, Failures: 0, Errors: 0, Skipped: 0");
        try (JarFile jar = new JarFile(directory.resolve("my job/target/job.jar").toFile())) {
            assertThat(jar.stream().map(JarEntry::getName).filter(name -> name.endsWith(".class")))
                    .isNotEmpty()
                    .allMatch(name -> name.startsWith("com/example/"));
            // A comment with the build time would be a changed resource for --resume.
            assertThat(
                            jar.getInputStream(
                                    jar.getEntry("META-INF/maven/com.example/job/pom.properties")))
                    .hasContent("artifactId=job\ngroupId=com.example\nversion=1.0\n");
        }
        Files.writeString(directory.resolve("words.txt"), "b a\tb\n");
        Files.writeString(
                directory.resolve("trace.csv"),
                "time_s,event,target,value\n0,revoke,0,0\n0,revoke,1,0\n20,restore,0,0\n");
        Path holdFile = Files.createFile(directory.resolve("hold"));
        Path workDirectory = Files.createDirectory(directory.resolve("work"));

        Launcher.RunningCommand run =
                launcher.startCommand(
                        "run",
                        "my job/target/job.jar",
                        "com.example.GatedJob",
                        "--input=words.txt",
                        "--output=out",
                        "--workers=2",
                        "--trace=trace.csv",
                        "--time-scale=10",
                        "--html=report.html",
                        "--work-directory=" + workDirectory,
                        "--worker-jvm-option=-DholdFile=" + holdFile,
                        "--json");
        try {
            waitUntil(
                    "both workers are revoked",
                    () -> !run.process().isAlive() || countRevocations(workDirectory) == 2);
        } finally {
            Files.delete(holdFile);
        }
        JsonObject report = run.awaitResult().expectExitCode(0).parseJson();

        assertThat(report.get("revocation_count").getAsInt()).isPositive();
        assertThat(TestFiles.concatenateParts(directory.resolve("out"))).isEqualTo("b\t2\na\t1\n");
        assertThat(directory.resolve("report.html"))
                .content()
                .contains(report.get("job_id").getAsString(), "trace at time scale 10");
    }

    @Test
    void completesOptionsInBash() throws Exception {
        Files.writeString(
                directory.resolve("completion"),
                new Launcher(directory).checkCommand("completion").output());

        String output =
                runProgram(
                        "bash",
                        "-c",
                        "source completion; COMP_WORDS=(spotline submit --dead); COMP_CWORD=2;"
                                + " COMP_LINE=${COMP_WORDS[*]}; _complete_spotline 2>/dev/null; echo ${COMPREPLY[*]}");

        assertThat(output).isEqualTo("--deadline\n");
    }

    /** Returns the number of completed kills in the temporary cluster's fault log. */
    private static long countRevocations(Path workDirectory) throws IOException {
        try (Stream<Path> clusterDirectories = Files.list(workDirectory)) {
            Optional<Path> faultLog =
                    clusterDirectories
                            .map(path -> path.resolve("logs/faults.csv"))
                            .filter(Files::exists)
                            .findAny();
            return faultLog.isEmpty()
                    ? 0
                    : Files.readAllLines(faultLog.get()).stream()
                            .filter(row -> row.matches(".*,revoke,.*,ok"))
                            .count();
        }
    }

    private String runProgram(String... command) throws Exception {
        Path log = Files.createTempFile(directory, "output", null);
        Process process =
                new ProcessBuilder(command)
                        .directory(directory.toFile())
                        .redirectErrorStream(true)
                        .redirectOutput(log.toFile())
                        .start();
        int exitCode = process.waitFor();
        String output = Files.readString(log);
        assertThat(exitCode).as("exit code; output:%n%s", output).isZero();
        return output;
    }
}
