/** The number of workers that the jobs can use, and the retirement of the others. */
package io.spotline.scheduler.fleet;
