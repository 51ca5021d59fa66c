package io.spotline.scheduler.health;

import io.spotline.protocol.message.LinkProbe;
import io.spotline.protocol.message.LinkProbeResult;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.HashMap;
import java.util.Map;

/** Sends the probes of each {@link ProbeRound}, and gives it the replies. */
final class ProbeRounds {
    /** For the messages to and from a worker, and the queue of its event loop. */
    private static final long REPLY_TIMEOUT_MICROS = 1_000_000;

    private final Map<Long, ProbeRound> roundsById = new HashMap<>();
    private final Outbox outbox;

    ProbeRounds(Outbox outbox) {
        this.outbox = outbox;
    }

    void startRound(ProbeRound round, long timeoutMicros, boolean measuresSpeed) {
        long nowMicros = outbox.getNowMicros();
        roundsById.values().removeIf(earlier -> nowMicros >= earlier.deadlineMicros);
        long probeId = outbox.createId();
        round.deadlineMicros = nowMicros + timeoutMicros + REPLY_TIMEOUT_MICROS;
        roundsById.put(probeId, round);
        round.getPeersByWorker()
                .forEach(
                        (worker, peers) -> {
                            LinkProbe.Builder probe =
                                    outbox.getMessage(worker)
                                            .addLinkProbesBuilder()
                                            .setProbeId(probeId)
                                            .setTimeoutMicros(timeoutMicros)
                                            .setMeasuresSpeed(measuresSpeed);
                            peers.forEach(peer -> probe.addPeers(peer.peer));
                        });
    }

    void recordResult(WorkerState worker, LinkProbeResult result) {
        ProbeRound round = roundsById.get(result.getProbeId());
        if (round != null) {
            round.addResult(worker, result);
        }
    }
}
