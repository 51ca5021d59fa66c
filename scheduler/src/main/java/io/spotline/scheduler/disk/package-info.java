/** Deletes and evicts data, and decides between jobs that compete for the disks. */
package io.spotline.scheduler.disk;
