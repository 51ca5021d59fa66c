package io.spotline.testbed.simulation;

/** One connection of a worker. Each direction keeps its order, and each end closes separately. */
final class Connection {
    final SimulatedWorker worker;
    private final EventQueue clock;
    private final double delaySeconds;

    Connection(SimulatedWorker worker, EventQueue clock, double delaySeconds) {
        this.worker = worker;
        this.clock = clock;
        this.delaySeconds = delaySeconds;
    }

    /** Runs {@code delivery} after the one-way delay. */
    void transmit(Runnable delivery) {
        if (delaySeconds == 0) {
            delivery.run();
        } else {
            clock.scheduleAfter(delaySeconds, delivery);
        }
    }
}
