package io.spotline.testbed.simulation;

/**
 * The object store.
 *
 * @param bytesPerSecond the cap of checkpoint and output traffic
 * @param inputBytesPerSecond the cap of input reads, or 0 if they share the other cap
 * @param shardCount the machines of a stand-in store, each with an equal part of the caps
 */
public record StoreProfile(
        double bytesPerSecond, double inputBytesPerSecond, double latencySeconds, int shardCount) {
    public static final StoreProfile SPLIT = new StoreProfile(2e9, 20e9, 0.1);
    public static final StoreProfile SHARED = new StoreProfile(2e9, 0, 0.1);

    public StoreProfile(double bytesPerSecond, double inputBytesPerSecond, double latencySeconds) {
        this(bytesPerSecond, inputBytesPerSecond, latencySeconds, 1);
    }

    public boolean isShared() {
        return inputBytesPerSecond == 0;
    }

    public String getName() {
        return isShared() ? "shared" : "split";
    }
}
