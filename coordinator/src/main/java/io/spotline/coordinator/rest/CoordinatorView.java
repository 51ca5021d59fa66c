package io.spotline.coordinator.rest;

import io.spotline.coordinator.leader.LeaderService;
import io.spotline.coordinator.metadata.MetadataState;
import io.spotline.coordinator.replication.NotLeaderException;
import io.spotline.protocol.CoordinatorAddress;
import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.ConnectionCounts;
import io.spotline.protocol.message.CoordinatorStatus;
import java.io.IOException;
import java.util.Optional;

/** What the API needs to know about the coordinator that serves it. */
public interface CoordinatorView {
    /** Returns empty unless this coordinator leads. */
    Optional<LeaderService> findLeaderService();

    default LeaderService getLeaderService() throws NotLeaderException {
        return findLeaderService()
                .orElseThrow(() -> new NotLeaderException("this coordinator does not lead"));
    }

    /** Returns the last known leader, if that is another coordinator. */
    Optional<CoordinatorAddress> findOtherLeader();

    /** Returns this coordinator's replica, which may be outdated. */
    Optional<MetadataState> findLocalState();

    CoordinatorStatus getStatus();

    ConnectionCounts countConnections();

    /** Returns {@code status} with the coordinators' releases and the refused processes. */
    ClusterStatus addReleases(ClusterStatus status);

    /** Throws unless this coordinator can read from and write to the cluster's store. */
    void probeStore() throws IOException;
}
