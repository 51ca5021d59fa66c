package io.spotline.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadTestIT {
    @Test
    void finishesEveryStageAcrossLeaderKill(@TempDir Path directory) throws Exception {
        Launcher.Result result =
                new Launcher(directory)
                        .checkCommand(
                                "load-test",
                                "--workers=10",
                                "--stages=3",
                                "--tasks=200",
                                "--kill-leader-at=1",
                                "--policy=lineage",
                                "--work-directory=" + directory);

        assertThat(result.output()).contains("rerun_count 0\n", "resumption_seconds ");
        assertThat(result.errors()).contains("stage 2: ");
    }
}
