package io.spotline.coordinator.rest;

import static org.assertj.core.api.Assertions.assertThat;

import io.spotline.coordinator.submission.SizeLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class HandlerPoolTest {
    private static final byte[] PIECE = new byte[4 << 20];
    private static final int PIECES_PER_BUDGET =
            (int) (HandlerPool.MAX_REPLY_BYTES_PER_ROUTE / PIECE.length);
    private static final Route ROUTE = createRoute("/first");

    private final HandlerPool pool = new HandlerPool();
    private final ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();

    @AfterEach
    void closePool() {
        clients.shutdownNow();
        pool.close();
    }

    @Test
    void holdsBackRepliesUntilEarlierOnesAreSent() throws Exception {
        int requestCount = 200;
        BlockingQueue<HandlerPool.Reply> replies = new LinkedBlockingQueue<>();
        Semaphore handlerCalls = new Semaphore(0);
        for (int index = 0; index < requestCount; index++) {
            var _ =
                    clients.submit(
                            () ->
                                    replies.add(
                                            pool.runHandler(
                                                    ROUTE,
                                                    0,
                                                    () -> {
                                                        handlerCalls.release();
                                                        return PIECE;
                                                    })));
        }
        List<HandlerPool.Reply> unsentReplies = new ArrayList<>();
        while (unsentReplies.size() < PIECES_PER_BUDGET) {
            unsentReplies.add(replies.take());
        }

        assertThat(replies.poll(300, TimeUnit.MILLISECONDS)).isNull();
        assertThat(handlerCalls.availablePermits()).isLessThanOrEqualTo(2 * PIECES_PER_BUDGET);
        pool.runHandler(createRoute("/second"), 0, () -> PIECE).close();

        unsentReplies.forEach(HandlerPool.Reply::close);
        for (int index = PIECES_PER_BUDGET; index < requestCount; index++) {
            replies.take().close();
        }
    }

    @Test
    void loadsOneLargeBodyAtATimeBesideSmallOnes() throws Exception {
        Semaphore handlerCalls = new Semaphore(0);
        Semaphore handlerReturns = new Semaphore(0);
        for (int index = 0; index < 2; index++) {
            var _ =
                    clients.submit(
                            () ->
                                    pool.runHandler(
                                            ROUTE,
                                            SizeLimits.MAX_REQUEST_BYTES,
                                            () -> {
                                                handlerCalls.release();
                                                handlerReturns.acquire();
                                                return new byte[0];
                                            }));
        }
        handlerCalls.acquire();

        assertThat(handlerCalls.tryAcquire(300, TimeUnit.MILLISECONDS)).isFalse();
        pool.runHandler(ROUTE, 1000, () -> PIECE).close();
        handlerReturns.release();
        handlerCalls.acquire();
    }

    private static Route createRoute(String path) {
        return new Route(
                "GET", path, "", "", null, new Route.BodyType("text/plain", null), _ -> PIECE);
    }
}
