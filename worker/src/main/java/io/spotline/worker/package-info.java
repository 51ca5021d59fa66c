/**
 * The worker process: it runs tasks, and stores, serves and transfers partitions. The entry point
 * is {@link io.spotline.worker.Worker#start}. A worker is disposable: it has a new id at every
 * start, and never reads what an earlier process wrote.
 */
package io.spotline.worker;
