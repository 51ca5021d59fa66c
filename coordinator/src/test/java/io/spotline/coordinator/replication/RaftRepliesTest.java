package io.spotline.coordinator.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class RaftRepliesTest {
    private final CompletableFuture<RaftClientReply> pendingReply = new CompletableFuture<>();
    private final AtomicInteger pollCount = new AtomicInteger();

    @Test
    void abandonsLostReplyWhenTheTermEnds() {
        assertThatThrownBy(
                        () ->
                                RaftReplies.awaitResult(
                                        pendingReply, () -> pollCount.incrementAndGet() < 3))
                .isInstanceOf(NotLeaderException.class);
        assertThat(pollCount).hasValue(3);
    }

    @Test
    void waitsForSlowReplyWhileLeading() throws IOException {
        Message expectedResult = Message.valueOf("result");
        RaftClientReply reply =
                RaftClientReply.newBuilder()
                        .setClientId(ClientId.randomId())
                        .setServerId(RaftPeerId.valueOf("c0"))
                        .setGroupId(RaftGroupId.randomId())
                        .setMessage(expectedResult)
                        .setSuccess()
                        .build();

        Message result =
                RaftReplies.awaitResult(
                        pendingReply,
                        () -> {
                            if (pollCount.incrementAndGet() == 3) {
                                pendingReply.complete(reply);
                            }
                            return true;
                        });

        assertThat(result).isSameAs(expectedResult);
    }
}
