package io.spotline.scheduler.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.JobSubmitted;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.SchedulerCommand;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A controller whose limit is 6 spot and 6 on-demand machines. */
class FleetOrdersTest {
    private static final int MAX_COUNT = 6;
    private static final int FAILURE_END_SECONDS = 3001;

    private final List<JobRun> jobs = new ArrayList<>();
    private final Fleet fleet = new Fleet();
    private final Outbox outbox = new Outbox(1);
    private final Accountant accountant = new Accountant(List.of(), fleet, outbox);
    private final FleetController controller =
            new FleetController(
                    new AutoscalingConfig(
                            MAX_COUNT,
                            Duration.ofSeconds(100),
                            MAX_COUNT,
                            AutoscalingConfig.FleetPolicy.LEAST_COST),
                    jobs,
                    fleet,
                    new RevocationEstimator(fleet),
                    accountant,
                    outbox);
    private final FleetReport.Builder report = FleetReport.newBuilder();

    private void offerPool(String pool, double price) {
        report.addPoolsBuilder().setPool(pool).setOnDemand(price == 1);
        accountant.setPrice(PriceChanged.newBuilder().setPool(pool).setPrice(price).build());
    }

    private void addWorker(String pool) {
        int workerId = fleet.getWorkerCount() + 1;
        report.addMachinesBuilder().setMachineId("machine-" + workerId).setPool(pool);
        fleet.addWorker(
                Registration.newBuilder()
                        .setPool(pool)
                        .setMachineId("machine-" + workerId)
                        .setPeer(Peer.newBuilder().setWorkerId(workerId))
                        .build(),
                0);
    }

    private Map<String, Integer> updateTargets(int timeSeconds) {
        outbox.setNowMicros(timeSeconds * 1_000_000L);
        return controller.updateTargets(MAX_COUNT, 1, 0, false);
    }

    private List<LaunchOrder> planLaunches() {
        return planLaunches(1);
    }

    private List<LaunchOrder> planLaunches(int timeSeconds) {
        outbox.setNowMicros(timeSeconds * 1_000_000L);
        controller.exchangeReport(report.build());
        updateTargets(timeSeconds);
        for (SchedulerCommand command : outbox.drainCommands()) {
            if (command instanceof SchedulerCommand.ProposeRecords(List<MetadataRecord> records)) {
                for (MetadataRecord record : records) {
                    if (record.hasPriceChanged()) {
                        accountant.setPrice(record.getPriceChanged());
                    } else {
                        controller.applyState(record.getFleetState(), false);
                    }
                }
            }
        }
        return controller.exchangeReport(report.build()).getLaunchesList();
    }

    @Test
    void spreadsOverTheThreeCheapestPools() {
        Map.of("a", 0.2, "b", 0.24, "c", 0.28, "d", 0.4, "on-demand", 1.0).forEach(this::offerPool);

        assertThat(planLaunches())
                .extracting(LaunchOrder::getPool, LaunchOrder::getMachineCount)
                .containsExactly(tuple("a", 2), tuple("b", 2), tuple("c", 2));
    }

    @Test
    void ordersAMachineInsteadOfAWorkerThatLacksTheStore() {
        offerPool("a", 0.2);
        addWorker("unmanaged");
        report.clearMachines();
        fleet.getWorkers().forEach(worker -> worker.needsReplacement = true);

        assertThat(planLaunches()).extracting(LaunchOrder::getMachineCount).containsExactly(6);
    }

    @ParameterizedTest
    @CsvSource({"0.4, 4, 4", "0.4, 1, 3", "0.2, 4, 4"})
    void keepsWorkersWhileTheirReplacementsStart(double price, int minCount, int expectedCount) {
        offerPool("a", price);
        offerPool("b", 0.2);
        IntStream.range(0, 4).forEach(_ -> addWorker("a"));
        IntStream.range(0, 4)
                .forEach(
                        index ->
                                report.addMachinesBuilder().setMachineId("b" + index).setPool("b"));
        controller.exchangeReport(report.build());

        assertThat(controller.updateTargets(4, minCount, 0, false))
                .containsEntry("a", expectedCount);
    }

    @Test
    void countsDrainingMachinesAgainstTheLimit() {
        offerPool("a", 0.2);
        IntStream.range(0, 4).forEach(_ -> addWorker("a"));
        fleet.getWorkers().forEach(worker -> fleet.markDraining(worker, 0));

        assertThat(planLaunches()).extracting(LaunchOrder::getMachineCount).containsExactly(2);
    }

    @Test
    void releasesPoolThatIsNoLongerOfferedUnlessTheDriverIsSilent() {
        offerPool("a", 0.2);
        IntStream.range(0, MAX_COUNT).forEach(_ -> addWorker("a"));
        addWorker("withdrawn");
        controller.exchangeReport(report.build());

        assertThat(updateTargets(1)).isEqualTo(Map.of("a", MAX_COUNT, "withdrawn", 0));
        assertThat(updateTargets(200)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"6, 0, 6, 5", "5, 0, 6, 5", "5, 1, 6, 4", "3, 0, 3, 3", "1, 0, 1, 1", "1, 1, 1, 0"})
    void keepsWorkersOfAWithdrawnPoolUntilReplacementsRegister(
            int withdrawnCount, int replacementCount, int usableCount, int expectedCount) {
        offerPool("a", 0.2);
        IntStream.range(0, withdrawnCount).forEach(_ -> addWorker("withdrawn"));
        IntStream.range(0, replacementCount).forEach(_ -> addWorker("a"));
        controller.exchangeReport(report.build());

        assertThat(controller.updateTargets(usableCount, 1, 0, false))
                .containsEntry("withdrawn", expectedCount);
    }

