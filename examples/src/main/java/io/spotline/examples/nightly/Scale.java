package io.spotline.examples.nightly;

import java.util.Locale;

/** The named input sizes. */
public enum Scale {
    TINY(20_000),
    SMALL(500_000),
    LARGE(16_000_000);

    private final long pairCount;

    Scale(long pairCount) {
        this.pairCount = pairCount;
    }

    /** Returns the scale with the lower-case {@code name}. */
    public static Scale parseName(String name) {
        for (Scale scale : values()) {
            if (scale.getName().equals(name)) {
                return scale;
            }
        }
        throw new IllegalArgumentException("scale must be tiny, small or large: " + name);
    }

    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }

    public long getPairCount() {
        return pairCount;
    }
}
