/** Estimates of revocation rates, transfer costs and durations. */
package io.spotline.scheduler.estimate;
