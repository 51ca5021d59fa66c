package io.spotline.scheduler;

import java.util.Arrays;
import java.util.Locale;

/** The protection policies. All but {@link #ADAPTIVE} are fixed. */
public enum PolicyKind {
    /** Chooses copy counts and checkpoints from the observed rates and costs. */
    ADAPTIVE,
    /** Like {@link #ADAPTIVE}, but no stage is striped. */
    ADAPTIVE_DIRECT,
    /** Like {@link #ADAPTIVE}, but every stage that can have a grid gets one. */
    ADAPTIVE_GRID,
    /** No copies and no checkpoints. */
    LINEAGE,
    /** Like {@link #LINEAGE}, and cheap stages are deleted once read. For reliable workers. */
    NONE,
    /** Checkpoints every stage. */
    CHECKPOINT_ALL,
    /** Checkpoints at Young's interval for the whole fleet's time between failures. */
    YOUNG_DALY,
    /** Adaptive checkpoints without copies. */
    CHECKPOINT_ONLY,
    /** Two copies of each partition, with adaptive checkpoints. */
    COPIES_2,
    /** Three copies of each partition, with adaptive checkpoints. */
    COPIES_3;

    /** Returns the copy count of a fixed policy; 0 if it neither copies nor drains. */
    public int getFixedCopyCount() {
        return switch (this) {
            case COPIES_2 -> 2;
            case COPIES_3 -> 3;
            case ADAPTIVE,
                    ADAPTIVE_DIRECT,
                    ADAPTIVE_GRID,
                    LINEAGE,
                    NONE,
                    CHECKPOINT_ALL,
                    YOUNG_DALY,
                    CHECKPOINT_ONLY ->
                    0;
        };
    }

    /** Returns whether the cost model chooses the copy counts. */
    public boolean isAdaptive() {
        return this == ADAPTIVE || this == ADAPTIVE_DIRECT || this == ADAPTIVE_GRID;
    }

    public boolean makesCopies() {
        return isAdaptive() || getFixedCopyCount() > 0;
    }

    /** Returns the name on the command line, such as {@code copies-2}. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    /** Returns the policy called {@code name}, or {@link #ADAPTIVE} if {@code name} is empty. */
    public static PolicyKind parseName(String name) {
        for (PolicyKind kind : values()) {
            if (name.isEmpty() || kind.getName().equals(name)) {
                return kind;
            }
        }
        throw new IllegalArgumentException(
                "unknown policy '"
                        + name
                        + "'; expected one of "
                        + Arrays.stream(values()).map(PolicyKind::getName).toList());
    }
}
