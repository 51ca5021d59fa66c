package io.spotline.coordinator.replication;

import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.client.RaftClientConfigKeys;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.server.RaftServerConfigKeys.Snapshot;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/**
 * The settings of one member's Ratis server and clients.
 *
 * @param snapshotInterval the number of Raft entries between snapshots
 */
public record RaftSettings(
        CoordinatorAddress address,
        Credentials credentials,
        Duration electionTimeout,
        int snapshotInterval) {
    public static final int DEFAULT_SNAPSHOT_INTERVAL = 4096;

    /** Commands are split into entries of this size, so that none delays a heartbeat for long. */
    static final int FRAGMENT_BYTES = 1 << 20;

    static final SizeInBytes MAX_ENTRY_SIZE = SizeInBytes.valueOf(2L * FRAGMENT_BYTES);
    static final long SEGMENT_BYTES = 4L * FRAGMENT_BYTES;

    /** Returns the silence after which a leader abandons a joining member. */
    Duration getStagingTimeout() {
        return electionTimeout.multipliedBy(6);
    }

    RaftProperties createServerProperties(Path storageDirectory) {
        RaftProperties properties = new RaftProperties();
        RaftServerConfigKeys.setStorageDir(properties, List.of(storageDirectory.toFile()));
        GrpcConfigKeys.Server.setHost(properties, address.host());
        GrpcConfigKeys.Server.setPort(properties, address.getRaftPort());

        Rpc.setTimeoutMin(properties, scaleElectionTimeout(1));
        Rpc.setTimeoutMax(properties, scaleElectionTimeout(2));
        // The pre-vote keeps an early first election from deposing a live leader.
        Rpc.setFirstElectionTimeoutMin(properties, scaleElectionTimeout(0.1));
        Rpc.setFirstElectionTimeoutMax(properties, scaleElectionTimeout(1));
        // By default a leader that lost its quorum stays out of elections for 10 s, a pause of
        // 60 s closes the server, and a leader retries an unreachable follower only every 5 s.
        LeaderElection.setLeaderStepDownWaitTime(properties, scaleElectionTimeout(4));
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.ONE_DAY);
        Log.Appender.setRetryPolicy(properties, "10ms,5, 200ms," + Integer.MAX_VALUE / 2);

        RaftServerConfigKeys.setStagingCatchupGap(properties, 16);
        RaftServerConfigKeys.setStagingTimeout(properties, convertDuration(getStagingTimeout()));

        Log.Appender.setBufferByteLimit(properties, MAX_ENTRY_SIZE);
        Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.valueOf(FRAGMENT_BYTES));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(3L * FRAGMENT_BYTES));
        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(SEGMENT_BYTES));
        // A power loss can tear the last entry. A truncated log is treated like an outdated disk.
        Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.WARN_AND_RETURN);
        Log.setSegmentCacheNumMax(properties, 2);
        Log.setPurgeUptoSnapshotIndex(properties, true);
        Log.setPurgeGap(properties, snapshotInterval);
        Snapshot.setAutoTriggerEnabled(properties, true);
        Snapshot.setAutoTriggerThreshold(properties, snapshotInterval);
        Snapshot.setRetentionFileNum(properties, 2);
        Snapshot.setTriggerWhenStopEnabled(properties, false);
        return properties;
    }

    RaftProperties createClientProperties(Duration requestTimeout) {
        RaftProperties properties = new RaftProperties();
        RaftClientConfigKeys.Rpc.setRequestTimeout(properties, convertDuration(requestTimeout));

        return properties;
    }

    Parameters createTlsParameters() {
        Parameters parameters = new Parameters();
        GrpcConfigKeys.TLS.setConf(
                parameters,
                GrpcTlsConfig.newBuilder()
                        .setKeyManager(credentials.createKeyManagerFactory().getKeyManagers()[0])
                        .setTrustManager(credentials.createTrustManager())
                        .setMutualTls(true)
                        .build());
        return parameters;
    }

    private TimeDuration scaleElectionTimeout(double factor) {
        return convertDuration(electionTimeout).multiply(factor);
    }

    private static TimeDuration convertDuration(Duration duration) {
        return TimeDuration.valueOf(duration.toMillis(), TimeUnit.MILLISECONDS);
    }
}
