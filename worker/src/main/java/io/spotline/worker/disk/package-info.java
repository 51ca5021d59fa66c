/**
 * The worker's files: its private directory and the inventory of partitions. A file is immutable
 * once it is in the inventory, and its name is unique to the attempt or transfer that wrote it.
 * Nothing is synced, because only a JVM that replaces this one on the running machine reads these
 * files.
 */
package io.spotline.worker.disk;
