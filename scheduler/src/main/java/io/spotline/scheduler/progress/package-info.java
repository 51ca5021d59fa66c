/** Results and their holders, the records that advance a job, and the deletion of data. */
package io.spotline.scheduler.progress;
