package io.spotline.execution.jvm;

import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.foreign.MemorySegment;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class InliningLimitsTest {
    private final MemorySegment variable = new HotSpotFlags().findVariable("FreqInlineSize");
    private final long initialLimit = variable.get(JAVA_LONG, 0);

    @BeforeEach
    void lowerLimit() {
        variable.set(JAVA_LONG, 0, 100);
    }

    @AfterEach
    void restoreLimit() {
        variable.set(JAVA_LONG, 0, initialLimit);
    }

    @Test
    void raisesLimitsWhileAnyJobIsLong() {
        try (InliningLimits first = new InliningLimits()) {
            try (InliningLimits second = new InliningLimits()) {
                first.addTaskTime(Duration.ofMinutes(3));
                second.addTaskTime(Duration.ofMinutes(3));
                assertThat(readLimit()).isEqualTo("100");

                second.addTaskTime(Duration.ofMinutes(3));
                assertThat(readLimit()).isEqualTo("325");
                first.addTaskTime(Duration.ofMinutes(3));
            }
            assertThat(readLimit()).isEqualTo("325");
        }
        assertThat(readLimit()).isEqualTo("100");
    }

    @Test
    void ignoresTasksThatEndAfterTheirJob() {
        InliningLimits limits = new InliningLimits();
        limits.close();

        limits.addTaskTime(Duration.ofHours(1));

        assertThat(readLimit()).isEqualTo("100");
    }

    private static String readLimit() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("FreqInlineSize")
                .getValue();
    }
}
