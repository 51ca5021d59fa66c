package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.cli.client.JobSubmission;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.protocol.JobStates;
import io.spotline.protocol.message.JobOptions;
import io.spotline.protocol.message.JobReport;
import io.spotline.protocol.message.RetainedJobReport;
import io.spotline.protocol.message.StageReport;
import io.spotline.storage.object.LocalFiles;
import io.spotline.storage.object.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;

/** Submits versions of one {@link ResumableJob} to a cluster. */
final class ResumeFixture {
    final ResumableJob job;
    private final TestCluster cluster;

    ResumeFixture(TestCluster cluster, Path directory) throws IOException {
        this.cluster = cluster;
        job = new ResumableJob(directory);
    }

    static JobOptions.Builder createOptions(String policy) {
        return JobOptions.newBuilder().setPolicy(policy);
    }

    static JobOptions.Builder createResumeOptions(JobReport resumed, String... rerunStages) {
        return createOptions("lineage")
                .setResumedJobId(resumed.getJobId())
                .addAllRerunStages(List.of(rerunStages));
    }

    String submitJob(Path jar, JobOptions.Builder options, Map<String, String> arguments)
            throws Exception {
        Map<String, String> allArguments = new HashMap<>(arguments);
        allArguments.put("directory", job.directory.toString());
        String outputUri = TestCluster.OUTPUT_URI + "/" + UUID.randomUUID();
        return JobSubmission.planJob(
                        jar, ResumableJob.CLASS_NAME, allArguments, outputUri, options.build())
                .submitJob(cluster.client)
                .getJobId();
    }

    JobReport completeJob(Path jar, JobOptions.Builder options, Map<String, String> arguments)
            throws Exception {
        return cluster.awaitState(submitJob(jar, options, arguments), JobStates.COMPLETED);
    }

    /** Returns the id of a job that waits in its last stage, when all others have completed. */
    String startHeldJob(Path jar, JobOptions.Builder options) throws Exception {
        job.writeFile("hold", "");
        String jobId = submitJob(jar, options, Map.of());
        cluster.awaitReport(
                jobId,
                "only the last stage is incomplete",
                report ->
                        report.getStagesList().stream()
                                        .filter(
                                                stage ->
                                                        stage.getEndSeconds() == 0
                                                                && !stage.getReused())
                                        .count()
                                == 1);
        return jobId;
    }

    void releaseHeldJob() throws IOException {
        Files.delete(job.directory.resolve("hold"));
    }

    /** Runs the first version, which fails in its last stage. */
    JobReport failJob(JobOptions.Builder options) throws Exception {
        return failJob(job.buildJar(), options);
    }

    JobReport failJob(Path jar, JobOptions.Builder options) throws Exception {
        String jobId = startHeldJob(jar, options);
        releaseHeldJob();
        JobReport report = cluster.awaitState(jobId, JobStates.FAILED);
        assertThat(report.getFailure().getOperatorName()).isEqualTo("format");
        return report;
    }

    Path buildFixedJar() throws Exception {
        return job.buildJar(ResumableJob.BUG, ResumableJob.FIX);
    }

    void checkFixedOutput(JobReport report) throws Exception {
        assertThat(cluster.readOutput(report.getOutputUri()).lines().sorted())
                .containsExactlyElementsOf(ResumableJob.computeExpectedLines());
    }

    Optional<RetainedJobReport> findRetainedJob(JobReport report) throws Exception {
        return cluster.client.listRetainedJobs().getJobsList().stream()
                .filter(retained -> retained.getJobId().equals(report.getJobId()))
                .findAny();
    }

    void awaitSavedData(JobReport report) throws Exception {
        waitUntil(
                "the retained files are in the store",
                () -> !findRetainedJob(report).orElseThrow().getSaving());
    }

    /** Returns the checkpoint objects, store copies and part files of the job. */
    List<ObjectInfo> listObjects(JobReport report) throws IOException {
        return cluster.store.listObjects("s3://" + LocalCluster.BUCKET_NAME + "/").stream()
                .filter(object -> object.uri().contains("/" + report.getJobId() + "/"))
                .toList();
    }

    List<Path> listWorkerFiles(JobReport report) throws IOException {
        List<Path> files = new ArrayList<>();
        for (String name : TestCluster.listWorkerNames()) {
            for (Path root : LocalFiles.listChildren(cluster.processes.getDiskDirectory(name))) {
                if (Files.isDirectory(root)) {
                    LocalFiles.listChildren(root).stream()
                            .filter(
                                    file ->
                                            file.getFileName()
                                                    .toString()
                                                    .matches(
                                                            ".*"
                                                                    + report.getJobId()
                                                                    + ".*partition"))
                            .forEach(files::add);
                }
            }
        }
        return files;
    }

    static StageReport findStage(JobReport report, String operatorName) {
        return report.getStagesList().stream()
                .filter(stage -> stage.getOperatorNamesList().contains(operatorName))
                .findFirst()
                .orElseThrow();
    }
}
