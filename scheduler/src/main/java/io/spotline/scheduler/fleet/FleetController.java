package io.spotline.scheduler.fleet;

import io.spotline.protocol.message.ClusterStatus;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.FleetState;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.MetadataRecord;
import io.spotline.protocol.message.PolicyDecision;
import io.spotline.protocol.message.PoolOffer;
import io.spotline.protocol.message.PriceChanged;
import io.spotline.protocol.message.PriceLevel;
import io.spotline.scheduler.AutoscalingConfig;
import io.spotline.scheduler.accounting.Accountant;
import io.spotline.scheduler.estimate.RevocationEstimator;
import io.spotline.scheduler.fleet.DeadlinePlanner.Pace;
import io.spotline.scheduler.fleet.PoolAllocator.Demand;
import io.spotline.scheduler.fleet.PoolAllocator.Share;
import io.spotline.scheduler.model.Fleet;
import io.spotline.scheduler.model.JobRun;
import io.spotline.scheduler.model.Outbox;
import io.spotline.scheduler.model.WorkerState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.DoubleToIntFunction;

/**
 * Chooses how many workers to hold in each pool of a driver, and orders the launches. Drivers keep
 * no state: they report machines and execute orders, and several may serve one cluster.
 */
public final class FleetController {
    /** The workers that stay during a spike hold the job's data, and serve it afterwards. */
    private static final double MIN_FLEET_FRACTION = 0.125;

    /**
     * With stripes, the regrowth from a smaller fleet can stall a stage. See
     * journal/fleet-controller.md.
     */
    private static final double MIN_STRIPED_FLEET_FRACTION = 0.5;

    private static final int MIN_WORKER_COUNT = 3;

    /** A revocation costs this many startup times of one worker, in lost work and boot time. */
    private static final double REVOCATION_COST_FACTOR = 2;

    private final AutoscalingConfig config;
    private final double startupSeconds;
    private final Collection<JobRun> jobs;
    private final Fleet fleet;
    private final RevocationEstimator estimator;
    private final Accountant accountant;
    private final Outbox outbox;
    private final MachineLedger ledger;
    private final DeadlinePlanner planner;
    private final Map<String, Pool> poolsByName = new TreeMap<>();
    private final Map<String, PriceLevel> inheritedLevelsByPool = new HashMap<>();
    private final Map<String, PriceChanged> proposedPricesByPool = new HashMap<>();

    /** The price that each pool had before its first offer, if that offer changes it. */
    private final Map<String, PriceChanged> replacedPricesByPool = new HashMap<>();

    private FleetState recordedState = FleetState.getDefaultInstance();
    private List<Share> shares = List.of();
    private String planDescription = "";
    private boolean hasReport;
    private double reportSeconds;
    private double updateSeconds;
    private int orderCount;
    private int driverMachineLimit = Integer.MAX_VALUE;

    // The highest pace in the previous interval, and in the one that began at paceSeconds.
    private Pace retainedPace = Pace.FULL_SPEED;

    private Pace recentPace = Pace.FULL_SPEED;
    private double paceSeconds;

    public FleetController(
            AutoscalingConfig config,
            Collection<JobRun> jobs,
            Fleet fleet,
            RevocationEstimator estimator,
            Accountant accountant,
            Outbox outbox) {
        this.config = config;
        this.jobs = jobs;
        this.fleet = fleet;
        this.estimator = estimator;
        this.accountant = accountant;
        this.outbox = outbox;
        startupSeconds = config.getStartupSeconds();
        ledger = new MachineLedger(startupSeconds);
        planner = new DeadlinePlanner(config);
    }

    private double getNowSeconds() {
        return outbox.getNowMicros() / 1e6;
    }

    /** {@code isInherited} means that an earlier leader proposed {@code state}. */
    public void applyState(FleetState state, boolean isInherited) {
        if (isInherited) {
            recordedState = state;
        } else {
            ledger.allowDelivery(state);
        }
    }

    public FleetOrders exchangeReport(FleetReport report) {
        double nowSeconds = getNowSeconds();
        if (!hasReport) {
            hasReport = true;
            updateSeconds = nowSeconds;
            ledger.inheritState(recordedState, nowSeconds);
            recordedState
                    .getPriceLevelsList()
                    .forEach(level -> inheritedLevelsByPool.put(level.getPool(), level));
        }
        reportSeconds = nowSeconds;
        driverMachineLimit =
                report.getMaxMachineCount() > 0 ? report.getMaxMachineCount() : Integer.MAX_VALUE;
        poolsByName
                .keySet()
                .retainAll(report.getPoolsList().stream().map(PoolOffer::getPool).toList());
        report.getPoolsList().forEach(this::applyOffer);
        report.getResultsList().forEach(this::applyResult);
        ledger.applyListing(report.getMachinesList(), nowSeconds);
        ledger.observeWorkers(fleet.getWorkers(), nowSeconds);
        for (MachineLedger.StartOutcome outcome : ledger.drainStartOutcomes()) {
            Pool pool = poolsByName.get(outcome.pool());
            if (pool != null) {
                pool.recordStart(outcome, nowSeconds);
            }
        }
        for (Pool pool : poolsByName.values()) {
            if (ledger.hasFailedStart(pool.name, nowSeconds)) {
                pool.recordLaunch("a machine's worker did not register in time", nowSeconds);
            }
            if (ledger.hasAbandonedOrder(pool.name)) {
                pool.recordLaunch(
                        "a repeated order got no result; see the driver's log", nowSeconds);
            }
        }
        return ledger.deliverOrders(nowSeconds);
    }

