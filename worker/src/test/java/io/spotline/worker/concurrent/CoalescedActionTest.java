package io.spotline.worker.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CoalescedActionTest {
    @Test
    void runsOnceAfterEachBatchOfRequests() {
        EmbeddedChannel channel = new EmbeddedChannel();
        List<Throwable> failures = new ArrayList<>();
        AtomicInteger runCount = new AtomicInteger();
        try (WorkerLoop loop = new WorkerLoop(channel.eventLoop(), failures::add)) {
            CoalescedAction action = new CoalescedAction(loop, runCount::incrementAndGet);
            for (int batchCount = 1; batchCount <= 3; batchCount++) {
                for (int index = 0; index < 10_000; index++) {
                    action.requestRun();
                }
                channel.advanceTimeBy(1, TimeUnit.SECONDS);
                channel.runPendingTasks();

                assertThat(runCount).hasValue(batchCount);
            }
        }
        assertThat(failures).isEmpty();
    }
}
