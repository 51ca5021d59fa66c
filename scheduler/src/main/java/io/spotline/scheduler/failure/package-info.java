/** Decides whether a failed attempt is retried or fails its job, and why a job is stalled. */
package io.spotline.scheduler.failure;
