package io.spotline.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterConfigTest {
    @Test
    void dividesTheSharedDiskAmongWorkers() {
        ClusterConfig config = new ClusterConfig().setWorkerSlots(0, 8);
        config.divideDiskBudget(1000 << 20);
        assertThat(config.workerArguments).containsExactly("--disk-budget=100m");
    }

    @Test
    void keepsAnExplicitDiskBudget() {
        ClusterConfig config =
                new ClusterConfig().setWorkerSlots(0, 8).addWorkerArgument("--disk-budget=9g");
        config.divideDiskBudget(1000 << 20);
        assertThat(config.workerArguments).containsExactly("--disk-budget=9g");
    }
}
