package io.spotline.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreePortsTest {
    @Test
    void neverReturnsPortTwiceAlthoughNoServerHasBoundIt() throws Exception {
        // Without reservations, 600 random ports contain a duplicate with probability 0.9996.
        List<Integer> ports = new ArrayList<>();
        while (ports.size() < 600) {
            ports.add(FreePorts.findPorts(1));
        }

        assertThat(ports).doesNotHaveDuplicates();
    }

    @Test
    void keepsPortReservedWhileItsServerRestarts() throws Exception {
        int port = FreePorts.findPorts(3) + 2;
        new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();

        assertThat(FreePorts.tryReservePorts(port, 1)).isFalse();
    }
}
