package io.spotline.cli.driver;

import io.spotline.cli.client.ApiClient;
import io.spotline.protocol.message.FleetOrders;
import io.spotline.protocol.message.FleetReport;
import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reports a provider's machines to the leader, and executes the orders in the reply. */
public final class FleetDriver {
    private static final Logger LOGGER = LoggerFactory.getLogger(FleetDriver.class);

    private final MachineProvider provider;
    private final ApiClient client;
    private final List<LaunchResult> unreportedResults = new ArrayList<>();

    public FleetDriver(MachineProvider provider, ApiClient client) {
        this.provider = provider;
        this.client = client;
    }

    /** Runs until it is interrupted. */
    public void runDriver(Duration pollInterval) throws InterruptedException {
        while (true) {
            try {
                exchangeReport();
            } catch (IOException e) {
                LOGGER.warn("Retrying in {} ms after: {}", pollInterval.toMillis(), e.getMessage());
            }
            Thread.sleep(pollInterval);
        }
    }

    public void exchangeReport() throws IOException, InterruptedException {
        FleetOrders orders =
                client.exchangeFleetReport(
                        FleetReport.newBuilder()
                                .addAllPools(provider.listPools())
                                .addAllMachines(provider.listMachines())
                                .addAllResults(unreportedResults)
                                .setMaxMachineCount(provider.getMaxMachineCount())
                                .build());
        unreportedResults.clear();
        try {
            if (orders.getTerminatedMachineIdsCount() > 0) {
                LOGGER.info("Terminating {}", orders.getTerminatedMachineIdsList());
                provider.terminateMachines(orders.getTerminatedMachineIdsList());
            }
        } catch (IOException e) {
            LOGGER.warn("The termination failed, and will be repeated: {}", e.getMessage());
        }
        for (LaunchOrder order : orders.getLaunchesList()) {
            LaunchResult result;
            try {
                result = provider.launchMachines(order);
            } catch (IOException e) {
                LOGGER.warn("Order {} will be repeated: {}", order.getOrderId(), e.getMessage());
                continue;
            }
            unreportedResults.add(result);
            LOGGER.info(
                    "Order {} for {} machines in pool {} has launched {} {}",
                    order.getOrderId(),
                    order.getMachineCount(),
                    order.getPool(),
                    result.getMachineIdsList(),
                    result.getError());
        }
    }
}
