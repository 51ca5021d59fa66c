package io.spotline.coordinator.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Peer;
import io.spotline.protocol.message.PlanningError.Kind;
import io.spotline.protocol.message.PlanningOrder;
import io.spotline.protocol.message.PlanningReply;
import io.spotline.protocol.message.Registration;
import io.spotline.protocol.transport.ControlConnection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each worker is younger than the ones before it, and replies at once. */
@Timeout(60)
class PlanningWorkersTest {
    private static final long UPTIME_STEP_MICROS = 3_600_000_000L;
    private static final int BURST_WORKER_COUNT = 8;

    private final PlanningWorkers workers = new PlanningWorkers();
    private final List<Integer> orderedWorkerIds = new ArrayList<>();
    private int workerCount;

    private final class Planner implements ControlConnection<LeaderMessage> {
        final int workerId = workerCount++;
        final Consumer<Planner> behavior;
        long planningId;

        Planner(Consumer<Planner> behavior) {
            this.behavior = behavior;
        }

        @Override
        public void sendMessage(LeaderMessage message) {
            planningId = message.getPlanningOrder().getPlanningId();
            orderedWorkerIds.add(workerId);
            behavior.accept(this);
        }

        void replyWithPlan() {
            workers.handleReply(this, PlanningReply.newBuilder().setPlanningId(planningId).build());
        }

        void replyWithError(Kind kind, String message) {
            PlanningReply.Builder reply = PlanningReply.newBuilder().setPlanningId(planningId);
            reply.getErrorBuilder().setKind(kind).setMessage(message);
            workers.handleReply(this, reply.build());
        }

        @Override
        public void close() {
            workers.removeWorker(this);
        }

        @Override
        public String getRemoteAddress() {
            return "worker " + workerId;
        }
    }

    private void addWorkers(int count, Consumer<Planner> behavior) {
        for (int index = 0; index < count; index++) {
            Planner planner = new Planner(behavior);
            workers.addWorker(
                    planner,
                    Registration.newBuilder()
                            .setPeer(Peer.newBuilder().setWorkerId(planner.workerId))
                            .setHasPlanner(true)
                            .setUptimeMicros((100 - planner.workerId) * UPTIME_STEP_MICROS)
                            .build());
        }
    }

    private PlanningReply planOrder() throws InterruptedException {
        return workers.planOrder(PlanningOrder.getDefaultInstance());
    }

    @Test
    void countsNoLostWorker() throws Exception {
        addWorkers(BURST_WORKER_COUNT, Planner::close);
        addWorkers(1, Planner::replyWithPlan);

        assertThat(planOrder().hasError()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void refusesAnOrderOnlyIfItKeepsKillingItsWorkers(boolean isKilled) throws Exception {
        addWorkers(
                BURST_WORKER_COUNT,
                planner -> {
                    planner.close();
                    Registration.Builder successor = Registration.newBuilder();
                    successor
                            .getCrashBuilder()
                            .setPreviousWorkerId(planner.workerId)
                            .setCause("signal 9")
                            .setIsKilled(isKilled);
                    workers.addWorker(planner, successor.build());
                });
        addWorkers(1, Planner::replyWithPlan);

        assertThat(planOrder().getError().getMessage())
                .matches(isKilled ? "5 workers were killed .*signal 9" : "");
    }

    @Test
    void countsNoPlannerThatItsMachinesShutdownHasKilled() throws Exception {
        addWorkers(
                BURST_WORKER_COUNT,
                planner -> {
                    planner.replyWithError(Kind.KIND_PLANNER_LOST, "status 143");
                    planner.close();
                });
        addWorkers(1, Planner::replyWithPlan);

        assertThat(planOrder().hasError()).isFalse();
    }

    @Test
    void givesUpOnAnOrderThatCrashesEveryPlannerOfALargeFleet() throws Exception {
        addWorkers(50, planner -> planner.replyWithError(Kind.KIND_PLANNER_LOST, "status 137"));

        assertThat(planOrder().getError().getMessage()).contains("status 137");
        assertThat(orderedWorkerIds).containsExactly(0, 1, 2, 3, 4, 0);
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "KIND_REFUSED",
                "KIND_ACCESS_DENIED",
                "KIND_TIMEOUT",
                "KIND_STORE_UNREACHABLE"
            })
    void plansBesideAMisconfiguredWorkerAndThenAvoidsIt(Kind kind) throws Exception {
        addWorkers(1, planner -> planner.replyWithError(kind, "misconfigured"));
        addWorkers(2, Planner::replyWithPlan);

        assertThat(planOrder().hasError()).isFalse();
        assertThat(planOrder().hasError()).isFalse();
        assertThat(orderedWorkerIds).containsExactly(0, 1, 1);
    }

    @Test
    void refusesWithTheErrorThatTwoWorkersReport() throws Exception {
        addWorkers(1, planner -> planner.replyWithError(Kind.KIND_REFUSED, "no file matches"));
        addWorkers(3, planner -> planner.replyWithError(Kind.KIND_REFUSED, "unknown column"));

        assertThat(planOrder().getError().getMessage()).isEqualTo("unknown column");
        assertThat(orderedWorkerIds).containsExactly(0, 1, 2);
    }

    @Test
    void refusesWithoutConfirmationIfNoOtherWorkerCanGiveOne() throws Exception {
        addWorkers(1, planner -> planner.replyWithError(Kind.KIND_REFUSED, "unknown column"));
        assertThat(planOrder().getError().getMessage()).isEqualTo("unknown column");

        addWorkers(1, planner -> planner.replyWithError(Kind.KIND_STORE_UNREACHABLE, "no route"));
        assertThat(planOrder().getError().getMessage()).isEqualTo("unknown column");

        addWorkers(1, Planner::close);
        assertThat(planOrder().getError().getMessage()).isEqualTo("unknown column");
    }
}
