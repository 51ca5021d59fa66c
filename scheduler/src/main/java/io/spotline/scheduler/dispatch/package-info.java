/** The choice of a worker for each first attempt, retry and duplicate. */
package io.spotline.scheduler.dispatch;