    private void applyOffer(PoolOffer offer) {
        boolean isFirstOffer = !poolsByName.containsKey(offer.getPool());
        poolsByName.computeIfAbsent(
                offer.getPool(),
                name ->
                        new Pool(
                                offer,
                                inheritedLevelsByPool.getOrDefault(
                                        name, PriceLevel.getDefaultInstance()),
                                startupSeconds));
        if (offer.getPrice() > 0) {
            PriceChanged current = accountant.getPriceRecord(offer.getPool());
            PriceChanged.Builder price = current.toBuilder().setPrice(offer.getPrice());
            if (offer.getOnDemandDollarsPerHour() > 0) {
                price.setOnDemandDollarsPerHour(offer.getOnDemandDollarsPerHour());
            }
            PriceChanged record = price.build();
            if (record.equals(current)) {
                proposedPricesByPool.remove(offer.getPool());
                replacedPricesByPool.remove(offer.getPool());
            } else if (!record.equals(proposedPricesByPool.put(offer.getPool(), record))) {
                if (isFirstOffer) {
                    replacedPricesByPool.put(offer.getPool(), current);
                }
                outbox.proposeRecord(0, MetadataRecord.newBuilder().setPriceChanged(record));
            }
        }
    }

    private void applyResult(LaunchResult result) {
        LaunchOrder order = ledger.applyResult(result, getNowSeconds());
        Pool pool = order == null ? null : poolsByName.get(order.getPool());
        if (order != null && pool != null) {
            String error = result.getError().isEmpty() ? "no capacity" : result.getError();
            pool.recordLaunch(
                    result.getMachineIdsCount() < order.getMachineCount() ? error : "",
                    getNowSeconds());
        }
    }

    /** Returns whether a driver has reported, to this leader or an earlier one. */
    boolean hasDriver() {
        return hasReport || recordedState.getPriceLevelsCount() > 0;
    }

    boolean hasStartingMachines() {
        return poolsByName.keySet().stream()
                .anyMatch(pool -> ledger.countStartingMachines(pool, getNowSeconds()) > 0);
    }

    /**
     * Orders launches, and returns the number of registered workers to keep in each pool. It
     * returns no pool while the driver is silent, because released workers would not return.
     *
     * @param minCount the workers that the jobs need for their data, and not to stall
     * @param excessCount the workers that the jobs could use beyond the limit of spot machines
     */
    Map<String, Integer> updateTargets(
            int usableCount, int minCount, int excessCount, boolean isInputPhase) {
        double nowSeconds = getNowSeconds();
        if (!hasReport) {
            return Map.of();
        }
        int maxCount = usableCount + Math.min(excessCount, config.maxOnDemandCount());
        double fleetFraction = (double) Math.min(maxCount, fleet.getWorkerCount()) / usableCount;
        for (JobRun job : jobs) {
            DeadlinePlanner.addUsage(job, nowSeconds - updateSeconds, fleetFraction, isInputPhase);
        }
        updateSeconds = nowSeconds;
        if (nowSeconds - reportSeconds > startupSeconds) {
            describePlan(
                    "the driver does not report, so no worker is started or released", Map.of());
            return Map.of();
        }
        // The first plan waits until a price of each offered pool is replicated.
        if (shares.isEmpty() && poolsByName.keySet().stream().anyMatch(this::awaitsPrice)) {
            return Map.of();
        }
        ledger.observeWorkers(fleet.getWorkers(), nowSeconds);
        Map<String, Integer> workerCountsByPool = new HashMap<>();
        for (WorkerState worker : fleet.getWorkers()) {
            if (!worker.needsReplacement
                    && (!worker.isDraining || (worker.isRetiring && !worker.isReleased))) {
                workerCountsByPool.merge(worker.pool, 1, Integer::sum);
            }
        }
        shares =
                poolsByName.values().stream()
                        .map(
                                pool ->
                                        createShare(
                                                pool,
                                                workerCountsByPool.getOrDefault(pool.name, 0)))
                        .toList();
        List<Share> withdrawnShares =
                ledger.listPools().stream()
                        .filter(name -> !poolsByName.containsKey(name))
                        .map(
                                name ->
                                        createWithdrawnShare(
                                                name, workerCountsByPool.getOrDefault(name, 0)))
                        .toList();
        int withdrawnCount = withdrawnShares.stream().mapToInt(share -> share.workerCount).sum();
        workerCountsByPool.keySet().removeAll(poolsByName.keySet());
        workerCountsByPool.keySet().removeAll(ledger.listPools());
        int unmanagedCount = workerCountsByPool.values().stream().mapToInt(count -> count).sum();
        Demand demand =
                computeDemand(usableCount, maxCount, minCount, unmanagedCount, withdrawnCount);
        PoolAllocator.allocateWorkers(shares, withdrawnShares, demand);
        orderLaunches(false, config.maxWorkerCount());
        orderLaunches(true, config.maxOnDemandCount());
        proposeState();
        describePlan(
                explainTargets(demand),
                Map.of(
                        "usable_worker_count", (double) usableCount,
                        "steady_worker_count", (double) demand.steadyCount(),
                        "urgent_worker_count", (double) demand.urgentCount(),
                        "on_demand_below_worker_count", (double) demand.onDemandCount(),
                        "mean_price", accountant.getMeanPrice()));
        if (shares.stream().anyMatch(share -> share.pool.hasNewSpike(nowSeconds))) {
            return Map.of();
        }
        Map<String, Integer> targetsByPool = new TreeMap<>();
        withdrawnShares.forEach(share -> targetsByPool.put(share.pool.name, share.keptCount));
        for (Share share : shares) {
            targetsByPool.put(share.pool.name, Math.min(share.keptCount, share.workerCount));
        }
        return targetsByPool;
    }

