package io.spotline.worker.attempt;

import io.spotline.format.source.AccessPointStore;
import io.spotline.format.source.ScanRelay;
import io.spotline.protocol.message.AccessPoint;
import io.spotline.protocol.message.DecoderState;
import io.spotline.protocol.message.InputSplit;
import io.spotline.protocol.message.ScanProgress;
import io.spotline.protocol.message.TaskSpec;
import io.spotline.protocol.message.WorkerEvent;
import io.spotline.worker.job.WorkerJob;
import java.io.InterruptedIOException;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/** Exchanges the {@link ScanProgress} of one attempt with the leader. Thread-safe. */
final class LeaderScanRelay implements ScanRelay {
    private final WorkerJob job;
    private final TaskSpec spec;
    private final StoredAccessPoints accessPoints;
    private final CountDownLatch anyProgress = new CountDownLatch(1);
    private final CountDownLatch accessPointProgress = new CountDownLatch(1);
    private volatile @Nullable DecoderState decoderState;
    private volatile boolean isWaiting;

    LeaderScanRelay(WorkerJob job, TaskSpec spec, StoredAccessPoints accessPoints) {
        this.job = job;
        this.spec = spec;
        this.accessPoints = accessPoints;
    }

    void receiveProgress(ScanProgress progress) {
        if (progress.hasAccessPoint()) {
            InputSplit split = spec.getSplits(0);
            accessPoints.cacheAccessPoint(
                    new AccessPointStore.Key(split.getUri(), "", split.getStartOffset()),
                    progress.getAccessPoint());
        }
        if (progress.hasDecoderState()) {
            decoderState = progress.getDecoderState();
        } else {
            accessPointProgress.countDown();
        }
        anyProgress.countDown();
    }

    @Override
    public Optional<DecoderState> awaitDecoderState() throws InterruptedIOException {
        awaitLatch(anyProgress);
        return Optional.ofNullable(decoderState);
    }

    @Override
    public void awaitAccessPoint() throws InterruptedIOException {
        awaitLatch(accessPointProgress);
    }

    private void awaitLatch(CountDownLatch latch) throws InterruptedIOException {
        isWaiting = true;
        try {
            latch.await();
        } catch (InterruptedException e) {
            throw new InterruptedIOException(e.toString());
        } finally {
            isWaiting = false;
        }
    }

    boolean isWaiting() {
        return isWaiting;
    }

    @Override
    public void sendDecoderState(DecoderState endState) {
        sendProgress(ScanProgress.newBuilder().setDecoderState(endState));
    }

    @Override
    public void sendAccessPoint(AccessPoint end) {
        sendProgress(ScanProgress.newBuilder().setAccessPoint(end));
    }

    private void sendProgress(ScanProgress.Builder progress) {
        progress.setAttemptId(spec.getAttemptId());
        job.postResult(() -> job.reportEvent(WorkerEvent.newBuilder().setScanProgress(progress)));
    }
}
