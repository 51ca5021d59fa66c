package io.spotline.worker.job;

import static io.spotline.testsupport.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.spotline.protocol.message.CommandResources;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.worker.concurrent.WorkerLoop;
import io.spotline.worker.process.JobIdentity;
import io.spotline.worker.process.Supervisor;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The order in which a worker with 4 slots and 16 bytes of command memory starts its tasks. */
class SlotPoolTest {
    private static final long REBUILD_PRIORITY = -(1L << 32);

    private final SlotPool pool =
            new SlotPool(4, 4, 16, Supervisor.createAbsent().getCrashRecord());
    private final JobThreads threads =
            new JobThreads(
                    new WorkerLoop(new EmbeddedChannel().eventLoop(), _ -> {}),
                    new JobIdentity(Path.of("job.jar")));
    private final Map<String, SlotPool.Ticket> ticketsByName = new HashMap<>();
    private final Set<String> startedNames = ConcurrentHashMap.newKeySet();
    private final Semaphore endPermits = new Semaphore(0);

    @AfterEach
    void endTasks() {
        endPermits.release(ticketsByName.size());
        pool.close();
    }

    @Test
    void countsAnAbandonedTaskAsBlockedOnlyDuringItsCallOnAMount() throws Exception {
        submitTask("reading", 1, 0, 0);
        submitTask("looping", 1, 0, 0);
        assertStarted("reading", "looping");
        AtomicBoolean hasPendingCall = new AtomicBoolean(true);
        pool.abandonTask(ticketsByName.get("reading"), hasPendingCall::get);
        pool.abandonTask(ticketsByName.get("looping"), () -> false);

        assertThat(pool.countBlockedTasks()).isOne();
        hasPendingCall.set(false);
        assertThat(pool.countBlockedTasks()).isZero();
        assertThat(pool.countAbandonedTasks()).isEqualTo(2);
    }

    @Test
    void startsOrdinaryTasksBesideCommandThatWaitsForMemory() throws Exception {
        submitTask("first", 1, 12, 0);
        submitTask("second", 1, 12, 0);
        submitTask("small", 1, 1, 0);
        submitTask("ordinary", 1, 0, 0);

        assertStarted("first", "ordinary");
        assertQueued("second", "small");
    }

    @Test
    void collectsSlotsForCommandDespiteMoreUrgentTasks() throws Exception {
        submitTask("running", 1, 0, 0);
        submitTask("command", 4, 0, 0);
        submitTask("urgent", 1, 0, -9);
        freeSlots("running");

        assertStarted("running", "command");
        assertQueued("urgent");
    }

    @Test
    void startsOrdinaryTaskBeforeLaterCommand() throws Exception {
        submitTask("first", 4, 0, -9);
        submitTask("ordinary", 1, 0, 0);
        submitTask("second", 4, 0, -9);
        freeSlots("first");

        assertStarted("first", "ordinary");
        assertQueued("second");
    }

    @Test
    void startsOneRebuildBesideCommandWithAllCores() throws Exception {
        submitTask("first", 4, 0, 0);
        submitTask("second", 4, 0, 0);
        submitTask("rebuild", 1, 0, REBUILD_PRIORITY);
        submitTask("later rebuild", 1, 0, REBUILD_PRIORITY);

        assertStarted("first", "rebuild");
        assertQueued("later rebuild", "second");
    }

    @Test
    void givesFreedMemoryToRebuildFirst() throws Exception {
        submitTask("first", 1, 12, 0);
        submitTask("second", 1, 12, 0);
        submitTask("rebuild", 1, 12, REBUILD_PRIORITY);
        freeSlots("first");

        assertStarted("first", "rebuild");
        assertQueued("second");
    }

    private void submitTask(String name, int coreCount, long memoryBytes, long priority) {
        ticketsByName.put(
                name,
                pool.submitTask(
                        TaskSpec.newBuilder().setPriority(priority).build(),
                        CommandResources.newBuilder()
                                .setCoreCount(coreCount)
                                .setMemoryBytes(memoryBytes)
                                .build(),
                        threads,
                        () -> {
                            startedNames.add(name);
                            endPermits.acquireUninterruptibly();
                        }));
    }

    private void freeSlots(String name) {
        pool.yieldSlot(ticketsByName.get(name));
    }

    private void assertStarted(String... names) throws Exception {
        waitUntil("the tasks have started", () -> startedNames.equals(Set.of(names)));
    }

    /** Removes the tasks, the last first, so that no removal starts another. */
    private void assertQueued(String... names) {
        assertThat(List.of(names).reversed())
                .allMatch(name -> pool.removeTask(ticketsByName.get(name)));
    }
}
