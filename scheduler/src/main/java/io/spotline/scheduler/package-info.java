/**
 * Lineage, recovery, placement and protection as one deterministic state machine, entered through
 * {@link io.spotline.scheduler.Scheduler}. It uses no clock, thread or I/O, so the leader and the
 * simulator run the same code. Nothing here is thread-safe.
 *
 * <p>This package is the interface. {@code model} holds the state that the components share, and
 * {@code cluster} connects the components of the other subpackages, which have no cycle.
 */
package io.spotline.scheduler;
