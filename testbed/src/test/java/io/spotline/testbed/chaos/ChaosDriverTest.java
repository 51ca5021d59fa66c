package io.spotline.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.testbed.trace.Trace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ChaosDriverTest {
    private static final ReplayConfig FIRST_EIGHT_SLOTS = new ReplayConfig(1000, 0, 8, true);

    @TempDir private Path directory;

    @Test
    void ordersTheStepsOfOneSlot() throws Exception {
        RecordingTarget target = new RecordingTarget();
        replayTrace(
                "10,pause,3,5\n50,revoke,3,30\n60,restore,3,\n70,revoke,3,30\n",
                FIRST_EIGHT_SLOTS,
                target);

        assertThat(String.join(", ", target.calls))
                .isEqualTo("pause 3, resume 3, notice 3, kill 3, start 3, notice 3, kill 3");
    }

    @Test
    void skipsOtherDriversSlotsAndPrices() throws Exception {
        RecordingTarget target = new RecordingTarget();
        replayTrace(
                "0,price,1,0.25\n1,revoke,7,0\n1,revoke,8,0\n1,revoke,10,0\n2,price,1,0.5\n",
                new ReplayConfig(1000, 8, 2, false),
                target);

        assertThat(target.calls).containsExactly("kill 8");
    }

    @Test
    void replacesTheKilledLeaderAfterItsScaledDelay() throws Exception {
        RecordingTarget target = new RecordingTarget();
        replayTrace("0,price,1,0.25\n10,kill_leader,,200\n", FIRST_EIGHT_SLOTS, target);

        assertThat(target.calls).containsExactly("price 1 0.25", "kill leader", "coordinator 2");
        List<String> rows = Files.readAllLines(directory.resolve("faults.csv"));
        assertThat(rows).hasSize(4);
        double killSeconds = Double.parseDouble(rows.get(2).split(",", -1)[0]);
        double restoreSeconds = Double.parseDouble(rows.get(3).split(",", -1)[0]);
        assertThat(restoreSeconds - killSeconds).isBetween(0.198, 0.202);
    }

    @Test
    void blockedPriceDoesNotDelayRevocation() throws Exception {
        CountDownLatch workerKilled = new CountDownLatch(1);
        RecordingTarget target =
                new RecordingTarget() {
                    @Override
                    public void setPrice(int pool, double price) throws InterruptedException {
                        workerKilled.await();
                        super.setPrice(pool, price);
                    }

                    @Override
                    public void killWorker(int slot) throws IOException {
                        super.killWorker(slot);
                        workerKilled.countDown();
                    }
                };
        replayTrace("1,price,0,0.5\n20,revoke,0,0\n", FIRST_EIGHT_SLOTS, target);

        assertThat(target.calls).containsExactly("kill 0", "price 0 0.5");
    }

    @Test
    void logsAFailedStepAndContinues() throws Exception {
        RecordingTarget target =
                new RecordingTarget() {
                    @Override
                    public void killWorker(int slot) throws IOException {
                        throw new IOException("injected failure");
                    }
                };
        int failedStepCount =
                replayTrace("1,revoke,0,0\n2,restore,0,\n", FIRST_EIGHT_SLOTS, target);

        assertThat(failedStepCount).isEqualTo(1);
        assertThat(target.calls).containsExactly("start 0");
        assertThat(directory.resolve("faults.csv")).content().contains("revoke,0,0.000,failed");
    }

    private int replayTrace(String rows, ReplayConfig config, ChaosTarget target) throws Exception {
        Path tracePath = directory.resolve("trace.csv");
        Files.writeString(tracePath, "time_s,event,target,value\n" + rows);
        Trace trace = Trace.readTrace(tracePath);
        try (var driver = new ChaosDriver(trace, config, target, directory.resolve("faults.csv"))) {
            driver.setInitialPrices();
            driver.startReplay(Instant.now());
            driver.awaitReplay();
            return driver.getFailedStepCount();
        }
    }

    private static class RecordingTarget implements ChaosTarget {
        final List<String> calls = new CopyOnWriteArrayList<>();

        @Override
        public void sendNotice(int slot) {
            calls.add("notice " + slot);
        }

        @Override
        public void killWorker(int slot) throws IOException {
            calls.add("kill " + slot);
        }

        @Override
        public void startWorker(int slot) {
            calls.add("start " + slot);
        }

        @Override
        public void pauseWorker(int slot) {
            calls.add("pause " + slot);
        }

        @Override
        public void resumeWorker(int slot) {
            calls.add("resume " + slot);
        }

        @Override
        public void setPrice(int pool, double price) throws InterruptedException {
            calls.add("price " + pool + " " + price);
        }

        @Override
        public OptionalInt killLeader() {
            calls.add("kill leader");
            return OptionalInt.of(2);
        }

        @Override
        public void startCoordinator(int coordinatorIndex) {
            calls.add("coordinator " + coordinatorIndex);
        }
    }
}
