/** Results and their holders, and the records that advance a job. */
package io.spotline.scheduler.progress;
