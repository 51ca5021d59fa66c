/**
 * Jobs, stages, tasks, partitions and workers, and the outbox of commands. Any package reads the
 * fields, and one class assigns each of them.
 */
package io.spotline.scheduler.model;
