package io.spotline.system;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.spotline.cli.client.ApiClient;
import io.spotline.cli.cluster.ClusterConfig;
import io.spotline.cli.cluster.LocalCluster;
import io.spotline.cli.driver.Ec2Provider;
import io.spotline.cli.driver.Ec2Settings;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.protocol.message.PoolOffer;
import io.spotline.protocol.message.PoolStatus;
import io.spotline.testsupport.Conditions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.services.ec2.model.Instance;

/** The EC2 driver against {@link MockEc2}. Its machines run no worker unless a test starts one. */
class Ec2DriverIT {
    private static final String CLUSTER_NAME = "nightly";
    private static final List<String> TYPES = List.of("m5.2xlarge", "m5a.2xlarge", "r5.2xlarge");

    @TempDir private Path directory;
    private MockEc2 ec2;
    private final List<Process> drivers = new ArrayList<>();

    @BeforeEach
    void startMock() throws Exception {
        assumeTrue(TestFiles.isOnPath(MockEc2.PROGRAM_NAME), "moto_server is not on PATH");
        ec2 = new MockEc2(directory);
    }

    @AfterEach
    void stopProcesses() {
        drivers.forEach(driver -> driver.destroyForcibly().onExit().join());
        if (ec2 != null) {
            ec2.close();
        }
    }

    @Test
    void launchesEachOrderOnceWithinTheLimitAndTouchesNoOtherMachine() throws Exception {
        String foreignId = ec2.runInstance("other", TYPES.getFirst());
        assertThatIllegalArgumentException()
                .isThrownBy(() -> createProvider(List.of("m5.2xlarge", "m5.large"), ""))
                .withMessageContaining("same number of vCPUs");
        try (Ec2Provider provider = createProvider(TYPES, "")) {
            assertThat(provider.listPools()).extracting(PoolOffer::getPool).isEqualTo(TYPES);
            assertThat(provider.launchMachines(createOrder("0", "on-demand", 1)).getError())
                    .contains("no pool on-demand");
        }
        try (Ec2Provider provider = createProvider(TYPES, "m5.2xlarge")) {
            LaunchOrder order = createOrder("1", TYPES.getFirst(), 2);
            ec2.losesLaunchReplies = true;
            assertThatIOException()
                    .isThrownBy(() -> provider.launchMachines(order))
                    .withMessageContaining("unknown");
            ec2.losesLaunchReplies = false;
            List<String> spotIds = provider.launchMachines(order).getMachineIdsList();
            assertThat(ec2.listRunningIds()).hasSize(3).containsAll(spotIds);
            assertThat(ec2.fleetRequests.getLast())
                    .containsEntry("Type", "instant")
                    .containsEntry("TargetCapacitySpecification.DefaultTargetCapacityType", "spot");

            ec2.exhaustedType = TYPES.getLast();
            assertThat(provider.launchMachines(createOrder("2", TYPES.getLast(), 1)).getError())
                    .startsWith("InsufficientInstanceCapacity");

            ec2.hidesInstances = true;
            assertThat(provider.listMachines()).isEmpty();
            LaunchResult result = provider.launchMachines(createOrder("3", "on-demand", 3));
            assertThat(result.getMachineIdsList()).isEmpty();
            assertThat(result.getError()).isEqualTo("--max-machines=4 is reached");
            assertThat(
                            provider.launchMachines(createOrder("4", "on-demand", 2))
                                    .getMachineIdsList())
                    .hasSize(2);
            assertThat(ec2.fleetRequests.getLast())
                    .containsEntry(
                            "TargetCapacitySpecification.DefaultTargetCapacityType", "on-demand");

            ec2.hidesInstances = false;
            assertThat(provider.listMachines())
                    .extracting(Machine::getPool)
                    .containsExactlyInAnyOrder(
                            TYPES.getFirst(), TYPES.getFirst(), "on-demand", "on-demand");
            provider.terminateMachines(List.of(foreignId, spotIds.getFirst()));
            assertThat(ec2.listRunningIds())
                    .hasSize(4)
                    .contains(foreignId)
                    .doesNotContain(spotIds.getFirst());
        }
    }

    @Test
    void terminatesOtherMachinesBesideAProtectedOne() throws Exception {
        String protectedId = ec2.runInstance(CLUSTER_NAME, TYPES.getFirst());
        String otherId = ec2.runInstance(CLUSTER_NAME, TYPES.getFirst());
        ec2.client.modifyInstanceAttribute(
                request ->
                        request.instanceId(protectedId)
                                .disableApiTermination(attribute -> attribute.value(true)));
        try (Ec2Provider provider = createProvider(TYPES, "")) {
            assertThat(provider.listMachines()).hasSize(2);
            provider.terminateMachines(List.of(protectedId, otherId));
        }

        assertThat(ec2.listRunningIds()).containsExactly(protectedId);
    }

