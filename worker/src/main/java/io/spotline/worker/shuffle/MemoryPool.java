package io.spotline.worker.shuffle;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap memory for fetched input, within a budget. Slabs outlive tasks, because new memory costs
 * page faults and freeing a shared arena stops every thread. Allocation is first fit, which keeps
 * reusing the same pages, and never waits. Thread-safe.
 */
public final class MemoryPool {
    private static final int PAGE_BYTES = 4 << 10;
    private static final long MIN_SLAB_BYTES = 8 << 20;
    // ByteBuffer views cannot exceed 2 GiB.
    private static final long MAX_ALLOCATION_BYTES = 1 << 30;

    private final long budgetBytes;
    private final List<Slab> slabs = new ArrayList<>();
    private long slabBytes;

    private record Slab(Arena arena, MemorySegment memory, BitSet usedPages) {}

    public MemoryPool(long budgetBytes) {
        this.budgetBytes = budgetBytes / PAGE_BYTES * PAGE_BYTES;
    }

    public long getBudgetBytes() {
        return budgetBytes;
    }

    /** Returns memory with arbitrary content, or null if the budget has no room. */
    @SuppressWarnings("MustBeClosedChecker") // releaseEmptySlabs closes the arenas.
    public synchronized @Nullable MemorySegment allocateMemory(long byteCount) {
        if (byteCount <= 0 || byteCount > Math.min(budgetBytes, MAX_ALLOCATION_BYTES)) {
            return null;
        }
        for (Slab slab : slabs) {
            MemorySegment memory = allocateFromSlab(slab, byteCount);
            if (memory != null) {
                return memory;
            }
        }
        long requiredBytes = (long) countPages(byteCount) * PAGE_BYTES;
        if (budgetBytes - slabBytes < requiredBytes) {
            releaseEmptySlabs();
        }
        // The headroom lets the slab serve the slightly larger input of a later task.
        long newSlabBytes =
                Math.min(budgetBytes - slabBytes, Math.max(MIN_SLAB_BYTES, 2 * requiredBytes));
        if (newSlabBytes < requiredBytes) {
            return null;
        }
        Arena arena = Arena.ofShared();
        Slab slab = new Slab(arena, arena.allocate(newSlabBytes, Long.BYTES), new BitSet());
        slabs.add(slab);
        slabBytes += newSlabBytes;
        return allocateFromSlab(slab, byteCount);
    }

    private static @Nullable MemorySegment allocateFromSlab(Slab slab, long byteCount) {
        int pageCount = countPages(byteCount);
        int slabPageCount = countPages(slab.memory().byteSize());
        BitSet usedPages = slab.usedPages();
        int firstPage = usedPages.nextClearBit(0);
        while (firstPage + pageCount <= slabPageCount) {
            int nextUsedPage = usedPages.nextSetBit(firstPage);
            if (nextUsedPage < 0 || nextUsedPage >= firstPage + pageCount) {
                usedPages.set(firstPage, firstPage + pageCount);
                return slab.memory().asSlice((long) firstPage * PAGE_BYTES, byteCount);
            }
            firstPage = usedPages.nextClearBit(nextUsedPage);
        }
        return null;
    }

    /** Takes back a segment that {@link #allocateMemory} returned. */
    public synchronized void freeMemory(MemorySegment memory) {
        for (Slab slab : slabs) {
            long offset = memory.address() - slab.memory().address();
            if (offset >= 0 && offset < slab.memory().byteSize()) {
                int firstPage = (int) (offset / PAGE_BYTES);
                slab.usedPages().clear(firstPage, firstPage + countPages(memory.byteSize()));
                return;
            }
        }
        throw new IllegalArgumentException(memory + " is not from this pool");
    }

    /** Returns unused slabs to the operating system. */
    public synchronized void releaseEmptySlabs() {
        slabs.removeIf(
                slab -> {
                    if (!slab.usedPages().isEmpty()) {
                        return false;
                    }
                    slabBytes -= slab.memory().byteSize();
                    slab.arena().close();
                    return true;
                });
    }

    private static int countPages(long byteCount) {
        return (int) Math.ceilDiv(byteCount, PAGE_BYTES);
    }
}
