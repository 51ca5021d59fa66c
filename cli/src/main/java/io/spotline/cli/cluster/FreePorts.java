package io.spotline.cli.cluster;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds unused loopback ports below the kernel's ephemeral range, so that no outgoing connection
 * takes the port of a process while it restarts.
 */
public final class FreePorts {
    private static final int MIN_PORT = 10_000;
    private static final int MIN_EPHEMERAL_PORT = 32_768;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private FreePorts() {}

    /** Returns the first of {@code portCount} consecutive unused ports. */
    public static int findPorts(int portCount) throws IOException {
        for (int attemptIndex = 0; attemptIndex < MAX_ATTEMPT_COUNT; attemptIndex++) {
            int firstPort =
                    ThreadLocalRandom.current().nextInt(MIN_PORT, MIN_EPHEMERAL_PORT - portCount);
            if (areUnused(firstPort, portCount)) {
                return firstPort;
            }
        }
        throw new IOException(
                "found no %d consecutive unused ports between %d and %d"
                        .formatted(portCount, MIN_PORT, MIN_EPHEMERAL_PORT));
    }

    private static boolean areUnused(int firstPort, int portCount) throws IOException {
        try {
            for (int port = firstPort; port < firstPort + portCount; port++) {
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            }
            return true;
        } catch (BindException _) {
            return false;
        }
    }
}
