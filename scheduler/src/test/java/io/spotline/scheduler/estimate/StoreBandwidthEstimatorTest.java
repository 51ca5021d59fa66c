package io.spotline.scheduler.estimate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreBandwidthEstimatorTest {
    private static final int FILE_COUNT = 64;

    private final StoreBandwidthEstimator estimator = new StoreBandwidthEstimator();

    @Test
    void measuresASmallCheckpointOfASmallJob() {
        estimator.setLargestStageBytes(100e6);

        uploadCheckpoint(500_000, 4);

        assertThat(estimator.getBytesPerSecond()).isEqualTo(8e6);
    }

    @Test
    void ignoresACheckpointThatIsFarSmallerThanTheLargestStage() {
        estimator.setLargestStageBytes(8e9);

        uploadCheckpoint(500_000, 4);
        assertThat(estimator.getBytesPerSecond()).isZero();

        uploadCheckpoint(8_000_000, 4);
        assertThat(estimator.getBytesPerSecond()).isEqualTo(128e6);
    }

    private void uploadCheckpoint(long fileBytes, double seconds) {
        estimator.observeInterval(0, FILE_COUNT, true, true);
        for (int count = 0; count < FILE_COUNT; count++) {
            estimator.addUpload(fileBytes);
        }
        estimator.observeInterval(seconds, 0, false, false);
    }
}
