/**
 * Lineage, recovery, placement and protection as one deterministic state machine, entered through
 * {@link io.spotline.scheduler.Scheduler}. It uses no clock, thread or I/O, so the leader and the
 * simulator run the same code. Nothing here is thread-safe.
 */
package io.spotline.scheduler;