    @ParameterizedTest
    @CsvSource({"0, 1, 3", "0, 4, 4", "3, 4, 1", "4, 4, 0"})
    void keepsOnDemandWorkersForTheMinimumWhileAJobRuns(
            int spotCount, int minCount, int expectedCount) {
        offerPool("a", 0.2);
        offerPool("on-demand", 1);
        IntStream.range(0, spotCount).forEach(_ -> addWorker("a"));
        IntStream.range(0, 5).forEach(_ -> addWorker("on-demand"));
        controller.exchangeReport(report.build());

        jobs.add(new JobRun(1, JobSubmitted.getDefaultInstance(), 0));
        assertThat(controller.updateTargets(MAX_COUNT, minCount, 0, false))
                .containsEntry("on-demand", expectedCount);
        jobs.clear();
        assertThat(controller.updateTargets(MAX_COUNT, minCount, 0, false))
                .containsEntry("on-demand", 0);
    }

    @ParameterizedTest
    @CsvSource({"0.1", "0.4"})
    void usesAnotherPoolIfOrdersGetNoResult(double otherPrice) {
        offerPool("failing", 0.1);
        offerPool("other", otherPrice);
        for (int timeSeconds = 1; timeSeconds < 300; timeSeconds += 5) {
            for (LaunchOrder order : planLaunches(timeSeconds)) {
                if (order.getPool().equals("other")) {
                    var result = report.addResultsBuilder().setOrderId(order.getOrderId());
                    for (int index = 0; index < order.getMachineCount(); index++) {
                        addWorker("other");
                        result.addMachineIds("machine-" + fleet.getWorkerCount());
                    }
                }
            }
        }

        assertThat(fleet.getWorkerCount()).isEqualTo(MAX_COUNT);
        assertThat(controller.createStatus().getPools(0).getLaunchError()).contains("no result");
    }

    @Test
    void keepsOpenOrdersOfAllPoolsWithinTheLimitOfTheDrivers() {
        List.of("a", "b", "c").forEach(pool -> offerPool(pool, 0.2));
        report.setMaxMachineCount(3);

        assertThat(planLaunches(1).stream().mapToInt(LaunchOrder::getMachineCount).sum())
                .isEqualTo(3);
        assertThat(planLaunches(2)).isEmpty();
    }

    @Test
    void plansAfterAPricedPoolOfTheFirstReportIsWithdrawn() {
        offerPool("a", 0.2);
        report.addPoolsBuilder().setPool("withdrawn").setPrice(0.3);
        controller.exchangeReport(report.build());
        report.removePools(1);

        assertThat(planLaunches()).isNotEmpty();
    }

    @Test
    void plansOnceAPriceIsReplicatedAlthoughEachReportChangesIt() {
        report.addPoolsBuilder().setPool("a").setPrice(0.2);
        assertThat(planLaunches(1)).isEmpty();

        report.getPoolsBuilder(0).setPrice(0.21);
        assertThat(planLaunches(2)).isNotEmpty();
    }

    @Test
    void backsOffWhileMachinesEndAtBootAndRecoversAfterARegistration() {
        offerPool("a", 0.2);
        int launchedCount = failAllLaunches("");
        assertThat(launchedCount).isBetween(2 * MAX_COUNT + 1, 2 * MAX_COUNT + 8);
        assertThat(controller.createStatus().getPools(0).getLaunchError())
                .contains("ended before their workers were available");

        addWorker("a");
        assertThat(planLaunches(FAILURE_END_SECONDS))
                .extracting(LaunchOrder::getMachineCount)
                .containsExactly(MAX_COUNT - 1);
    }

    @Test
    void namesQuotaThatEndsLaunchedMachinesAndRetriesWithoutBackoff() {
        offerPool("a", 0.2);
        failAllLaunches("Client.VolumeLimitExceeded: Volume limit exceeded");
        List<LaunchOrder> orders = planLaunches(FAILURE_END_SECONDS);
        assertThat(controller.createStatus().getPools(0).getLaunchError())
                .contains("Client.VolumeLimitExceeded");

        assertThat(orders.isEmpty() ? planLaunches(FAILURE_END_SECONDS + 13) : orders)
                .extracting(LaunchOrder::getMachineCount)
                .containsExactly(MAX_COUNT);
    }

    /** Terminates each machine before it has a worker, and returns their number. */
    private int failAllLaunches(String launchError) {
        int launchedCount = 0;
        for (int timeSeconds = 1; timeSeconds < FAILURE_END_SECONDS; timeSeconds += 5) {
            List<LaunchOrder> orders = planLaunches(timeSeconds);
            report.clearResults().clearMachines();
            for (LaunchOrder order : orders) {
                var result = report.addResultsBuilder().setOrderId(order.getOrderId());
                for (int index = 0; index < order.getMachineCount(); index++) {
                    String machineId = "failed-" + launchedCount++;
                    result.addMachineIds(machineId);
                    report.addMachinesBuilder()
                            .setMachineId(machineId)
                            .setTerminated(true)
                            .setLaunchError(launchError);
                }
            }
        }
        return launchedCount;
    }
}
