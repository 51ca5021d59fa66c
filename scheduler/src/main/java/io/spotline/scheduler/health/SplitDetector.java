package io.spotline.scheduler.health;

import io.spotline.scheduler.health.LinkFailures.Link;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.WorkerHealth;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether the fleet has split into sides that do not reach each other. Reports of failed
 * links only start the search, because overload and revocations cause them too. The sides are the
 * connected components of the links that pass a probe. See journal/degraded-fleets.md.
 */
final class SplitDetector {
    private static final long REPORT_EXPIRY_MICROS = 5_000_000;

    /** One faulty or dishonest worker is an end of all its links, so it starts no search. */
    private static final int MIN_DISJOINT_LINK_COUNT = 2;

    private static final int MAX_RECHECKED_LINK_COUNT = 8;

    /** Each random cycle gives a worker two links, so a third of the fleet stays connected. */
    private static final int CYCLE_COUNT = 4;

    private static final int CONFIRMING_LINK_COUNT = 3;
    private static final long PROBE_TIMEOUT_MICROS = 1_500_000;

    /** Covers the retransmission of a connection's first packet. */
    private static final long CONFIRMATION_TIMEOUT_MICROS = 2_000_000;

    private static final long RECHECK_INTERVAL_MICROS = 1_000_000;

    /** Doubles with each survey that finds no split. One costs 16 handshakes per worker. */
    private static final long SURVEY_INTERVAL_MICROS = 4_000_000;

    private static final int MAX_INTERVAL_DOUBLING_COUNT = 3;
    private static final long DOUBLING_RESET_MICROS = 120_000_000;

    /** If no side has this fraction of the workers, the whole network is down. */
    private static final double MIN_SIDE_FRACTION = 0.25;

    /** The preferred side first. */
    private static final Comparator<Set<WorkerState>> SIDE_ORDER =
            Comparator.<Set<WorkerState>>comparingInt(side -> -countSlots(side, true))
                    .thenComparingInt(side -> -countSlots(side, false))
                    .thenComparingLong(
                            side -> side.stream().mapToLong(worker -> worker.id).min().orElse(0));

    private enum Phase {
        IDLE,
        /** Probes a few of the reported links. */
        RECHECK,
        /** Probes random links of every worker. */
        SURVEY,
        /** Probes the links between the two largest sides and all other workers. */
        CONFIRMATION
    }

    record Split(Set<WorkerState> keptWorkers, List<WorkerState> separatedWorkers) {}

    private final Map<Link, Long> reportMicrosByLink = new LinkedHashMap<>();

    /** The workers that have replied to the survey. Those of one side share a set. */
    private final Map<WorkerState, Set<WorkerState>> sidesByWorker = new LinkedHashMap<>();

    private final Fleet fleet;
    private final ProbeRounds rounds;
    private final TrafficPeaks traffic;
    private final Random random = new Random(0);
    private Phase phase = Phase.IDLE;
    private ProbeRound round = new ProbeRound();
    private long nextRecheckMicros;
    private int emptySurveyCount;
    private boolean isNetworkDown;

    SplitDetector(Fleet fleet, ProbeRounds rounds, TrafficPeaks traffic) {
        this.fleet = fleet;
        this.rounds = rounds;
        this.traffic = traffic;
    }

    void addReport(Link link, long nowMicros) {
        reportMicrosByLink.put(link, nowMicros);
    }

    /** Returns whether the current failures of links may turn out to be a split. */
    boolean isSearching() {
        return phase != Phase.IDLE;
    }

    /** Returns whether links without a common end have failed a probe, and the sides are open. */
    boolean isSurveying() {
        return phase == Phase.SURVEY || phase == Phase.CONFIRMATION;
    }

    /** Returns whether the last survey has found no large side, and links still fail. */
    boolean isNetworkDown() {
        return isNetworkDown;
    }

