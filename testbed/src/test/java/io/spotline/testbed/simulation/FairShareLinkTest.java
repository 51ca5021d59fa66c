package io.spotline.testbed.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FairShareLinkTest {
    private final EventQueue clock = new EventQueue(0);
    private final Map<String, Double> endSeconds = new HashMap<>();

    @Test
    void sharesBandwidthEquallyUpToTheFlowLimit() {
        FairShareLink link = new FairShareLink(clock, 100, 80);
        startFlow(link, "long", 260);
        clock.scheduleAt(1, () -> startFlow(link, "short", 100));
        clock.runUntil(() -> false, 100);
        assertThat(endSeconds.get("short")).isCloseTo(3, within(1e-3));
        assertThat(endSeconds.get("long")).isCloseTo(4, within(1e-3));
        assertThat(link.getTransferredBytes()).isCloseTo(360, within(1e-3));
    }

    @Test
    void cancelledFlowReleasesItsShare() {
        FairShareLink link = new FairShareLink(clock, 100, 100);
        FairShareLink.Flow flow = startFlow(link, "cancelled", 1000);
        startFlow(link, "remaining", 200);
        clock.runUntil(() -> false, 2);
        assertThat(link.cancelFlow(flow)).isCloseTo(100, within(1e-3));
        clock.runUntil(() -> false, 100);
        assertThat(endSeconds).containsOnlyKeys("remaining");
        assertThat(endSeconds.get("remaining")).isCloseTo(3, within(1e-3));
    }

    private FairShareLink.Flow startFlow(FairShareLink link, String name, double byteCount) {
        return link.startFlow(byteCount, () -> endSeconds.put(name, clock.getNowSeconds()));
    }
}
