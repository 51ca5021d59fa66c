package io.spotline.scheduler.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.Registration;
import io.spotline.scheduler.model.Fleet;
import java.util.List;
import org.junit.jupiter.api.Test;

class MachineLedgerTest {
    private static final double STARTUP_SECONDS = 100;
    private static final LaunchOrder ORDER =
            LaunchOrder.newBuilder().setOrderId("order").setPool("pool").setMachineCount(2).build();
    private static final LaunchResult RESULT =
            LaunchResult.newBuilder()
                    .setOrderId("order")
                    .addMachineIds("a")
                    .addMachineIds("b")
                    .build();

    private final MachineLedger ledger = new MachineLedger(STARTUP_SECONDS);

    private static Machine describeMachine(String machineId, boolean isTerminated) {
        return Machine.newBuilder()
                .setMachineId(machineId)
                .setPool("pool")
                .setTerminated(isTerminated)
                .build();
    }

    @Test
    void deliversOrderOnlyAfterItsCommitAndRepeatsItUntilItsResult() {
        ledger.addOrder(ORDER);
        assertThat(ledger.deliverOrders(0).getLaunchesList()).isEmpty();

        ledger.allowDelivery(ledger.exportState().build());
        assertThat(ledger.deliverOrders(1).getLaunchesList()).containsExactly(ORDER);
        assertThat(ledger.deliverOrders(2).getLaunchesList()).isEmpty();
        assertThat(ledger.deliverOrders(30).getLaunchesList()).containsExactly(ORDER);

        assertThat(ledger.applyResult(RESULT, 31)).isEqualTo(ORDER);
        assertThat(ledger.applyResult(RESULT, 32)).isNull();
        assertThat(ledger.deliverOrders(90).getLaunchesList()).isEmpty();
    }

    @Test
    void countsAnAbandonedOrderUntilAListingMustContainItsMachines() {
        ledger.addOrder(ORDER);
        ledger.allowDelivery(ledger.exportState().build());
        // An outage of the driver does not count as a delivery.
        for (int timeSeconds : new int[] {0, 1000, 1030}) {
            ledger.applyListing(List.of(), timeSeconds);
            assertThat(ledger.deliverOrders(timeSeconds).getLaunchesList()).containsExactly(ORDER);
        }
        assertThat(ledger.deliverOrders(2000).getLaunchesList()).isEmpty();

        ledger.applyListing(List.of(), 2099);
        assertThat(ledger.countPossibleMachines(_ -> true)).isEqualTo(2);
        ledger.applyListing(List.of(describeMachine("a", false)), 2101);
        assertThat(ledger.countPossibleMachines(_ -> true)).isEqualTo(1);
    }

    @Test
    void nextLeaderCountsMachinesThatNoListingHasYet() {
        ledger.addOrder(ORDER);
        ledger.applyResult(RESULT, 0);
        MachineLedger successor = new MachineLedger(STARTUP_SECONDS);
        successor.inheritState(ledger.exportState().build(), 10);

        successor.applyListing(List.of(), 20);
        assertThat(successor.countPossibleMachines(_ -> true)).isEqualTo(2);
        successor.applyListing(List.of(describeMachine("a", true)), 30);
        assertThat(successor.countPossibleMachines(_ -> true)).isEqualTo(1);
        successor.applyListing(List.of(), 120);
        assertThat(successor.countPossibleMachines(_ -> true)).isZero();
    }

    @Test
    void terminatesMachineWhoseWorkerIsReleasedAndExitsBetweenObservations() {
        Fleet fleet = new Fleet();
        fleet.addWorker(Registration.newBuilder().setMachineId("released").build(), 0);
        ledger.applyListing(List.of(describeMachine("released", false)), 0);
        ledger.observeWorkers(fleet.getWorkers(), 10);

        fleet.findWorker(0).isReleased = true;
        ledger.observeWorkers(List.of(), 20);

        assertThat(ledger.deliverOrders(20).getTerminatedMachineIdsList())
                .containsExactly("released");
    }

    @Test
    void terminatesReleasedMachineAtOnceAndOneWithoutWorkerAfterTimeout() {
        Fleet fleet = new Fleet();
        List<String> machineIds = List.of("released", "restarting", "working");
        for (String machineId : machineIds) {
            fleet.addWorker(
                    Registration.newBuilder()
                            .setMachineId(machineId)
                            .setPeer(Peer.newBuilder().setWorkerId(machineIds.indexOf(machineId)))
                            .build(),
                    0);
        }
        ledger.applyListing(machineIds.stream().map(id -> describeMachine(id, false)).toList(), 0);
        fleet.findWorker(0).isReleased = true;
        ledger.observeWorkers(fleet.getWorkers(), 10);
        assertThat(ledger.deliverOrders(10).getTerminatedMachineIdsList()).isEmpty();

        ledger.observeWorkers(List.of(fleet.findWorker(2)), 20);

        assertThat(ledger.deliverOrders(20).getTerminatedMachineIdsList())
                .containsExactly("released");
        assertThat(ledger.deliverOrders(220).getTerminatedMachineIdsList())
                .containsExactly("released", "restarting");
    }
}
