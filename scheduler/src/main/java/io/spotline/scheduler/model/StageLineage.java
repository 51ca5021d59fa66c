package io.spotline.scheduler.model;

import java.util.BitSet;

/** Which partitions of one stage are lost or demanded, and whether a rebuild can reach it. */
public final class StageLineage {
    /** The partitions that are not available. */
    public final BitSet missingIndexes = new BitSet();

    /** The tasks that wait for a lease, by {@link Task#rank}. */
    public final BitSet runnableRanks = new BitSet();

    /** The tasks, by index, that wait for the scan of the sequential split before theirs. */
    public final BitSet scanWaitingIndexes = new BitSet();

    /** The partitions that wait for a restore. */
    public final BitSet restorableIndexes = new BitSet();

    /** The number of output edges that demand every partition. */
    int wideDemandCount;

    /** Whether a first run or a rebuild of this stage could still read its inputs. */
    public boolean retainsInputs = true;

    /** Whether the stage will never run again, whether it has completed or not. */
    public boolean isAbandoned;

    /** The number of output edges whose consumer no longer retains its inputs. */
    public int releasedConsumerCount;

    /** Whether the stage yields the disks to the rebuilds of stages that were completed earlier. */
    public boolean yieldsToEarlierStages;

    /** Returns whether a consumer needs every partition. */
    public boolean hasWideDemand() {
        return wideDemandCount > 0;
    }
}
