/**
 * Plans submissions for the leader. {@link io.spotline.worker.planning.PlannerPool} does so in
 * child processes, so that a definition that hangs, exits or fills its heap harms no task.
 */
package io.spotline.worker.planning;
