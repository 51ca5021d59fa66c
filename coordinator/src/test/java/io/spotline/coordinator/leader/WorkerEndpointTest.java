package io.spotline.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.protocol.Releases;
import io.spotline.protocol.message.LeaderMessage;
import io.spotline.protocol.message.Standby;
import io.spotline.protocol.message.WorkerMessage;
import io.spotline.protocol.transport.ControlConnection;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class WorkerEndpointTest {
    private final WorkerEndpoint follower = new WorkerEndpoint(Optional::empty, new PeerReleases());

    private static final class FakeConnection implements ControlConnection<LeaderMessage> {
        boolean isIdle;
        boolean isResponsive = true;

        @Override
        public void sendMessage(LeaderMessage message) {}

        @Override
        public void setIdle(boolean isIdle) {
            this.isIdle = isIdle;
        }

        @Override
        public boolean isResponsive() {
            return isResponsive;
        }

        @Override
        public void close() {}

        @Override
        public String getRemoteAddress() {
            return "fake";
        }
    }

    private FakeConnection connectStandby(long workerId) {
        FakeConnection connection = new FakeConnection();
        Standby.Builder standby =
                Standby.newBuilder().setWorkerId(workerId).setRelease(Releases.CURRENT);
        follower.onMessage(connection, WorkerMessage.newBuilder().setStandby(standby).build());
        return connection;
    }

    @Test
    void followerIdlesTheConnectionsOfWorkersButNotOfCoordinators() {
        assertThat(connectStandby(1).isIdle).isTrue();
        assertThat(connectStandby(0).isIdle).isFalse();
    }

    @Test
    void followerDoesNotCountASilentWorkerWhoseConnectionIsOpen() {
        connectStandby(1);
        FakeConnection silentConnection = connectStandby(2);
        assertThat(follower.countConnectedWorkers()).isEqualTo(2);

        silentConnection.isResponsive = false;

        assertThat(follower.countConnectedWorkers()).isEqualTo(1);
    }
}
