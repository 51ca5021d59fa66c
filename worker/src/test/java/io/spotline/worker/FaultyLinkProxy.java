package io.spotline.worker;

import io.spotline.protocol.message.Peer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Injects a fault into the first connections to a peer, and forwards the later ones unchanged. */
// The forwarding tasks end with an exception when the proxy closes.
@SuppressWarnings("FutureReturnValueIgnored")
final class FaultyLinkProxy implements AutoCloseable {
    private static final int HANDSHAKE_BYTES = 20_000;

    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Peer target;

    enum Fault {
        SILENT,
        RESET,
        /** About 10 kB per second after the handshake. */
        SLOW
    }

    FaultyLinkProxy(Peer target, Fault fault, int faultyConnectionCount) throws IOException {
        this.target = target;
        executor.submit(() -> acceptConnections(fault, faultyConnectionCount));
    }

    private Void acceptConnections(Fault fault, int faultyConnectionCount) throws IOException {
        for (int index = 0; ; index++) {
            Socket reader = server.accept();
            if (index >= faultyConnectionCount || fault == Fault.SLOW) {
                boolean isSlow = index < faultyConnectionCount;
                executor.submit(() -> forwardConnection(reader, isSlow));
            } else if (fault == Fault.SILENT) {
                executor.submit(() -> discardRequests(reader));
            } else {
                reader.close();
            }
        }
    }

    private static long discardRequests(Socket reader) throws IOException {
        try (reader) {
            return reader.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
    }

    private long forwardConnection(Socket reader, boolean isSlow)
            throws IOException, InterruptedException {
        try (reader;
                Socket holder = new Socket(target.getHost(), target.getPort())) {
            executor.submit(() -> reader.getInputStream().transferTo(holder.getOutputStream()));
            InputStream responses = holder.getInputStream();
            byte[] buffer = new byte[isSlow ? 1000 : 1 << 16];
            long offset = 0;
            for (int length; (length = responses.read(buffer)) >= 0; offset += length) {
                if (isSlow && offset > HANDSHAKE_BYTES) {
                    Thread.sleep(100);
                }
                reader.getOutputStream().write(buffer, 0, length);
            }
            return offset;
        }
    }

    Peer getPeer() {
        return target.toBuilder().setPort(server.getLocalPort()).build();
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        executor.close();
        server.close();
    }
}
