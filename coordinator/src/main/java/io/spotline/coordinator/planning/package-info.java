/**
 * Submissions without a graph: {@link io.spotline.coordinator.planning.PlanningService} has a
 * worker plan them, since a coordinator runs no user code. A planning is soft state of one leader.
 * Only a request in progress turns its result into a job, so a client that repeats an
 * unacknowledged request after a failover starts another.
 */
package io.spotline.coordinator.planning;
