/**
 * Verifies a job's output files, decides its commit and publishes it. Publication acts only on
 * decisions that are in the decision log.
 */
package io.spotline.coordinator.publication;
