/**
 * A discrete-event simulation of workers, network, disks, store and replicated metadata around the
 * production scheduler, entered through {@link io.spotline.testbed.simulation.Simulation} and
 * {@link io.spotline.testbed.simulation.Sweep}. One simulation runs on one thread, depends only on
 * its scenario, and throws {@link io.spotline.testbed.simulation.InvariantViolationException} when
 * the scheduler breaks a promise.
 */
package io.spotline.testbed.simulation;
