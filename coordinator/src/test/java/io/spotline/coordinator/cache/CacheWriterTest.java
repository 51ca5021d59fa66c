package io.spotline.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.storage.object.StoreUnavailableException;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CacheWriterTest {
    private static final int FAILURE_COUNT = 10;

    private int attemptCount;

    private void saveEntry() throws StoreUnavailableException {
        if (++attemptCount <= FAILURE_COUNT) {
            throw new StoreUnavailableException("s3://bucket/entry", null);
        }
    }

    @Test
    void savesABranchAfterAnOutage() throws Exception {
        CacheWriter.repeatDuringOutage(this::saveEntry, () -> true, Duration.ZERO);

        assertThat(attemptCount).isEqualTo(FAILURE_COUNT + 1);
    }

    @Test
    void omitsABranchWhoseSaveThrowsAnUncheckedException() {
        assertThatThrownBy(
                        () ->
                                CacheWriter.repeatDuringOutage(
                                        () -> {
                                            throw new IllegalStateException("defect");
                                        },
                                        () -> true,
                                        Duration.ZERO))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("defect");
    }

    @Test
    void omitsABranchWhoseObjectStaysUnavailableInAReachableStore() {
        assertThatThrownBy(
                        () ->
                                CacheWriter.repeatDuringOutage(
                                        this::saveEntry, () -> false, Duration.ZERO))
                .isInstanceOf(StoreUnavailableException.class);
    }
}