    /** Advances the search, and returns its result once. */
    @Nullable Split reviewLinks(long nowMicros) {
        reportMicrosByLink.values().removeIf(micros -> nowMicros - micros > REPORT_EXPIRY_MICROS);
        isNetworkDown &= !reportMicrosByLink.isEmpty();
        if (phase == Phase.IDLE ? nowMicros < nextRecheckMicros : !round.isFinished(nowMicros)) {
            return null;
        }
        switch (phase) {
            case IDLE -> startRecheck(nowMicros);
            case RECHECK -> finishRecheck(nowMicros);
            case SURVEY -> finishSurvey(nowMicros);
            case CONFIRMATION -> {
                return finishConfirmation(nowMicros);
            }
        }
        return null;
    }

    private void startPhase(Phase nextPhase, ProbeRound nextRound, long timeoutMicros) {
        phase = nextPhase;
        round = nextRound;
        rounds.startRound(nextRound, timeoutMicros, /* measuresSpeed= */ false);
    }

    private void endSearch(long nextMicros) {
        phase = Phase.IDLE;
        round = new ProbeRound();
        sidesByWorker.clear();
        nextRecheckMicros = nextMicros;
    }

    private void endEmptySurvey(long nowMicros) {
        int doublingCount = Math.min(emptySurveyCount++, MAX_INTERVAL_DOUBLING_COUNT);
        endSearch(nowMicros + (SURVEY_INTERVAL_MICROS << doublingCount));
    }

    private void startRecheck(long nowMicros) {
        List<Link> reportedLinks = new ArrayList<>(reportMicrosByLink.keySet());
        Collections.shuffle(reportedLinks, random);
        ProbeRound recheck = new ProbeRound();
        Set<WorkerState> ends = recheck.getPeersByWorker().keySet();
        for (Link link : reportedLinks) {
            if (ends.size() < 2 * MAX_RECHECKED_LINK_COUNT
                    && List.of(link.reader(), link.holder()).stream()
                            .allMatch(end -> isUnexplained(end) && !ends.contains(end))) {
                recheck.addLink(link.reader(), link.holder());
            }
        }
        if (ends.size() >= 2 * MIN_DISJOINT_LINK_COUNT) {
            emptySurveyCount =
                    nowMicros - nextRecheckMicros > DOUBLING_RESET_MICROS ? 0 : emptySurveyCount;
            startPhase(Phase.RECHECK, recheck, PROBE_TIMEOUT_MICROS);
        }
    }

    private static boolean isUnexplained(WorkerState end) {
        return end.isRegistered && !end.isUnreachable() && end.health != WorkerHealth.DEGRADED;
    }

    private void finishRecheck(long nowMicros) {
        if (round.listMeasuredLinks().stream().filter(link -> !round.isWorking(link)).count()
                < MIN_DISJOINT_LINK_COUNT) {
            isNetworkDown = false;
            endSearch(nowMicros + RECHECK_INTERVAL_MICROS);
            return;
        }
        List<WorkerState> workers = new ArrayList<>(fleet.getWorkers());
        workers.removeIf(WorkerState::isUnreachable);
        ProbeRound survey = new ProbeRound();
        for (int cycleIndex = 1; cycleIndex <= CYCLE_COUNT; cycleIndex++) {
            // A small fleet probes all its links.
            boolean isSmall = workers.size() <= 2 * CYCLE_COUNT + 1;
            if (!isSmall) {
                Collections.shuffle(workers, random);
            }
            for (int index = 0; index < workers.size(); index++) {
                int peerIndex = (index + (isSmall ? cycleIndex : 1)) % workers.size();
                survey.addLink(workers.get(index), workers.get(peerIndex));
            }
        }
        startPhase(Phase.SURVEY, survey, PROBE_TIMEOUT_MICROS);
    }

