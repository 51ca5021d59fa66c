/** Gives ranges of running or lost attempts to idle slots. */
package io.spotline.scheduler.splitting;
