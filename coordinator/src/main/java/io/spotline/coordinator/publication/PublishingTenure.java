package io.spotline.coordinator.publication;

import io.spotline.coordinator.tenure.Tenure;
import io.spotline.protocol.message.JobReport;
import java.io.IOException;

/** A tenure with the components that decide and publish a job's commit. */
public interface PublishingTenure extends Tenure {
    JobPublisher getPublisher();

    OutputFinder getOutputFinder();

    JobReport createReport(long jobId) throws IOException, InterruptedException;

    /** Raises the times of a delayed {@code finalReport} to the present. */
    void raiseWallTime(long jobId, JobReport.Builder finalReport);
}
