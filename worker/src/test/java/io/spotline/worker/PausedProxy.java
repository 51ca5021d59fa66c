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

/** Forwards one connection to a peer, and pauses its responses after a number of bytes. */
// The forwarding tasks end with an exception when the proxy closes.
@SuppressWarnings("FutureReturnValueIgnored")
final class PausedProxy implements AutoCloseable {
    private final ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final CountDownLatch pauseSignal = new CountDownLatch(1);
    private final CountDownLatch resumeSignal = new CountDownLatch(1);
    private final Peer target;

    PausedProxy(Peer target, long pauseOffset) throws IOException {
        this.target = target;
        executor.submit(() -> forwardConnection(pauseOffset));
    }

    private long forwardConnection(long pauseOffset) throws IOException, InterruptedException {
        try (Socket reader = server.accept();
                Socket holder = new Socket(target.getHost(), target.getPort())) {
            executor.submit(() -> reader.getInputStream().transferTo(holder.getOutputStream()));
            InputStream responses = holder.getInputStream();
            byte[] buffer = new byte[8192];
            long offset = 0;
            for (int length; (length = responses.read(buffer)) >= 0; ) {
                offset += length;
                if (offset > pauseOffset) {
                    pauseSignal.countDown();
                    resumeSignal.await();
                }
                reader.getOutputStream().write(buffer, 0, length);
            }
            return offset;
        }
    }

    Peer getPeer() {
        return target.toBuilder().setPort(server.getLocalPort()).build();
    }

    void awaitPause() throws InterruptedException {
        pauseSignal.await();
    }

    void resumeResponses() {
        resumeSignal.countDown();
    }

    @Override
    public void close() throws IOException {
        executor.shutdownNow();
        executor.close();
        server.close();
    }
}