    private boolean awaitsPrice(String pool) {
        return accountant.getPriceRecord(pool).equals(replacedPricesByPool.get(pool));
    }

    private Share createShare(Pool pool, int workerCount) {
        double nowSeconds = getNowSeconds();
        pool.observePrice(accountant.getPriceRecord(pool.name).getPrice(), nowSeconds);
        int orderedCount = ledger.countOrderedMachines(pool.name::equals);
        return new Share(
                pool,
                1 + REVOCATION_COST_FACTOR * startupSeconds * estimator.estimateLossRate(pool.name),
                workerCount,
                ledger.countStartingMachines(pool.name, nowSeconds),
                orderedCount,
                orderedCount == 0 && pool.allowsLaunch(nowSeconds));
    }

    private Share createWithdrawnShare(String poolName, int workerCount) {
        PoolOffer offer = PoolOffer.newBuilder().setPool(poolName).build();
        Pool pool = new Pool(offer, PriceLevel.getDefaultInstance(), startupSeconds);
        return new Share(pool, 1, workerCount, 0, 0, /* allowsOrder= */ false);
    }

    private Demand computeDemand(
            int usableCount, int maxCount, int minCount, int unmanagedCount, int withdrawnCount) {
        double nowSeconds = getNowSeconds();
        List<Share> spotShares = shares.stream().filter(share -> !share.pool.isOnDemand).toList();
        int onDemandLimit = spotShares.size() < shares.size() ? config.maxOnDemandCount() : 0;
        double reachableCount =
                spotShares.stream().allMatch(share -> share.pool.hasRecentShortfall(nowSeconds))
                        ? spotShares.stream()
                                        .mapToInt(share -> share.workerCount + share.startingCount)
                                        .sum()
                                + unmanagedCount
                                + withdrawnCount
                                + onDemandLimit
                        : usableCount;
        Pace pace =
                retainPace(
                        planner.planPace(
                                jobs,
                                Math.min(1, reachableCount / usableCount),
                                usableCount
                                        * Math.max(1.0, fleet.getSlotCount())
                                        / Math.max(1, fleet.getWorkerCount()),
                                outbox.getNowMicros()));
        boolean isStriped =
                jobs.stream()
                        .flatMap(job -> job.frontierStages.stream())
                        .anyMatch(stage -> stage.copies.grid != null);
        double floorCount =
                Math.max(
                        Math.max(minCount, MIN_WORKER_COUNT),
                        (isStriped ? MIN_STRIPED_FLEET_FRACTION : MIN_FLEET_FRACTION)
                                * usableCount);
        double onDemandCount =
                onDemandLimit == 0 || pace.onDemandFraction() == 0
                        ? 0
                        : Math.max(minCount, pace.onDemandFraction() * usableCount);
        double urgentCount =
                Math.max(Math.max(floorCount, onDemandCount), pace.urgentFraction() * usableCount);
        DoubleToIntFunction toManagedCount =
                count ->
                        Math.max(0, (int) Math.min(usableCount, Math.ceil(count)) - unmanagedCount);
        return new Demand(
                toManagedCount.applyAsInt(usableCount),
                toManagedCount.applyAsInt(
                        Math.max(urgentCount, pace.steadyFraction() * usableCount)),
                toManagedCount.applyAsInt(urgentCount),
                Math.max(0, (int) Math.min(maxCount, Math.ceil(onDemandCount)) - unmanagedCount),
                toManagedCount.applyAsInt(floorCount),
                jobs.isEmpty() ? 0 : onDemandLimit,
                pace.isTight());
    }

