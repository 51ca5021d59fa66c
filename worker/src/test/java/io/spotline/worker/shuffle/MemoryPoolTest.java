package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class MemoryPoolTest {
    private static final int BUDGET_BYTES = 20 << 20;

    /** A positive operation allocates that many bytes, and any other frees an allocation. */
    @Property(tries = 50)
    void allocationsAreDisjointAndWithinTheBudget(
            @ForAll @Size(max = 100)
                    List<@IntRange(min = -4 << 20, max = 9 << 20) Integer> operations) {
        MemoryPool pool = new MemoryPool(BUDGET_BYTES);
        List<MemorySegment> live = new ArrayList<>();
        for (int operation : operations) {
            MemorySegment memory = pool.allocateMemory(operation);
            if (memory != null) {
                assertThat(memory.byteSize()).isEqualTo(operation);
                assertThat(live).noneMatch(other -> other.asOverlappingSlice(memory).isPresent());
                live.add(memory);
            } else if (!live.isEmpty()) {
                pool.freeMemory(live.remove(Math.floorMod(operation, live.size())));
            }
            assertThat(live.stream().mapToLong(MemorySegment::byteSize).sum())
                    .isLessThanOrEqualTo(BUDGET_BYTES);
        }
        live.forEach(pool::freeMemory);
        MemorySegment wholeBudget = pool.allocateMemory(BUDGET_BYTES);
        assertThat(wholeBudget).isNotNull();
        pool.freeMemory(wholeBudget);
        pool.releaseEmptySlabs();
    }
}
