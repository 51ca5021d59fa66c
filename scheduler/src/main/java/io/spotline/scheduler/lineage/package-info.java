/** Which tasks must run, their attempts, and the input locations that those attempts get. */
package io.spotline.scheduler.lineage;