    /** Returns the highest pace of the last half to whole startup time. */
    private Pace retainPace(Pace pace) {
        if (paceSeconds == 0 || getNowSeconds() - paceSeconds > startupSeconds / 2) {
            retainedPace = paceSeconds == 0 ? pace : recentPace;
            recentPace = pace;
            paceSeconds = getNowSeconds();
        }
        recentPace = recentPace.mergePace(pace);
        return retainedPace.mergePace(recentPace);
    }

    /** Within the hard limit, pools whose last launch was complete go first, the cheapest first. */
    private void orderLaunches(boolean isOnDemand, int machineLimit) {
        List<Share> growingShares =
                shares.stream()
                        .filter(
                                share ->
                                        share.addedCount > 0 && share.pool.isOnDemand == isOnDemand)
                        .sorted(
                                Comparator.<Share>comparingDouble(
                                                share -> share.pool.getFailureSeconds())
                                        .thenComparingDouble(share -> share.cost))
                        .toList();
        for (Share share : growingShares) {
            int possibleCount =
                    ledger.countPossibleMachines(name -> isOnDemand(name) == isOnDemand);
            int machineCount = Math.min(share.addedCount, machineLimit - possibleCount);
            machineCount =
                    Math.min(
                            machineCount,
                            driverMachineLimit - ledger.countPossibleMachines(_ -> true));
            if (share.pool.hasFailingStarts()) {
                machineCount = Math.min(machineCount, 1 - share.startingCount);
            }
            if (machineCount > 0) {
                ledger.addOrder(
                        LaunchOrder.newBuilder()
                                .setOrderId(outbox.getNowMicros() + "-" + orderCount++)
                                .setPool(share.pool.name)
                                .setMachineCount(machineCount)
                                .build());
            }
        }
    }

    private boolean isOnDemand(String poolName) {
        Pool pool = poolsByName.get(poolName);
        return pool != null && pool.isOnDemand;
    }

    private void proposeState() {
        FleetState.Builder builder = ledger.exportState();
        poolsByName.values().forEach(pool -> builder.addPriceLevels(pool.exportLevel()));
        FleetState state = builder.build();
        if (!state.equals(recordedState)) {
            recordedState = state;
            outbox.proposeRecord(0, MetadataRecord.newBuilder().setFleetState(state));
        }
    }

    private String explainTargets(Demand demand) {
        if (shares.stream().anyMatch(share -> share.pool.isOnDemand && share.keptCount > 0)) {
            return "use on-demand workers, because spot capacity would miss a deadline";
        }
        int keptCount = shares.stream().mapToInt(share -> share.keptCount).sum();
        if (keptCount < demand.usableCount()) {
            if (demand.urgentCount() < demand.usableCount()
                    && shares.stream().anyMatch(share -> share.pool.isSpiking())) {
                return "wait out a price spike with fewer workers, because the deadlines leave slack";
            }
            if (demand.steadyCount() < demand.usableCount()
                    && shares.stream().anyMatch(share -> share.isDear)) {
                return "avoid the dearest pools, because the deadlines leave slack";
            }
        }
        return "hold as many spot workers as the jobs can use, in the cheapest pools";
    }

    private void describePlan(String description, Map<String, Double> inputs) {
        if (description.equals(planDescription)) {
            return;
        }
        planDescription = description;
        for (JobRun job : jobs) {
            outbox.logMessage(job.id, "fleet plan: " + description);
            job.addDecision(
                    PolicyDecision.newBuilder()
                            .setTimeSeconds(job.getElapsedSeconds(outbox.getNowMicros()))
                            .setKind("fleet")
                            .setDescription(description)
                            .putAllInputs(new TreeMap<>(inputs))
                            .build());
        }
    }

    /** Returns a status with only {@code pools} and {@code fleet_plan}. */
    public ClusterStatus createStatus() {
        ClusterStatus.Builder status = ClusterStatus.newBuilder().setFleetPlan(planDescription);
        for (Share share : shares) {
            status.addPoolsBuilder()
                    .setPool(share.pool.name)
                    .setOnDemand(share.pool.isOnDemand)
                    .setPrice(share.pool.getPrice())
                    .setWorkerCount(share.workerCount)
                    .setStartingCount(share.startingCount)
                    .setTargetCount(share.getTargetCount())
                    .setLaunchError(share.pool.getLaunchError());
        }
        return status.build();
    }
}
