/**
 * A coordinator process: the I/O around the scheduler. {@link io.spotline.coordinator.Coordinator}
 * assembles the packages {@code rest}, {@code leader}, {@code submission}, {@code replication} and
 * {@code metadata}, each of which depends only on later ones.
 */
package io.spotline.coordinator;
