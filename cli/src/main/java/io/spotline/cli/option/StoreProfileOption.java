package io.spotline.cli.option;

import picocli.CommandLine.Option;

/** Selects whether input reads count against the store's bandwidth cap. */
public final class StoreProfileOption {
    /** The values of {@code --store-profile}. */
    public enum Profile {
        SPLIT,
        SHARED
    }

    @Option(
            names = "--store-profile",
            paramLabel = "split|shared",
            description =
                    "split (default): input has its own cap, 10 times that of checkpoints and"
                            + " output. shared: all have one cap.")
    private Profile profile = Profile.SPLIT;

    public boolean isShared() {
        return profile == Profile.SHARED;
    }
}
