package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Measures one worker's links in both directions, and whether its disk and its event loop answer.
 * Reference workers do the same among themselves at the same time, so that load which affects all
 * workers is not taken for a fault.
 */
final class WorkerProber {
    private static final int REFERENCE_COUNT = 3;
    private static final int MIN_REFERENCE_COUNT = 2;
    private static final long TIMEOUT_MICROS = 2_000_000;

    /** Per link. A probe's transfers do not finish within its timeout at this rate. */
    private static final long MAX_SLOW_BYTES_PER_SECOND = 512 << 10;

    private static final int MIN_SLOW_FACTOR = 8;
    private static final long MIN_RECOVERED_BYTES_PER_SECOND = 1 << 20;
    private static final int MAX_RECOVERED_FACTOR = 4;

    /** A machine with this much traffic in all shares its link with the probe. */
    private static final long MIN_BUSY_BYTES_PER_SECOND = 4 << 20;

    /**
     * A probe can show neither speed nor a fault, as when the references do not reply either.
     *
     * @param isFast whether the worker's links have the rate of a healthy worker
     * @param isAsFastAsOthers whether they work, and are not much slower than those of the
     *     references
     */
    record Outcome(boolean isFast, boolean isAsFastAsOthers, @Nullable String fault) {}

    record Probe(WorkerState worker, ProbeRound round, boolean measuresSpeed) {}

    private final Fleet fleet;
    private final ProbeRounds rounds;
    private final Random random = new Random(0);

    WorkerProber(Fleet fleet, ProbeRounds rounds) {
        this.fleet = fleet;
        this.rounds = rounds;
    }

    /**
     * Without {@code measuresSpeed}, any reply of a peer suffices. Suspects are no references if
     * others are.
     */
    Probe startProbe(
            WorkerState worker, boolean measuresSpeed, Set<WorkerState> suspects, long nowMicros) {
        List<WorkerState> references = new ArrayList<>(fleet.getWorkersByLoad());
        references.remove(worker);
        Collections.shuffle(references, random);
        references.sort(
                Comparator.comparing(
                        other ->
                                suspects.contains(other)
                                        || other.isSuspect(nowMicros)
                                        || other.isCold(nowMicros)));
        int referenceCount = Math.min(REFERENCE_COUNT, references.size());
        ProbeRound round = new ProbeRound();
        for (int index = 0; index < referenceCount; index++) {
            round.addLink(worker, references.get(index));
            if (measuresSpeed) {
                round.addLink(references.get(index), references.get((index + 1) % referenceCount));
            }
        }
        rounds.startRound(round, TIMEOUT_MICROS, measuresSpeed);
        return new Probe(worker, round, measuresSpeed);
    }

    /** Call once the round has finished. A probe without any reference passes. */
    static Outcome evaluateProbe(Probe probe) {
        WorkerState worker = probe.worker();
        ProbeRound round = probe.round();
        List<WorkerState> references = round.getPeersByWorker().getOrDefault(worker, List.of());
        List<WorkerState> repliers = references.stream().filter(round::hasResult).toList();
        if (repliers.isEmpty()) {
            // References whose disks block must not keep a worker out that answers.
            return new Outcome(
                    references.isEmpty(), probe.measuresSpeed() && round.hasResult(worker), null);
        }
        List<Link> referenceLinks =
                round.listMeasuredLinks().stream().filter(link -> !link.includes(worker)).toList();
        long referenceRate = findMedian(referenceLinks, round::getMinBytesPerSecond);
        boolean isComparable =
                repliers.size() >= MIN_REFERENCE_COUNT
                        && referenceLinks.stream().allMatch(round::isWorking)
                        && referenceRate >= MIN_RECOVERED_BYTES_PER_SECOND;
        if (!round.hasResult(worker)) {
            return new Outcome(
                    false,
                    false,
                    isComparable && repliers.size() == references.size()
                            ? "its disk or its link is slow: it answers no probe in time"
                            : null);
        }
        long receiveRate = findMedian(repliers, peer -> round.getBytesPerSecond(worker, peer));
        long sendRate = findMedian(repliers, peer -> round.getBytesPerSecond(peer, worker));
        long slowRate = Math.min(MAX_SLOW_BYTES_PER_SECOND, referenceRate / MIN_SLOW_FACTOR);
        // A full link in either direction also delays the requests of the other one.
        boolean isBusy =
                round.getResult(worker).getTotalBytesPerSecond() >= MIN_BUSY_BYTES_PER_SECOND;
        long rate = Math.min(receiveRate, sendRate);
        return new Outcome(
                rate >= MIN_RECOVERED_BYTES_PER_SECOND,
                rate > referenceRate / MAX_RECOVERED_FACTOR,
                isComparable && !isBusy && rate < slowRate
                        ? "its link is slow: it receives %d kB/s and sends %d kB/s per peer, and other workers %d kB/s"
                                .formatted(
                                        receiveRate / 1000, sendRate / 1000, referenceRate / 1000)
                        : null);
    }

    /** Returns the upper median, or 0 without elements. */
    private static <T> long findMedian(List<T> elements, ToLongFunction<T> getValue) {
        long[] values = elements.stream().mapToLong(getValue).sorted().toArray();
        return values.length == 0 ? 0 : values[values.length / 2];
    }
}
