package io.spotline.coordinator;

import static io.spotline.coordinator.ScriptedWorker.connectToLeader;
import static io.spotline.coordinator.ScriptedWorker.createRegistration;
import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.scheduler.Scheduler;
import io.spotline.scheduler.cluster.ClusterScheduler;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Restarts of a coordinator, of its scheduler and of a worker's connection. */
class RestartTest extends SingleMemberFixture {
    @Test
    void ignoresSupersededConnectionAndLosesClosedOne() throws Exception {
        try (ScriptedWorker first = connectToLeader(group, createRegistration(1));
                ScriptedWorker second = connectToLeader(group, createRegistration(1))) {
            waitUntil("the first connection is closed", () -> first.isClosed);
            String jobId = group.submitJob("output");
            second.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getRevocationCount()).isZero();
            assertThat(group.getClusterStatus().getWorkersCount()).isEqualTo(1);
        }
        waitUntil("the worker is lost", () -> group.getClusterStatus().getWorkersCount() == 0);
    }

    @Test
    void recreatesSchedulerAfterItsFailure() throws Exception {
        String jobId = group.submitJob("output");
        group.stopMember(0);
        AtomicInteger schedulerCount = new AtomicInteger();
        group.schedulerFactory =
                config ->
                        schedulerCount.incrementAndGet() == 1
                                ? createFailingScheduler()
                                : new ClusterScheduler(config);
        group.startMember(0);

        waitUntil("a second scheduler exists", () -> schedulerCount.get() == 2);
        try (ScriptedWorker worker = connectToLeader(group, createRegistration(1))) {
            worker.completeTasks(2);
            assertThat(group.waitForJobEnd(jobId).getState()).isEqualTo("completed");
        }
        assertThat(group.callLeader("GET", "/v1/jobs/" + jobId + "/logs").body())
                .contains("injected failure");
    }

    private static Scheduler createFailingScheduler() {
        return (Scheduler)
                Proxy.newProxyInstance(
                        Scheduler.class.getClassLoader(),
                        new Class<?>[] {Scheduler.class},
                        (_, _, _) -> {
                            throw new IllegalStateException("injected failure");
                        });
    }

    @Test
    void recoversOnlyMemberFromStoreAfterLossOfItsDisk() throws Exception {
        String jobId = group.submitJob("output");

        group.wipeMember(0);
        group.startMember(0);

        assertThat(group.listJobIds()).containsExactly(jobId);
    }

    @Test
    void stopsWhenStoreOrAddressesDoNotMatch() throws Exception {
        group.submitJob("output");
        CoordinatorConfig config = group.createConfig(0);
        assertThatThrownBy(() -> Coordinator.start(config))
                .hasMessageContaining("used by another coordinator");
        group.stopMember(0);
        CoordinatorAddress otherAddress = TestGroup.findFreeAddress();

        assertStops(
                CoordinatorConfig.createDefault(
                        config.address(),
                        config.groupAddresses(),
                        config.dataDirectory(),
                        config.storeUri() + "-other",
                        config.credentialsPath()),
                "does not know");
        assertStops(
                CoordinatorConfig.createDefault(
                        otherAddress,
                        List.of(otherAddress),
                        directory.resolve("empty"),
                        config.storeUri(),
                        config.credentialsPath()),
                "coordinator recover");
        group.startMember(0);
        assertThat(group.listJobIds()).hasSize(1);
    }

    private static void assertStops(CoordinatorConfig config, String expectedText)
            throws IOException {
        try (Coordinator coordinator = Coordinator.start(config)) {
            assertThatThrownBy(coordinator::awaitTermination).hasMessageContaining(expectedText);
        }
    }
}
