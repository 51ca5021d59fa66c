/**
 * Lineage, recovery, placement and protection as one deterministic state machine, entered through
 * {@link io.spotline.scheduler.Scheduler}. It uses no clock, thread or I/O, so the leader and the
 * simulator run the same code. Nothing here is thread-safe.
 *
 * <p>This package is the interface. Each subpackage depends only on it and on earlier ones in this
 * order: {@code state}, {@code lineage}, {@code estimate}, {@code report}, {@code transfer}, {@code
 * progress}, {@code policy}, {@code dispatch}, {@code membership}, {@code autoscale}, {@code
 * cluster}.
 */
package io.spotline.scheduler;
