/**
 * Runs the processes of a cluster on this machine. {@link io.spotline.cli.cluster.LocalCluster} is
 * the entry point, and is thread-safe.
 *
 * <p>All state is in the cluster's directory, so any later process can attach to it. Every process
 * is started through the installation's launcher, which chooses the JVM flags, and leads its own
 * process group. Secrets reach a process through files and the environment only.
 */
package io.spotline.cli.cluster;
