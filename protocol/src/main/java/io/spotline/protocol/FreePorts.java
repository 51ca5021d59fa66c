package io.spotline.protocol;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves unused loopback TCP ports until this process exits.
 *
 * <p>A port is unbound until its server starts, and again while that restarts. It is below the
 * kernel's ephemeral range, so that no outgoing connection takes it then. This process binds the
 * UDP port of the same number as a lock, so that no other caller on the machine takes it either.
 */
public final class FreePorts {
    private static final int MIN_PORT = 10_000;
    private static final int MIN_EPHEMERAL_PORT = 32_768;
    private static final int MAX_ATTEMPT_COUNT = 100;

    /** The garbage collector would close an unreachable socket. */
    private static final List<DatagramSocket> heldLocks = new ArrayList<>();

    private FreePorts() {}

    /** Reserves {@code portCount} consecutive unused ports, and returns the first. */
    public static int findPorts(int portCount) throws IOException {
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            int firstPort =
                    ThreadLocalRandom.current().nextInt(MIN_PORT, MIN_EPHEMERAL_PORT - portCount);
            if (tryReservePorts(firstPort, portCount)) {
                return firstPort;
            }
        }
        throw new IOException(
                "found no %d consecutive unused ports between %d and %d"
                        .formatted(portCount, MIN_PORT, MIN_EPHEMERAL_PORT));
    }

    /** Throws a {@link BindException} that names the first port that a server could not bind. */
    public static void checkUnused(int firstPort, int portCount) throws IOException {
        for (int port = firstPort; port < firstPort + portCount; port++) {
            try {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            } catch (BindException e) {
                throw new BindException("port " + port + " cannot be bound: " + e.getMessage());
            }
        }
    }

    /** Reserves all ports of the range, or none if one is reserved or in use. */
    static synchronized boolean tryReservePorts(int firstPort, int portCount) throws IOException {
        List<DatagramSocket> locks = new ArrayList<>();
        try {
            // Locks come first, because the probe of a TCP port would make its owner's bind fail.
            for (int port = firstPort; port < firstPort + portCount; port++) {
                locks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
            checkUnused(firstPort, portCount);
        } catch (BindException _) {
            locks.forEach(DatagramSocket::close);
            return false;
        }
        heldLocks.addAll(locks);
        return true;
    }
}
