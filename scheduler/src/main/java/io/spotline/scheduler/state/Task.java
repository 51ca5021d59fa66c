package io.spotline.scheduler.state;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The computation of one {@link Partition}: its attempts, their failures and their inputs. */
public final class Task {
    public final StageRun stage;
    public final int index;
    public final Partition partition;

    /** The position in the order in which the stage's tasks are leased. */
    public int rank;

    /** Immutable and replaced on change: most are empty, and there are millions. */
    public List<Attempt> attempts = List.of();

    /** Whether this task counts as a demand on the partitions that it reads. */
    boolean demandsInputs;

    public @Nullable TaskFailures failures;

    Task(Partition partition) {
        this.partition = partition;
        stage = partition.stage;
        index = partition.index;
    }

    /** Returns whether one of the attempts has all of its inputs. */
    public boolean hasFetchedInputs() {
        for (Attempt attempt : attempts) {
            if (attempt.hasFetchedInputs) {
                return true;
            }
        }
        return false;
    }
}
