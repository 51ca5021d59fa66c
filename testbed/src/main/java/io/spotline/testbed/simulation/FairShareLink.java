package io.spotline.testbed.simulation;

import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Bandwidth that concurrent flows share equally. Every active flow advances by the same number of
 * bytes, so one counter tracks all of them and an operation costs O(log flows).
 */
final class FairShareLink {
    /** The flow ends when {@code bytesPerFlow} reaches {@code endBytes}. */
    record Flow(double startBytes, double endBytes, Runnable onCompletion) {}

    private static final Comparator<Flow> END_ORDER = Comparator.comparingDouble(Flow::endBytes);

    private final EventQueue clock;
    private final double bytesPerSecond;
    private final double maxFlowBytesPerSecond;
    private final PriorityQueue<Flow> flows = new PriorityQueue<>(END_ORDER);
    private double bytesPerFlow;
    private double transferredBytes;
    private long updateMicros;
    private long timerMicros = Long.MAX_VALUE;

    FairShareLink(EventQueue clock, double bytesPerSecond, double maxFlowBytesPerSecond) {
        this.clock = clock;
        this.bytesPerSecond = bytesPerSecond;
        this.maxFlowBytesPerSecond = maxFlowBytesPerSecond;
    }

    Flow startFlow(double byteCount, Runnable onCompletion) {
        advanceFlows();
        Flow flow = new Flow(bytesPerFlow, bytesPerFlow + byteCount, onCompletion);
        flows.add(flow);
        setTimer();
        return flow;
    }

    /** Stops {@code flow} unless it has completed, and returns the bytes that it transferred. */
    double cancelFlow(Flow flow) {
        double byteCount = getTransferredBytes(flow);
        flows.remove(flow);
        setTimer();
        return byteCount;
    }

    boolean hasFlows() {
        return !flows.isEmpty();
    }

    double getTransferredBytes(Flow flow) {
        advanceFlows();
        return Math.min(bytesPerFlow, flow.endBytes()) - flow.startBytes();
    }

    double getTransferredBytes() {
        advanceFlows();
        return transferredBytes;
    }

    private double getFlowBytesPerMicro() {
        return Math.min(bytesPerSecond / flows.size(), maxFlowBytesPerSecond) / 1e6;
    }

    private void advanceFlows() {
        if (!flows.isEmpty()) {
            double byteCount = getFlowBytesPerMicro() * (clock.getNowMicros() - updateMicros);
            bytesPerFlow += byteCount;
            transferredBytes += byteCount * flows.size();
        }
        updateMicros = clock.getNowMicros();
    }

    /** A timer that is too early stays in place: it finds no completed flow and sets the next. */
    private void setTimer() {
        if (flows.isEmpty()) {
            return;
        }
        double remainingBytes = Math.max(0, flows.element().endBytes() - bytesPerFlow);
        long dueMicros = updateMicros + 1 + (long) (remainingBytes / getFlowBytesPerMicro());
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            clock.scheduleAtMicros(dueMicros, this::completeFlows);
        }
    }

    private void completeFlows() {
        if (clock.getNowMicros() != timerMicros) {
            return;
        }
        advanceFlows();
        while (!flows.isEmpty() && flows.element().endBytes() <= bytesPerFlow) {
            Flow flow = flows.remove();
            transferredBytes -= bytesPerFlow - flow.endBytes();
            flow.onCompletion().run();
        }
        timerMicros = Long.MAX_VALUE;
        setTimer();
    }
}
