package io.spotline.coordinator.tenure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;

class SchedulerFailuresTest {
    /** Returns which of the jobs 1 to 3 are left after 100 schedulers. */
    private static List<Long> runSchedulers(BiPredicate<Integer, List<Long>> schedulerThrows) {
        SchedulerFailures failures = new SchedulerFailures();
        List<Long> jobIds = new ArrayList<>(List.of(1L, 2L, 3L));
        for (int index = 0; index < 100; index++) {
            List<Long> includedJobIds = new ArrayList<>(jobIds);
            includedJobIds.removeAll(failures.getExcludedJobIds());
            if (schedulerThrows.test(index, includedJobIds)) {
                failures.recordFailure("exception", jobIds);
            } else {
                failures.recordStableRun(jobIds).ifPresent(jobIds::remove);
            }
        }
        return jobIds;
    }

    @Test
    void findsEveryJobThatCausesTheFailures() {
        assertThat(runSchedulers((_, jobIds) -> jobIds.contains(1L))).containsExactly(2L, 3L);
        assertThat(runSchedulers((_, jobIds) -> jobIds.contains(1L) || jobIds.contains(3L)))
                .containsExactly(2L);
    }

    @Test
    void failsNoJobForAnotherCause() {
        assertThat(runSchedulers((_, _) -> true)).hasSize(3);
        assertThat(runSchedulers((_, jobIds) -> !jobIds.isEmpty())).hasSize(3);
        assertThat(runSchedulers((index, _) -> index < 4)).hasSize(3);
    }
}
