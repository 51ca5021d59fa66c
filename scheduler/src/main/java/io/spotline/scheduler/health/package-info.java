/**
 * Decides which workers are quarantined, from all workers' observations of speed, links, store
 * access and task failures. The entry point is {@link io.spotline.scheduler.health.HealthMonitor}.
 *
 * <p>Failed links do not count while either end is busy with traffic, as after a burst, and slow
 * links do not count if the whole network is slow. A quarantine doubles with each repetition.
 * Drained workers return if a job fails on all others. A new leader forms its own verdicts.
 */
package io.spotline.scheduler.health;
