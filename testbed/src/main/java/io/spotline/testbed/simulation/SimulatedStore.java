package io.spotline.testbed.simulation;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The object store's bandwidth, latency and outages. Objects belong to {@link SimulatedStage}. */
final class SimulatedStore {
    static final double FAILURE_DELAY_SECONDS = 2;

    /** Linux's largest send and receive buffers together. */
    private static final double SOCKET_BUFFER_BYTES = 10 << 20;

    /** One request of a worker. */
    static final class Request {
        private final SimulatedWorker worker;
        private final FairShareLink link;
        private final Consumer<Boolean> onResult;
        private FairShareLink.@Nullable Flow flow;
        private boolean isCancelled;

        private Request(SimulatedWorker worker, FairShareLink link, Consumer<Boolean> onResult) {
            this.worker = worker;
            this.link = link;
            this.onResult = onResult;
        }

        /** Suppresses the result, and returns the bytes transferred so far. */
        double cancelRequest() {
            isCancelled = true;
            return flow == null ? 0 : link.cancelFlow(flow);
        }

        /** Like {@link #cancelRequest}, but the bytes in the socket's buffers still arrive. */
        void cancelUpload() {
            if (flow != null
                    && flow.endBytes() - flow.startBytes() - getTransferredBytes()
                            <= SOCKET_BUFFER_BYTES) {
                isCancelled = true;
            } else {
                cancelRequest();
            }
        }

        double getTransferredBytes() {
            return flow == null ? 0 : link.getTransferredBytes(flow);
        }

        private void startFlow(double byteCount) {
            if (!worker.health.reachesStore()) {
                worker.scheduleAfter(FAILURE_DELAY_SECONDS, () -> deliverResult(false));
            } else if (!isCancelled) {
                flow =
                        link.startFlow(
                                byteCount,
                                () ->
                                        worker.runWhenResponsive(
                                                () -> deliverResult(worker.health.reachesStore())));
            }
        }

        private void deliverResult(boolean isSuccess) {
            if (!isCancelled) {
                worker.health.recordStoreResult(isSuccess);
                onResult.accept(isSuccess);
            }
        }
    }

    final StoreProfile profile;

    /** Carries checkpoints and output. */
    final StoreCap mainCap;

    /** Carries input; it is {@link #mainCap} in a shared profile. */
    final StoreCap inputCap;

    /** The number of outages in progress. */
    int outageCount;

    SimulatedStore(EventQueue clock, StoreProfile profile, double maxRequestBytesPerSecond) {
        this.profile = profile;
        mainCap =
                new StoreCap(
                        clock,
                        profile.bytesPerSecond(),
                        profile.shardCount(),
                        maxRequestBytesPerSecond);
        inputCap =
                profile.isShared()
                        ? mainCap
                        : new StoreCap(
                                clock,
                                profile.inputBytesPerSecond(),
                                profile.shardCount(),
                                maxRequestBytesPerSecond);
    }

    boolean isReachable() {
        return outageCount == 0;
    }

    /** {@code onResult} receives whether the request succeeded. */
    Request startRequest(
            SimulatedWorker worker,
            FairShareLink link,
            double byteCount,
            Consumer<Boolean> onResult) {
        Request request = new Request(worker, link, onResult);
        worker.scheduleAfter(profile.latencySeconds(), () -> request.startFlow(byteCount));
        return request;
    }
}
