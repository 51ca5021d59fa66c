package io.spotline.worker.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.execution.TaskFailedException;
import io.spotline.protocol.message.FailureKind;
import io.spotline.storage.object.StoreAccessDeniedException;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The leader never counts an external failure against a job. */
class TaskFailuresTest {
    private static boolean isExternal(IOException cause) {
        TaskFailedException failure = TaskFailures.classifyException(cause);
        assertThat(failure.getKind()).isEqualTo(FailureKind.FAILURE_KIND_WORKER);
        return TaskFailures.isExternal(failure);
    }

    @Test
    void marksOnlyRefusedCredentialsAndAFullFileSystemAsExternal() {
        assertThat(
                        isExternal(
                                new StoreAccessDeniedException(
                                        "s3://bucket/key", new IOException("403"))))
                .isTrue();
        assertThat(isExternal(new IOException("No space left on device"))).isTrue();
        assertThat(isExternal(new IOException("Disk quota exceeded"))).isTrue();
        assertThat(isExternal(new IOException("File name too long"))).isFalse();
    }
}
