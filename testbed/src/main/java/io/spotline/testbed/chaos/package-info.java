/**
 * Replays a revocation trace in real time. {@link io.spotline.testbed.chaos.ChaosDriver} is the
 * entry point, and a {@link io.spotline.testbed.chaos.ChaosTarget} owns the processes.
 *
 * <p>Each worker slot, each pool and the coordinator group have their own virtual threads, so steps
 * with the same target keep their order and a slow step delays no other target.
 */
package io.spotline.testbed.chaos;
