package io.spotline.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import org.junit.jupiter.api.Test;

class DelayedAcksTest {
    @Test
    void configuresOpenSocketAndIgnoresClosedSocket() {
        assumeTrue(Epoll.isAvailable());
        EpollSocketChannel channel = new EpollSocketChannel();
        assertThat(channel.config().isTcpQuickAck()).isTrue();
        DelayedAcks.enableDelayedAcks(channel);
        assertThat(channel.config().isTcpQuickAck()).isFalse();

        channel.unsafe().closeForcibly();
        assertThatNoException().isThrownBy(() -> DelayedAcks.enableDelayedAcks(channel));
    }
}
