package io.spotline.scheduler.fleet;

import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetState;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.scheduler.model.WorkerState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The machines that may be billed, and the orders that may yet start some. Their sum never falls
 * below the true number, although listings are late and replies get lost.
 */
final class MachineLedger {
    // Multiples of the workers' startup time.
    private static final double ORPHAN_TIMEOUT_FACTOR = 2;
    private static final double REDELIVERY_DELAY_FACTOR = 0.25;

    /** An order without a result is abandoned after this many deliveries. */
    private static final int MAX_DELIVERY_COUNT = 3;

    private static final class Deliveries {
        int count;
        double lastSeconds = Double.NEGATIVE_INFINITY;
        double abandonmentSeconds = Double.POSITIVE_INFINITY;

        boolean isAbandoned() {
            return Double.isFinite(abandonmentSeconds);
        }
    }

    /**
     * Whether the machine launched at {@code launchSeconds} provided a worker before it ended.
     *
     * @param launchError empty unless the provider has refused the machine after its launch
     */
    record StartOutcome(
            String pool, double launchSeconds, boolean isSuccessful, String launchError) {}

    private static final class Entry {
        final String pool;
        final double firstSeenSeconds;

        /** When the machine last had a registered worker, or else was first seen. */
        double activeSeconds;

        /** Whether the machine's launch is known, so that no registration can have been missed. */
        boolean hasKnownLaunch;

        /** Whether its worker has been available for tasks, or was released by the leader. */
        boolean hasStarted;

        boolean hasRegistered;
        boolean hasWorker;

        /** It can be released and exit between two observations. */
        @Nullable WorkerState lastWorker;

        Entry(String pool, double nowSeconds) {
            this.pool = pool;
            firstSeenSeconds = nowSeconds;
            activeSeconds = nowSeconds;
        }
    }

    private final Map<String, Entry> entriesById = new LinkedHashMap<>();
    private final Map<String, LaunchOrder> openOrdersById = new LinkedHashMap<>();

    /** Has the open orders that are in a committed record. */
    private final Map<String, Deliveries> deliveriesByOrderId = new HashMap<>();

    private final Set<String> unlistedIds = new LinkedHashSet<>();
    private final List<StartOutcome> startOutcomes = new ArrayList<>();
    private final double startupSeconds;

    MachineLedger(double startupSeconds) {
        this.startupSeconds = startupSeconds;
    }

    void inheritState(FleetState state, double nowSeconds) {
        state.getOpenOrdersList().forEach(this::addOrder);
        allowDelivery(state);
        state.getRecentMachinesList()
                .forEach(
                        machine ->
                                addLaunch(machine.getMachineId(), machine.getPool(), nowSeconds));
    }

    FleetState.Builder exportState() {
        FleetState.Builder state =
                FleetState.newBuilder().addAllOpenOrders(openOrdersById.values());
        entriesById.forEach(
                (id, entry) -> {
                    if (unlistedIds.contains(id)) {
                        state.addRecentMachinesBuilder().setMachineId(id).setPool(entry.pool);
                    }
                });
        return state;
    }

    void addOrder(LaunchOrder order) {
        openOrdersById.put(order.getOrderId(), order);
    }

    void allowDelivery(FleetState committedState) {
        for (LaunchOrder order : committedState.getOpenOrdersList()) {
            if (openOrdersById.containsKey(order.getOrderId())) {
                deliveriesByOrderId.putIfAbsent(order.getOrderId(), new Deliveries());
            }
        }
    }

    /** Returns the order that {@code result} closes, or null for a repeated result. */
    @Nullable LaunchOrder applyResult(LaunchResult result, double nowSeconds) {
        deliveriesByOrderId.remove(result.getOrderId());
        LaunchOrder order = openOrdersById.remove(result.getOrderId());
        if (order != null) {
            result.getMachineIdsList().forEach(id -> addLaunch(id, order.getPool(), nowSeconds));
        }
        return order;
    }

    private void addLaunch(String machineId, String pool, double nowSeconds) {
        Entry entry = new Entry(pool, nowSeconds);
        entry.hasKnownLaunch = true;
        entriesById.put(machineId, entry);
        unlistedIds.add(machineId);
    }

    void applyListing(List<Machine> machines, double nowSeconds) {
        Set<String> listedIds = new HashSet<>();
        for (Machine machine : machines) {
            if (machine.getTerminated()) {
                removeMachine(machine.getMachineId(), machine.getLaunchError());
            } else {
                entriesById.computeIfAbsent(
                        machine.getMachineId(), _ -> new Entry(machine.getPool(), nowSeconds));
                listedIds.add(machine.getMachineId());
            }
        }
        new LinkedHashMap<>(entriesById)
                .forEach(
                        (id, entry) -> {
                            if (!listedIds.contains(id)
                                    && nowSeconds - entry.firstSeenSeconds > startupSeconds) {
                                removeMachine(id, "");
                            }
                        });
        unlistedIds.removeIf(id -> listedIds.contains(id) || !entriesById.containsKey(id));
        // After a startup time, the listing contains any machine that an abandoned order launched.
        Map.copyOf(deliveriesByOrderId)
                .forEach(
                        (orderId, deliveries) -> {
                            if (nowSeconds - deliveries.abandonmentSeconds > startupSeconds) {
                                deliveriesByOrderId.remove(orderId);
                                openOrdersById.remove(orderId);
                            }
                        });
    }