    private void finishSurvey(long nowMicros) {
        for (WorkerState worker : round.getPeersByWorker().keySet()) {
            if (round.hasResult(worker)) {
                sidesByWorker.put(worker, new LinkedHashSet<>(List.of(worker)));
            }
        }
        List<Set<WorkerState>> sides = mergeSides();
        // The survey's few links leave parts of a small side apart.
        isNetworkDown = sides.size() > 1 && sides.stream().allMatch(side -> side.size() == 1);
        if (sides.size() < 2 || isNetworkDown) {
            endEmptySurvey(nowMicros);
            return;
        }
        ProbeRound confirmation = new ProbeRound();
        for (Set<WorkerState> side : sides.subList(0, 2)) {
            List<WorkerState> members = List.copyOf(side);
            int cursor = 0;
            for (Set<WorkerState> otherSide :
                    sides.subList(sides.indexOf(side) + 1, sides.size())) {
                for (WorkerState worker : otherSide) {
                    for (int index = 0; index < CONFIRMING_LINK_COUNT; index++) {
                        confirmation.addLink(worker, members.get(cursor++ % members.size()));
                    }
                }
            }
        }
        startPhase(Phase.CONFIRMATION, confirmation, CONFIRMATION_TIMEOUT_MICROS);
    }

    private Set<WorkerState> getSide(WorkerState worker) {
        return Objects.requireNonNull(sidesByWorker.get(worker));
    }

    /** Joins the sides of each link that has passed, and returns all sides in their order. */
    private List<Set<WorkerState>> mergeSides() {
        for (Link link : round.listMeasuredLinks()) {
            if (round.isWorking(link) && !getSide(link.reader()).contains(link.holder())) {
                Set<WorkerState> first = getSide(link.reader());
                Set<WorkerState> second = getSide(link.holder());
                Set<WorkerState> larger = first.size() >= second.size() ? first : second;
                for (WorkerState worker : first.size() >= second.size() ? second : first) {
                    larger.add(worker);
                    sidesByWorker.put(worker, larger);
                }
            }
        }
        return sidesByWorker.entrySet().stream()
                .filter(entry -> entry.getValue().iterator().next() == entry.getKey())
                .map(Map.Entry::getValue)
                .sorted(SIDE_ORDER)
                .toList();
    }

    private @Nullable Split finishConfirmation(long nowMicros) {
        Set<WorkerState> keptWorkers = mergeSides().getFirst();
        Set<WorkerState> separatedWorkers = new HashSet<>();
        boolean hasSecondSide = false;
        for (Link link : round.listMeasuredLinks()) {
            if (keptWorkers.contains(link.reader()) != keptWorkers.contains(link.holder())) {
                WorkerState end =
                        keptWorkers.contains(link.reader()) ? link.holder() : link.reader();
                Set<WorkerState> side = getSide(end);
                // A worker that reaches no peer at all may only be too busy to answer in time.
                if (!separatedWorkers.contains(end)
                        && (side.size() > 1 || !traffic.isOverloaded(end, nowMicros))) {
                    separatedWorkers.addAll(side);
                    hasSecondSide |= side.size() > 1;
                }
            }
        }
        double minSideSize = Math.max(2, MIN_SIDE_FRACTION * sidesByWorker.size());
        isNetworkDown = keptWorkers.size() < minSideSize;
        if (isNetworkDown || !(hasSecondSide || separatedWorkers.size() > minSideSize)) {
            endEmptySurvey(nowMicros);
            return null;
        }
        emptySurveyCount = 0;
        endSearch(nowMicros + RECHECK_INTERVAL_MICROS);
        return new Split(
                keptWorkers,
                fleet.getWorkers().stream().filter(separatedWorkers::contains).toList());
    }

    private static int countSlots(Set<WorkerState> side, boolean needsStore) {
        return side.stream()
                .filter(worker -> worker.isRegistered && !worker.isDraining)
                .filter(worker -> worker.reachesStore || !needsStore)
                .mapToInt(worker -> worker.slotCount)
                .sum();
    }
}