    @Test
    void startsNoDuplicateAfterLostRepliesAndCrashesAndReplacesRevokedMachine() throws Exception {
        ClusterConfig config =
                new ClusterConfig()
                        .addCoordinatorArgument("--autoscale=10")
                        .addCoordinatorArgument("--min-workers=3")
                        .addCoordinatorArgument("--worker-startup-time=1h");
        try (LocalCluster cluster = LocalCluster.startTemporaryCluster(directory, config);
                ApiClient client = cluster.createClient(Conditions.TIMEOUT)) {
            ec2.losesLaunchReplies = true;
            ec2.hidesInstances = true;
            startDriver(cluster);
            waitUntil("a machine is launched", () -> !ec2.fleetRequests.isEmpty());
            drivers.getFirst().destroyForcibly().waitFor();
            cluster.revokeProcesses(
                    List.of(LocalCluster.getCoordinatorName(cluster.findLeaderIndex(client))));
            ec2.losesLaunchReplies = false;

            startDriver(cluster);
            startDriver(cluster);
            waitUntil("three machines start", () -> countStartingMachines(client) == 3);
            assertThat(ec2.listRunningInstances())
                    .extracting(Instance::instanceTypeAsString)
                    .containsExactlyInAnyOrderElementsOf(TYPES);

            ec2.hidesInstances = false;
            String revokedId = ec2.listRunningIds().getFirst();
            ec2.client.terminateInstances(request -> request.instanceIds(revokedId));
            waitUntil(
                    "the machine is replaced",
                    () -> ec2.listRunningIds().size() >= 3 && countStartingMachines(client) == 3);
            assertThat(
                            ec2.fleetRequests.stream()
                                    .map(request -> request.get("ClientToken"))
                                    .distinct())
                    .hasSize(4);
        }
    }

    @Test
    void terminatesOnlyOrphanAndReportsSpotPrices() throws Exception {
        String foreignId = ec2.runInstance("other", TYPES.getFirst());
        String orphanId = ec2.runInstance(CLUSTER_NAME, TYPES.getFirst());
        String workerId = ec2.runInstance(CLUSTER_NAME, TYPES.getFirst());
        ClusterConfig config =
                new ClusterConfig()
                        .setCoordinatorCount(1)
                        .addCoordinatorArgument("--autoscale=1")
                        .addCoordinatorArgument("--worker-startup-time=3s")
                        .setWorkerSlots(0, 1)
                        .addWorkerArgument("--cores=1")
                        .addWorkerArgument("--machine-id=" + workerId);
        try (LocalCluster cluster = LocalCluster.startTemporaryCluster(directory, config);
                ApiClient client = cluster.createClient(Conditions.TIMEOUT)) {
            startDriver(cluster);

            waitUntil("the orphan is terminated", () -> !ec2.listRunningIds().contains(orphanId));

            assertThat(ec2.listRunningIds()).containsExactlyInAnyOrder(foreignId, workerId);
            // moto's spot price is always $0.00001.
            assertThat(client.getClusterStatus().getPoolsList())
                    .hasSize(TYPES.size())
                    .allSatisfy(pool -> assertThat(pool.getPrice()).isEqualTo(0.25));
        }
    }

    private static int countStartingMachines(ApiClient client) throws Exception {
        return client.getClusterStatus().getPoolsList().stream()
                .mapToInt(PoolStatus::getStartingCount)
                .sum();
    }

    private void startDriver(LocalCluster cluster) throws Exception {
        drivers.add(
                new Launcher(directory, cluster.getDirectory())
                        .setVariable("AWS_ENDPOINT_URL", ec2.getProxyUri().toString())
                        .setVariable("AWS_ENDPOINT_URL_EC2", ec2.getProxyUri().toString())
                        .setVariable("AWS_ACCESS_KEY_ID", "dummyaccess")
                        .setVariable("AWS_SECRET_ACCESS_KEY", "dummysecret123")
                        .setVariable("AWS_REGION", "us-east-1")
                        .setVariable("AWS_EC2_METADATA_DISABLED", "true")
                        .startCommand(
                                "ec2-driver",
                                "--cluster-name=" + CLUSTER_NAME,
                                "--launch-template=" + ec2.launchTemplateId,
                                "--subnet=" + ec2.subnetId,
                                "--instance-types=" + String.join(",", TYPES),
                                "--on-demand-price=0.00004",
                                "--max-machines=10",
                                "--poll-interval=300ms")
                        .process());
    }

    private Ec2Provider createProvider(List<String> types, String onDemandType) throws IOException {
        return new Ec2Provider(
                MockEc2.createClient(ec2.getProxyUri()),
                new Ec2Settings(
                        CLUSTER_NAME,
                        ec2.launchTemplateId,
                        ec2.subnetId,
                        types,
                        onDemandType,
                        0.4,
                        4));
    }

    private static LaunchOrder createOrder(String orderId, String pool, int machineCount) {
        return LaunchOrder.newBuilder()
                .setOrderId(orderId)
                .setPool(pool)
                .setMachineCount(machineCount)
                .build();
    }
}
