package io.spotline.worker;

import io.spotline.protocol.message.Peer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Forwards connections to a peer, and counts the bytes of its responses. It forwards nothing until
 * {@code readerCount} connections are open, so that the readers are concurrent on any machine.
 */
// The forwarding tasks end with an exception when the proxy closes.
@SuppressWarnings("FutureReturnValueIgnored")
final class CountingProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final AtomicLong responseBytes = new AtomicLong();
    private final CountDownLatch missingReaders;
    private final Peer target;

    CountingProxy(Peer target, int readerCount) throws IOException {
        this.target = target;
        missingReaders = new CountDownLatch(readerCount);
        executor.submit(this::acceptConnections);
    }

    private Void acceptConnections() throws IOException {
        while (true) {
            Socket reader = server.accept();
            missingReaders.countDown();
            executor.submit(() -> forwardConnection(reader));
        }
    }

    private Void forwardConnection(Socket reader) throws IOException, InterruptedException {
        try (reader) {
            missingReaders.await();
            try (Socket holder = new Socket(target.getHost(), target.getPort())) {
                executor.submit(() -> reader.getInputStream().transferTo(holder.getOutputStream()));
                InputStream responses = holder.getInputStream();
                byte[] buffer = new byte[1 << 16];
                for (int length; (length = responses.read(buffer)) >= 0; ) {
                    responseBytes.addAndGet(length);
                    reader.getOutputStream().write(buffer, 0, length);
                }
                return null;
            }
        }
    }

    Peer getPeer() {
        return target.toBuilder().setPort(server.getLocalPort()).build();
    }

    long getResponseBytes() {
        return responseBytes.get();
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        executor.close();
        server.close();
    }
}