    private void removeMachine(String machineId, String launchError) {
        Entry entry = entriesById.remove(machineId);
        if (entry != null && entry.hasKnownLaunch && !entry.hasStarted) {
            startOutcomes.add(
                    new StartOutcome(entry.pool, entry.firstSeenSeconds, false, launchError));
        }
    }

    /** Returns the outcomes that were observed since the previous call. */
    List<StartOutcome> drainStartOutcomes() {
        List<StartOutcome> outcomes = List.copyOf(startOutcomes);
        startOutcomes.clear();
        return outcomes;
    }

    void observeWorkers(Collection<WorkerState> workers, double nowSeconds) {
        entriesById.values().forEach(entry -> entry.hasWorker = false);
        for (WorkerState worker : workers) {
            Entry entry = entriesById.get(worker.machineId);
            if (entry != null) {
                if (!entry.hasStarted && (!worker.isDraining || worker.isRetiring)) {
                    entry.hasStarted = true;
                    startOutcomes.add(
                            new StartOutcome(entry.pool, entry.firstSeenSeconds, true, ""));
                }
                entry.hasRegistered = true;
                entry.hasWorker = true;
                entry.lastWorker = worker;
                entry.activeSeconds = nowSeconds;
            }
        }
    }

    /** Returns the due launches, and the machines that are released or have long had no worker. */
    FleetOrders deliverOrders(double nowSeconds) {
        FleetOrders.Builder orders = FleetOrders.newBuilder();
        for (LaunchOrder order : openOrdersById.values()) {
            Deliveries deliveries = deliveriesByOrderId.get(order.getOrderId());
            if (deliveries == null
                    || nowSeconds - deliveries.lastSeconds
                            <= REDELIVERY_DELAY_FACTOR * startupSeconds) {
                continue;
            }
            if (deliveries.count < MAX_DELIVERY_COUNT) {
                deliveries.count++;
                deliveries.lastSeconds = nowSeconds;
                orders.addLaunches(order);
            } else if (!deliveries.isAbandoned()) {
                deliveries.abandonmentSeconds = nowSeconds;
            }
        }
        entriesById.forEach(
                (id, entry) -> {
                    boolean isReleased = entry.lastWorker != null && entry.lastWorker.isReleased;
                    if (!entry.hasWorker && (isReleased || isOrphan(entry, nowSeconds))) {
                        orders.addTerminatedMachineIds(id);
                    }
                });
        return orders.build();
    }

    private boolean isOrphan(Entry entry, double nowSeconds) {
        return nowSeconds - entry.activeSeconds > ORPHAN_TIMEOUT_FACTOR * startupSeconds;
    }

    /** Returns whether a machine of {@code pool} has timed out before its first registration. */
    boolean hasFailedStart(String pool, double nowSeconds) {
        return streamEntries(pool::equals)
                .anyMatch(entry -> !entry.hasRegistered && isOrphan(entry, nowSeconds));
    }

    boolean hasAbandonedOrder(String pool) {
        return openOrdersById.values().stream()
                .filter(order -> order.getPool().equals(pool))
                .map(
                        order ->
                                deliveriesByOrderId.getOrDefault(
                                        order.getOrderId(), new Deliveries()))
                .anyMatch(Deliveries::isAbandoned);
    }

    Set<String> listPools() {
        return entriesById.values().stream()
                .map(entry -> entry.pool)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    int countStartingMachines(String pool, double nowSeconds) {
        return (int)
                streamEntries(pool::equals)
                        .filter(entry -> !entry.hasRegistered && !isOrphan(entry, nowSeconds))
                        .count();
    }

    int countOrderedMachines(Predicate<String> poolFilter) {
        return openOrdersById.values().stream()
                .filter(order -> poolFilter.test(order.getPool()))
                .mapToInt(LaunchOrder::getMachineCount)
                .sum();
    }

    /** Returns an upper bound of the machines that exist once all open orders are executed. */
    int countPossibleMachines(Predicate<String> poolFilter) {
        return (int) streamEntries(poolFilter).count() + countOrderedMachines(poolFilter);
    }

    private Stream<Entry> streamEntries(Predicate<String> poolFilter) {
        return entriesById.values().stream().filter(entry -> poolFilter.test(entry.pool));
    }
}
