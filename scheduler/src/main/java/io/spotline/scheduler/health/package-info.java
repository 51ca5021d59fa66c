/**
 * Decides which workers are quarantined, from all workers' observations of speed, links, store
 * access and task failures. The entry point is {@link io.spotline.scheduler.health.HealthMonitor}.
 */
package io.spotline.scheduler.health;
