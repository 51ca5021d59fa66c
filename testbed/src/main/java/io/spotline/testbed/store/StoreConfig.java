package io.spotline.testbed.store;

import io.spotline.storage.s3.S3Config.AccessKey;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link StoreServer}.
 *
 * @param directory holds one subdirectory per bucket
 * @param port 0 selects a free port
 * @param accessKey the key with which every request must be signed
 * @param buckets created at the start unless they exist
 * @param mountedDirectories existing directories that are served in place, read-only, by bucket
 * @param capOwner another shard with the same caps, whose bandwidth this one shares
 * @param latency added to every request
 * @param requestLog a file to which one JSON line per request is appended
 */
public record StoreConfig(
        Path directory,
        String host,
        int port,
        AccessKey accessKey,
        Set<String> buckets,
        Map<String, Path> mountedDirectories,
        List<BandwidthCap> bandwidthCaps,
        @Nullable URI capOwner,
        Duration latency,
        @Nullable Path requestLog) {
    /**
     * A limit on the sum of uploads to and downloads from a group of buckets.
     *
     * @param buckets empty for all buckets that no other cap names
     */
    public record BandwidthCap(Set<String> buckets, double bytesPerSecond) {
        public BandwidthCap {
            if (!(bytesPerSecond > 0)) {
                throw new IllegalArgumentException(
                        "bytesPerSecond=" + bytesPerSecond + " must be positive");
            }
        }
    }

    /** Starts with loopback, a free port, no buckets, no caps, no latency and no log. */
    public static Builder createBuilder(Path directory, AccessKey accessKey) {
        return new Builder(directory, accessKey);
    }

    /** Builds a {@link StoreConfig}. */
    public static final class Builder {
        private final Path directory;
        private final AccessKey accessKey;
        private final Set<String> buckets = new LinkedHashSet<>();
        private final Map<String, Path> mountedDirectories = new LinkedHashMap<>();
        private final List<BandwidthCap> bandwidthCaps = new ArrayList<>();
        private String host = "127.0.0.1";
        private int port;
        private @Nullable URI capOwner;
        private Duration latency = Duration.ZERO;
        private @Nullable Path requestLog;

        private Builder(Path directory, AccessKey accessKey) {
            this.directory = directory;
            this.accessKey = accessKey;
        }

        public Builder setAddress(String host, int port) {
            this.host = host;
            this.port = port;
            return this;
        }

        public Builder addBucket(String bucket) {
            buckets.add(bucket);
            return this;
        }

        public Builder mountDirectory(String bucket, Path existingDirectory) {
            mountedDirectories.put(bucket, existingDirectory);
            return this;
        }

        /** Adds one cap that {@code cappedBuckets} share; if there are none, all other buckets. */
        public Builder addBandwidthCap(double bytesPerSecond, String... cappedBuckets) {
            bandwidthCaps.add(new BandwidthCap(Set.of(cappedBuckets), bytesPerSecond));
            return this;
        }

        public Builder setCapOwner(@Nullable URI capOwner) {
            if (capOwner != null
                    && (!"http".equals(capOwner.getScheme()) || capOwner.getHost() == null)) {
                throw new IllegalArgumentException(
                        "capOwner=" + capOwner + " must have the form http://HOST:PORT");
            }
            this.capOwner = capOwner;
            return this;
        }

        public Builder setLatency(Duration latency) {
            this.latency = latency;
            return this;
        }

        public Builder setRequestLog(@Nullable Path requestLog) {
            this.requestLog = requestLog;
            return this;
        }

        public StoreConfig buildConfig() {
            return new StoreConfig(
                    directory,
                    host,
                    port,
                    accessKey,
                    Set.copyOf(buckets),
                    Map.copyOf(mountedDirectories),
                    List.copyOf(bandwidthCaps),
                    capOwner,
                    latency,
                    requestLog);
        }
    }
}
