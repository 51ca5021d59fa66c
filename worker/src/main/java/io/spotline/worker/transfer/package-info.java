/**
 * Copies, uploads and restores of partitions. Each transfer reports one result, unless its job
 * ends.
 */
package io.spotline.worker.transfer;
