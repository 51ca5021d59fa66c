/**
 * Decides which workers are quarantined, from all workers' observations of speed, links, store
 * access and task failures. The entry point is {@link io.spotline.scheduler.health.HealthMonitor}.
 *
 * <p>Reports and slow tasks are symptoms, which overload and revocations cause too. They start
 * probes, and those decide: whether the fleet has split, whether a worker's link or disk is slow,
 * and whether a quarantined worker returns. Drained workers also return if a job needs them. A new
 * leader forms its own verdicts.
 */
package io.spotline.scheduler.health;
