package io.spotline.cli.driver;

import io.spotline.protocol.message.LaunchOrder;
import io.spotline.protocol.message.LaunchResult;
import io.spotline.protocol.message.Machine;
import io.spotline.protocol.message.PoolOffer;
import java.io.IOException;
import java.util.List;

/** Starts, lists and terminates the machines of one cluster. */
public interface MachineProvider {
    List<PoolOffer> listPools() throws IOException;

    List<Machine> listMachines() throws IOException;

    /** Returns the limit on the machines of all pools and drivers together, or 0 for no limit. */
    default int getMaxMachineCount() {
        return 0;
    }

    /**
     * Starts no further machine for an order that has been executed before.
     *
     * @throws IOException if the outcome is unknown; the leader then repeats the order
     */
    LaunchResult launchMachines(LaunchOrder order) throws IOException;

    /** Ignores an id that is not in the last result of {@link #listMachines}. */
    void terminateMachines(List<String> machineIds) throws IOException, InterruptedException;
}
