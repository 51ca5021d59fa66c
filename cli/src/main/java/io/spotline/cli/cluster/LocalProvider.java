package io.spotline.cli.cluster;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.spotline.cli.driver.MachineProvider;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.protocol.message.PoolOffer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The workers of a {@link LocalCluster} as machines, whose ids are their processes' names. */
public final class LocalProvider implements MachineProvider {
    private static final String ON_DEMAND_POOL = "on-demand";
    private static final int MAX_RESULT_COUNT = 10_000;

    /** {@code index} is the trace's slot, or -1 on demand. */
    private record Slot(String name, String pool, int index) {}

    private final LocalCluster cluster;
    private final List<Slot> slots = new ArrayList<>();
    private final Cache<String, LaunchResult> resultsByOrderId =
            CacheBuilder.newBuilder().maximumSize(MAX_RESULT_COUNT).build();

    public LocalProvider(LocalCluster cluster, int spotCount, int onDemandCount) {
        this.cluster = cluster;
        for (int index = 0; index < spotCount; index++) {
            slots.add(
                    new Slot(
                            LocalCluster.getWorkerName(index),
                            LocalCluster.getPoolName(index),
                            index));
        }
        for (int index = 0; index < onDemandCount; index++) {
            slots.add(new Slot(LocalCluster.getOnDemandWorkerName(index), ON_DEMAND_POOL, -1));
        }
    }

    /** The offers have no price, because the chaos driver or the user sets the prices. */
    @Override
    public List<PoolOffer> listPools() {
        return slots.stream()
                .map(Slot::pool)
                .distinct()
                .map(
                        pool ->
                                PoolOffer.newBuilder()
                                        .setPool(pool)
                                        .setOnDemand(pool.equals(ON_DEMAND_POOL))
                                        .build())
                .toList();
    }

    @Override
    public List<Machine> listMachines() throws IOException {
        List<Machine> machines = new ArrayList<>();
        for (Slot slot : slots) {
            machines.add(
                    Machine.newBuilder()
                            .setMachineId(slot.name())
                            .setPool(slot.pool())
                            .setTerminated(isVacant(slot))
                            .build());
        }
        return machines;
    }

    private boolean isVacant(Slot slot) throws IOException {
        return cluster.getProcesses().findProcess(slot.name()).isEmpty();
    }

    @Override
    public LaunchResult launchMachines(LaunchOrder order) throws IOException {
        LaunchResult previous = resultsByOrderId.getIfPresent(order.getOrderId());
        if (previous != null) {
            return previous;
        }
        LaunchResult.Builder result = LaunchResult.newBuilder().setOrderId(order.getOrderId());
        try {
            for (Slot slot : slots) {
                if (result.getMachineIdsCount() < order.getMachineCount()
                        && slot.pool().equals(order.getPool())
                        && isVacant(slot)
                        && !cluster.getMarket().isRevoked(slot.index())) {
                    cluster.startWorker(slot.name(), slot.pool(), slot.index());
                    result.addMachineIds(slot.name());
                }
            }
        } catch (IOException e) {
            result.setError(e.toString());
        }
        resultsByOrderId.put(order.getOrderId(), result.build());
        return result.build();
    }

    @Override
    public void terminateMachines(List<String> machineIds)
            throws IOException, InterruptedException {
        cluster.revokeProcesses(
                slots.stream().map(Slot::name).filter(machineIds::contains).toList());
    }
}
