/**
 * What follows from a job's serialized plan and the sizes of its data: task counts, layouts, input
 * ranges and limits. These are pure functions that need no class of the job, so the scheduler, the
 * simulator and the workers get the same results.
 */
package io.spotline.plan;
